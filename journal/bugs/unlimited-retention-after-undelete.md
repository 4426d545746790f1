# An unlimited retention did not extend the hold of an undelete

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** after an undelete, the retention was made unlimited and later lowered. History expired at once, although with `365d` it stayed for one new retention, as documented.
- **Cause:** only a finite retention changed the hold.
- **Fix:** an unlimited one counts as the longest. That hold keeps no database from being idle, since nothing can expire meanwhile.
- **Test:** `an_unlimited_retention_extends_the_period_after_an_undelete_unless_that_has_ended`.
