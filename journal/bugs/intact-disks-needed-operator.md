# A restart with intact disks needed an operator

- **Found by** the testers of overload and of the operator's tools, models.
- **Symptom:** after a shortage of threads or descriptors and a reboot, the nodes waited for `cluster accept-store`, and said that the store lists no witnesses.
  They also waited after a power loss during the upgrade from 0.3.0.
- **Cause:** each write of the sentinel file needed a new thread and an `open`, and one failure took the node off the list. In the upgrade, the object server
  came last, and that of 0.3.0 cannot answer for a write sequence.
- **Fix:** each file has one thread and one descriptor for the life of the process. The upgrade begins with the object servers.
- **Cost:** One thread and one descriptor per store.
- **Test:** `a_server_without_free_descriptors_renews_its_sentinel_file`. `upgrade_rollback_and_finalization_keep_every_commit` has the new order.
