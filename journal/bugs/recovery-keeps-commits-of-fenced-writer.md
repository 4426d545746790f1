# A recovery kept the commits of a fenced writer

- **Found by** the testers of the operator's tools and of races, both models.
- **Symptom:** after the loss of a header and of the next owner's log, a commit above the seal replaced an acknowledged one. After the loss of a manifest and its copies,
  commits that a release had refused returned, or were applied to another writer's history.
- **Cause:** a salvage ignored the seal, and a rebuild took the last remaining stream. Only the lost manifest had recorded the refusal.
- **Fix:** a salvage ends at the lowest seal that no watermark or later segment contradicts. A rebuild ignores a stream if a refusal may lie between it and the newest layer.
  A release that refuses commits appends its final LSN to the log, as an epoch entry of the generation that it skips to. Earlier versions also take that entry for covered.
- **Limit:** that entry follows the release's CAS and is not awaited, because the log is usually stalled then. If the owner crashes in between, no later owner leaves a layer or an entry,
  and the manifest and all its copies are lost before the log is trimmed, the refused commits return.
- **Rejected:** refusing every rebuild from a log without a copy, which would lose the common case to the rare one.
- **Tests:** `segment_above_the_seal_stays_discarded_without_the_header`, `a_commit_that_a_release_has_refused_does_not_return`.
