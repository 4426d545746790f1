# Nodes that started on an older copy replayed a refused commit

- **Found by** the tester of the recovery's fixes, a model.
- **Symptom:** a move refused LSN 2. The main bucket returned to before that move, the nodes started without `cluster recover`, and the database had the refused commit.
- **Cause:** only `cluster recover` read the final LSN that a release logs. That entry was also covered at once, so a checkpoint could drop it while a refused commit was still waiting for its pack.
- **Fix:** an attach ends the last stream with entries at that LSN, and flushes it, so that no later attach depends on the entry. The log keeps the entry until the refused commits have left its backlog.
  A release waits up to 250 ms for the entry, because a shutdown closes the log next.
- **Cost:** one ranged read, only if a log has two generations of the database that are two apart. A release that refuses a commit takes up to 250 ms longer.
- **Limit:** a server of release 0.4.0 ignores the entry. If it serves the commit from an older copy and crashes before its next entry or flush, a later attach omits that commit again.
- **Tests:** `nodes_that_start_on_an_older_copy_do_not_replay_a_refused_commit`, `final_lsn_of_a_release_stays_until_its_refused_commit_has_left_the_log`.

## What remains

The server ends before its log has stored the entry, and the manifest is then lost with all its copies, or replaced by an older copy. The remaining objects are then those of a run in which the log had
acknowledged the commit and the server had crashed before the release. That commit must be kept, so no attach or recovery can drop the refused one. Only the release could differ:

| Design | Why it was not built |
|---|---|
| Log the entry before the release's CAS. | A release refuses commits because its log is stalled, so it would wait for that log. The entry would also exist after a CAS that never landed, and a successor of release 0.4.0 would serve commits that the next one drops. |
| Fail a release that would refuse a logged commit. | A stuck ingest task or a stalled log would fail every move of that database, which P4 rules out. |
| Store the refusal in an object of its own. | That is one more copy of the manifest, which the same loss or restore removes. |
| Flush the refused commits too. | This removes the cause. But a layer could then have a commit that is in no log, which attaches and recoveries of release 0.4.0 take for proof of an outdated manifest. It needs a format level. |

[A later fix](refusal-only-in-the-manifest.md) closes that.
