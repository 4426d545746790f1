# A recovery ignored intact packs and copies, and kept no copy of an intact log

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** with the header and the checkpoint lost, no pack was read. A segment that was truncated to the size of a seal hid its copy. A segment that was lost after the seal was
  reported as a loss, although its copy restored it. Commits after a gap were discarded from an intact log without a copy.
- **Cause:** only the header named the missing checkpoint, a seal was recognized by its size, and only the stored objects of damaged logs were copied.
- **Fix:** segments are repaired from their copies before a log counts as damaged. A salvage decodes a seal, and scans packs whenever the listing lacks an intact checkpoint. That includes a sealer's packs.
  Every log that loses entries is copied, with the segments of its log servers.
- **Rejected:** scanning all packs in every salvage. Beside an intact checkpoint, they add only bulk data that no segment has confirmed, which may be from a fenced owner.
- **Tests:** `packs_replace_a_checkpoint_that_is_lost_together_with_the_header`, `copy_replaces_a_segment_that_is_truncated_to_the_size_of_a_seal`,
  `a_segment_with_an_intact_copy_is_repaired_without_a_loss`, `recovery_keeps_a_copy_of_an_intact_log_whose_commits_it_discards`.
