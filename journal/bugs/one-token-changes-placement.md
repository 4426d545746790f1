# One token changed where other databases were placed

- **Found by** the tester of the known issues, a model.
- **Symptom:** the reports of one read token quarantined two idle servers, and 30 new databases all went to the third.
- **Cause:** a quarantine made the server a destination of last resort, and one unreachable database exceeds zero with traffic.
- **Fix:** placement is affected only if three databases are reported at once. The reported database still moves, even if it is pinned. Its quarantine still
  delays refills, fills and rebalancing.
- **Cost:** a server that clients really cannot reach gets new databases until three are reported.
- **Test:** `the_reports_about_one_database_do_not_change_where_others_are_placed`.
