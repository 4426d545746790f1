# A pending creation of a branch was taken for damage

- **Symptom:** `compact` of a healthy database got `data_corrupt` while the creation of a descendant took over 5 s. In a purge, the same error removed the database from `pending_purges`.
- **Cause:** the parent lists a branch before that has a manifest, and the search for references called every missing manifest corrupt. The purger dropped its work after any `data_corrupt`.
- **Fix:** a missing manifest is damage only if a copy of it exists, or if the catalog has no operation on that database. A missing layer list is damage only if its manifest has not changed.
  Anything else is `unavailable`. No error ends a pending purge. That includes damage to its own tombstone, which `cluster recover` rebuilds from that record.
- **Overlooked at first:** a page server has no catalog, so if a branch's manifest was lost with all its copies, its ancestors' `compact` got `unavailable` forever. The server asks the controller to repeat such a
  search, and returns its `data_corrupt`. That adds 5 s to an attempt that meets a pending creation. The test is `a_compaction_reports_a_descendant_that_has_lost_its_manifest_and_all_copies`.
