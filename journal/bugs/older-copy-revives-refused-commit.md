# A recovery on an older copy revived a refused commit

- **Found by** the tester of the recovery's fixes, a model, before any release had that recovery.
- **Symptom:** the main bucket returned to before a release that had refused LSN 2. The database continued with that commit, in place of the next writer's.
- **Cause:** only a rebuild without a copy read the final LSN that the release had logged.
- **Fix:** the owner's stream of any manifest ends where its own log begins a later generation. An inherited stream does not, because a later owner may have continued it.
- **Test:** `a_commit_that_a_release_has_refused_does_not_return`.
