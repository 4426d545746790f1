# A node that started on an older copy of a third-party store used it

- **Found by** a tester who reviewed the store checks, a model. The self-restart was found by reading the code.
- **Symptom:** running nodes refused the copy, but a new one wrote to it, and its writes were lost when the original returned.
- **Cause:** the evidence is a [sentinel](one-endpoint-returns-empty.md) in the memory of each process, and a new process has none. A fenced page server also dropped its
  sentinel and the object server's write sequence when it restarted itself.
- **Fix:** a node that misses its sentinel in a store with its cluster's marker rewrites `sentinel-refusal` there every second. A process creates its first sentinel only after
  another process has renewed one, or after 5 s without a change of that object. A server that restarts itself passes its evidence on in an environment variable.
- **Failed first:** a store without any sentinel needed no wait. A tester, a model, showed that every copy from before the upgrade is such a store. Now only the creators of a cluster skip it.
- **Rejected:** asking the controller, which would protect only page servers, and only while a controller runs.
- **Cost:** by the code, a start on a third-party store takes up to 1 s longer, and 5 s if no other node runs or the bucket has versioning. In a deliberate restore, no node
  starts before the last old one has stopped, as with the object server.
- **Remains:** a copy that no running node refuses within those 5 s. The same holds if a node that has been cut off since the copy was made renews its sentinel before another refuses.
  A node that has accepted a copy also refuses the original, so it keeps other nodes from starting there until it is restarted.
- **Tests:** `node_that_starts_on_an_older_copy_loses_no_write`, `node_that_restarts_itself_refuses_an_older_copy`, `node_stores_no_refusal_in_an_empty_or_foreign_store`.
  `cluster_that_starts_on_an_older_copy_loses_no_write` is expected to fail.

## Without a running node

Stop all nodes, put an older copy at the store's URL, and start them. In history A the original is destroyed and this is the documented restore, so the cluster must
serve. In history B the original returns later, so it must not. Until then every store, disk and message is the same.

A server's data directory could record its last sentinel, and would show that the store is older. It shows that in A too. To use it, every restore would need a new step,
such as a confirmation option or emptying those directories. That is possible, and is not built. It would not cover servers that start with empty directories.

## A replaced log bucket

A tester, a model, found that `cluster recover` fails after a third-party log bucket was replaced by an empty one, because the running log servers miss their sentinels.
They cannot tell that from a wrong disk. [Recovery](../../docs/operations/recovery.md#running-a-recovery) and the error now name the missing step, a restart of all log servers.

## The sentinel file

- **Fix:** page servers and log servers record their sentinel in their data directory every second. A start waits, and stores refusals for other starting nodes, while the store has
  neither that sentinel nor a later one of the same process. A deliberate restore deletes the files.
- **Rejected:** requiring the exact key, because a node with an old disk would refuse the right store. Accepting any higher number, because a failed renewal can land in the copy; the
  file excludes those numbers. Trusting another node's renewal, because a controller has no data directory and may have accepted the copy.
- **Sweep:** it now leaves a tombstone, or a node that was stopped for two weeks would refuse the right store.
- **Cost:** one more step in a restore. On a third-party store, one `fdatasync` a second per node, two listings per start, and one small permanent object per ended process.
- **Remains:** nodes that all start without the file, for which no evidence exists.
- **Tests:** `cluster_that_starts_on_an_older_copy_loses_no_write`, `outdated_sentinel_file_accepts_the_original_store_also_after_a_sweep`,
  `failed_renewal_in_an_older_copy_does_not_satisfy_the_sentinel_file`.

The object server has [its own entry](stopped-cluster-on-older-directory.md). A later review, by a model, read the code for false refusals:

- Reordered endpoints fail the marker check before the file is read. Writes of the file cannot overlap, and the original store satisfies every earlier record.
- Release 0.2.0 has no sentinels and deletes none, so a rollback of any length keeps the recorded one.
- A file from before a deliberate restore does stop starts, as intended. The error names the files, and running nodes continue.
- An unreadable file is logged and ignored, because a power loss during its first write leaves one. A file of another cluster is ignored, because the node then refuses its data directory.
