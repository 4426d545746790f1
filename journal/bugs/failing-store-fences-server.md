# A full or partly failing store got a healthy server fenced

- **Found by** the log tester and the tester who adapted public failure reports, both models.
- **Symptom:** the controller failed a server over because "other servers can" write, and its databases then stopped until the store worked again.
- **Cause:** that proof was one small PUT to one endpoint. It succeeds on a full disk, and when another endpoint fails.
- **Fix:** with several stores, a server reports a recent write only if its probe has written to all of them. While the store refuses writes for lack of space
  (status 507, or the object server's new code `StorageFull`), a server reports only a stall of its small write probes.
- **Rejected:** ignoring every status 5xx, because a gateway can fail for one server only. Probes as large as a pack, which would load a slow link.
- **Cost:** one more PUT per store and probe, only while some log is stalled or no controller answers.
- **Remains:** a store that reports a full disk as a plain status 500 and accepts small writes.
- **Tests:** `write_age_covers_every_store`, `only_a_full_disk_is_recorded_as_one`, `stall_counts_from_the_last_refusal_of_a_full_store`.
