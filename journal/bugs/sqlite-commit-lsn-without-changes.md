# The commit LSN omitted a write that changed no page

Found by the testers of public reports and of the connectors, both models.

**Symptom.** After an `UPDATE` to the value that another connection had just stored, a replica with `min_lsn` from `get_commit_lsn` returned the former value. The same followed a commit with an unknown outcome that a retry found stored.
With a `row_factory` that returns dictionaries, `get_commit_lsn` raised `KeyError`.

**Cause.** Only an acknowledged commit set that LSN. The function indexed the application's row.

**Fix.** Every successful write transaction raises it to its snapshot. After an unknown outcome, every snapshot does, until a write lock has settled that outcome. The function uses a plain cursor.

**Tests.** `replicas::the_commit_lsn_covers_a_write_that_changes_no_page`, `commit_outcomes::the_commit_lsn_covers_a_commit_with_an_unknown_outcome_once_that_is_stored`, `test_the_commit_lsn_does_not_depend_on_the_row_factory`.
