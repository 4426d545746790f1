# A 0.1.0 client got the default retention instead of an unlimited one

- **Found by** the tester of the operator tools, a model.
- **Symptom:** `db create --retention unlimited` of 0.1.0 gave a database with the cluster default, whose history then expired.
- **Cause:** 0.1.0 sends a null `retention_s`, which later releases use for "not specified".
- **Fix:** a null without `is_retention_unlimited` skips the default. It is not taken for `is_retention_unlimited`, because a repeated create of 0.1.0 would
  then be refused for any database with a retention.
- **Cost:** no database that a 0.1.0 client creates gets the default retention.
- **Test:** `a_null_retention_of_release_0_1_0_overrides_the_default`.
