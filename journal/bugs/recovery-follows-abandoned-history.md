# A recovery replaced acknowledged commits by an abandoned history

- **Found by** the testers of the operator's tools and of related bugs, both models.
- **Symptom:** a cluster continued from an older copy of its store, beside current log servers or a current log bucket. `cluster recover` then replaced its new commits by
  those of the abandoned history, or mixed the two.
- **Cause:** a stream of a later generation counted as proof of an outdated manifest. An older copy makes generations repeat, so it proves nothing.
- **Fix:** log entries alone never replace a readable manifest. They continue it without a gap, or are copied to `replaced/`, cut from their log and reported. A rebuild takes its streams
  from the manifest's copy. Without one, it refuses streams that overlap, share a generation, or contradict the commit times of the layers. The manual's procedure includes the recovery.
- **Rejected:** ending each open log at its checkpoint when a store is accepted. Operators also accept a current store, whose last commits only log servers have.
  Skipping generations, as earlier recoveries did, cannot remove a gap within a stream, and needs format level 4.
- **Cost:** if a manifest goes back and its later copy is lost too, the later owner's unflushed commits are reported and moved instead of kept. A reported database gets a new writer epoch.
- **Tests:** `an_abandoned_history_does_not_replace_later_commits`, `two_histories_without_any_manifest_are_refused`, and the simulation's profile `recovery`.
