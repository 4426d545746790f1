# A pending creation of a branch was taken for damage

- **Symptom:** `compact` of a healthy database got `data_corrupt` while the creation of a descendant took over 5 s. In a purge, the same error removed the database from `pending_purges`.
- **Cause:** the parent lists a branch before that has a manifest, and the search for references called every missing manifest corrupt. The purger dropped its work after any `data_corrupt`.
- **Fix:** a missing manifest is damage only if a copy of it exists, or if the catalog has no operation on that database. A missing layer list is damage only if its manifest has not changed.
  Anything else is `unavailable`. No error ends a pending purge. That includes damage to its own tombstone, which `cluster recover` rebuilds from that record.
- **Limit:** a page server has no catalog. If a branch's manifest is lost with all its copies, its ancestors' `compact` gets `unavailable`, with the id of that branch.
