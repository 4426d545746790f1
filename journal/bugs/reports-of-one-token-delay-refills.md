# One token's reports moved a pinned database and delayed refills

- **Found by** the tester of known bugs, a model.
- **Symptom:** a read token that reported its server as unreachable moved its pinned database, and no other database returned to that server for up to 320 s.
- **Cause:** the quarantine applied to the whole server, however few databases were reported.
- **Fix:** with fewer than three reported databases, only those are held back. Refills, fills and rebalancing ignore them, and a pinned one stays.
- **Cost:** a pinned database whose clients alone are cut off from its server is unavailable until an operator moves it.
- **Tests:** `the_reports_about_one_database_delay_no_refill_of_another`, `a_pinned_database_leaves_only_if_several_databases_are_reported`.
