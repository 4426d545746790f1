# During an upgrade, a client reported its own purge as a failure

Found by the tester of the operator's tools, a model.

**Symptom.** With a controller of 0.2.0 and a lost response, `db delete --purge` erased the database and failed with `database_not_found`.

**Cause.** A regression: the client had left that case to the controller, through `is_retry`, which older ones ignore.

**Fix.** If the controller is older and no database has the id any longer, the deletion has succeeded. The lookup by id keeps a renamed database from being reported as purged.

**Test.** `purge_succeeds_when_the_response_of_an_older_controller_is_lost`.
