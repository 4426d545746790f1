# A directory bucket refused listings of a partial prefix

- **Symptom:** on a mock of a directory bucket, commits stopped while GETs were throttled. The log then proves its store by a listing of the header's key, and such a bucket
  lists only prefixes that end in `/`. The listings of databases by the first digits of their id have the same fault.
- **Fix:** the client answers any other prefix from a delimited listing of its parent, and lists each matching subdirectory. It does so at once for a name that ends in `--x-s3`, and otherwise after a rejection.
- **Rejected:** directory prefixes in the callers. The header check would then list the whole log on every store, and the next caller could repeat the mistake.
- **Cost:** with a directory bucket as the main bucket, an audit sends one listing per database. Amazon's service was not tried.
- **Test:** `any_prefix_can_be_listed_in_a_store_that_lists_only_directories`.
