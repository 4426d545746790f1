# One foreign key failed every listing of its prefix

- **Found by** a tester who reviewed the fixes of the backups, a model.
- **Symptom:** beside `backups//orders.db`, `backup delete` unlisted a backup, freed nothing, and failed retryably forever.
- **Cause:** the S3 library fails a whole page for a key with an empty segment, `.`, `..` or a control character. That applied to every listing, also in a cluster's bucket.
- **Fix:** the transport, which already parsed each listing for `IsTruncated`, keeps the entries too, and gives the library an empty document. Such a key is omitted, but still continues a truncated listing.
- **Rejected:** listing each backup's own prefix. The directories of `backups/` have the same defect.
- **Cost:** none. A listing is parsed once instead of twice.
- **Test:** `a_listing_omits_keys_that_are_no_valid_paths`.
