# A repeated restore reported an LSN that the database did not have

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** after commits to a restored database, the same `backup restore` printed "Restored trial at LSN 3" and changed nothing.
- **Cause:** the report did not tell a database that an earlier call had published from one of this call.
- **Fix:** the report has `already_restored_names`, and the command prints that it has not changed them.
- **Rejected:** a failure for a database that has changed. Applications may use the finished databases of an interrupted restore, whose repetition must still
  succeed.
- **Cost:** None.
- **Test:** `a_report_names_the_databases_that_an_earlier_call_has_restored`.
