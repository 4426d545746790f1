# During an upgrade, a client reported its own purge as a failure

Found by the tester of the operator's tools, a model.

**Symptom.** With a controller of 0.2.0 and a lost response, `db delete --purge` erased the database and failed with `database_not_found`.

**Cause.** A regression: the client had left that case to the controller, through `is_retry`, which older ones ignore.

**What failed.** The client reported success if the controller was older and no database had the id. A tester of the fixes, a model, showed that it then printed
"Deleted permanently" while a branch had the data: the lost response had named that branch.

**Fix.** That success remains only at format level 1, which has no branches. Otherwise the error says that the database is deleted, and that its branches are unknown.
Finding them would take the status of every database. The lookup by id keeps a renamed database from being reported as deleted.

**Test.** `purge_has_a_true_result_when_the_response_of_an_older_controller_is_lost`.

**Release 0.4.0.** Its controller answered any retry with success if the id was purged, also if another call had done that. A controller now answers only from its own record of the call, which 0.4.0 does not write.
After such a controller has run a purge and restarted, the stored state is the same as if another call had purged the database, and for that `a_retried_purge_of_an_id_that_it_has_not_purged_fails` requires an error.
No later release can tell the two apart, so this is a step in the upgrade notes and no open bug.

That test was removed with the support for that release.
