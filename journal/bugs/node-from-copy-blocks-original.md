# A node that had used a copy blocked the original directory, with wrong advice

- **Found by** a model that tested [the sentinel files for the object server](stopped-cluster-on-older-directory.md), which caused it.
- **Symptom:** the error advised a restart of that node, after which it still kept all nodes from starting. No error named it. Such a file also failed `backup create` on a running cluster.
- **Cause:** its file records a write of the copy, which the original lacks, and such a report refused every starting process.
- **Fix:** the error names the node's host, process and file, and advises deleting the file. A [confirmed](empty-server-stays-on-refused-copy.md) directory refuses only that node.
- **Rejected:** accepting the original without the operator. Each directory may have acknowledged commits that the other lacks.
- **Cost:** none.
- **Test:** `sentinel_file_refuses_a_copy_in_use_without_stopping_its_running_nodes`.
