# A salvage replaced acknowledged commits by those of a fenced owner

- **Found by** the log tester, a model, before the release of inherited logs.
- **Symptom:** a failed-over server was still running, and stored segments above its seal. If that log then lost its header before the new owner's
  flush, `cluster recover` added their commits to the history, and dropped those that later owners had acknowledged.
- **Cause:** a salvage reads every remaining segment, because it cannot trust the end of a damaged log. That was harmless while a later generation covered all earlier entries.
  With inherited logs, an earlier stream that grows overlaps the next one.
- **Fix:** a stream of a damaged log ends at the LSN that the first commit or writer epoch of a later generation continues.
- **Rejected:** ignoring the objects from the lowest seal on. A salvage itself seals the positions of lost segments, and log servers have unacknowledged segments too.
- **Limit:** if no later generation has a remaining entry, the unacknowledged commits are kept.
- **Tests:** `recovery_discards_the_commits_that_a_fenced_owner_has_sent_after_the_seal`, `recovery_adds_no_commit_of_a_writer_that_a_later_owner_has_fenced`.
