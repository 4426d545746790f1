# Two concurrent HTTP renames of one name both succeeded

Found by a tester of the fixes for `PATCH`, a model. Release 0.2.0 does not have this bug.

**Symptom.** Two calls of `PATCH /v1/databases/old` with different new names both got 200 while the catalog had other writes. The first caller's name then did not exist.

**Cause.** The dry run checked the name in one catalog transaction, and described the database by id in a second one. It could return the name that the other call
had set in between, and the real rename took that name as its condition.

**Fix.** The dry run checked and described the database in one transaction. A rename [no longer has a dry run](partly-applied-http-update.md).

**Cost.** None on the commit or read path.

**Test.** `only_one_of_two_concurrent_renames_of_a_name_succeeds` in `crates/controller/tests/cluster/http_updates.rs`.
