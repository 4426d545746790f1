# A stopped cluster accepted an older copy of the object server's directory

- **Found by** a model, as the remainder of [the same bug on third-party stores](node-starts-on-older-copy.md).
- **Symptom:** all nodes started on the copy and acknowledged commits, which were lost when the original returned.
- **Cause:** a node kept the object server's write sequence only in memory.
- **Fix:** the sentinel file also records that sequence and the directory's location, a hash of host name, file system and canonical path. A starting node sends both until
  its first accepted request. A directory at another location that lacks the sequence refuses it and all other starting nodes. The object server decides, so no
  exchange can occur between the check and the request.
- **Rejected:** checking the sequence at every location. Replacing the directory of a stopped cluster and starting it is the restore procedure of 0.2.0, which must keep working.
  A restart at the same location, as after a crash, therefore runs no new check. Also rejected: refusing running nodes, because one file from before a restore would stop the cluster.
- **Cost:** one `fdatasync` a second per node and store on a thread of its own, and one GET per start. A restore at another location, or a copy through the S3 API to another object server,
  needs the files deleted.
- **Remains:** a copy at the original's location, which includes a block-level snapshot on the same device number. Until the original returns, every disk and message equals those of that restore
  procedure, so no check can refuse only one of them. Also nodes without the file, and the last 2 s before a stop.
- **Tests:** `stopped_cluster_refuses_an_older_copy_of_the_directory`, `sentinel_file_refuses_a_copy_in_use_without_stopping_its_running_nodes`,
  `stopped_cluster_accepts_a_current_copy_of_the_directory`, `recorded_sequence_of_another_location_refuses_all_starting_nodes`.
  `stopped_cluster_refuses_an_older_copy_at_the_location_of_the_original` is expected to fail.
