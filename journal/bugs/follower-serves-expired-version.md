# A follower served a version that had just expired

- **Found by** a review of the guarantees, by a model. The manual had it as an exception.
- **Symptom:** for up to 3 s after `expire_versions` had returned, or the status had a new `oldest_lsn`, a partitioned follower answered reads below it. The pages were those of that version.
- **Cause:** followers learned `oldest_lsn` from the manifest, after its CAS, and nothing waited for them.
- **Fix:** before it raises `oldest_lsn`, the owner sends the new value as `expiring_lsn`, and waits for each follower's acknowledgement or the end of its lease. A follower leaves the reads below it to the owner.
  An attach that may have followers of the previous owner leaves the expiry to its first maintenance.
- **Rejected:** a wait after the CAS covers only `expire_versions`, since the status shows an expiry by retention at once. Delaying the owner's view would hold the lock of the manifest, and so the flushes, for 3 s.
- **Cost:** an expiry takes a round trip to the followers, or up to 3 s if one is unreachable or just after a move. The database's compaction waits for that only in an erasure, at most every four minutes. If a hold arrives in that time, only the owner serves its version.
  A follower of release 0.4.0 ignores the new field.
- **Tests:** `no_follower_serves_a_version_that_its_owner_has_expired`, `a_follower_keeps_serving_a_held_version_after_a_refused_expiry`.
- **A regression,** found by a tester, a model: at first every step of a compaction waited for the expiry, so a slow follower cost a busy database a third of its commits.
  With followers, the expiry of whole files now has its own task (`a_compaction_does_not_wait_for_the_follower_that_delays_an_expiry`).
