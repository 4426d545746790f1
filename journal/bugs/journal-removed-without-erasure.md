# Journal files were removed without being overwritten

- **Found by** the log tester, a model.
- **Symptom:** after a store outage, about a fifth of the files were unlinked with their commits intact.
- **Cause:** the erasure is paced and the removal did not wait for it. Damaged files were never overwritten.
- **Fix:** only erased files are removed, and a damaged one is overwritten first.
- **Cost:** after an outage, disk space returns at the pace of the erasure.
- **Tests:** `backlog_and_damaged_files_are_erased_before_their_removal`.
