# A wrong clock of the controller ended the cooldown of rebalancing

- **Found by** the tester of the core, a model.
- **Symptom:** a database that was rebalanced while that clock was 12 minutes behind was rebalanced again 5 s later.
- **Cause:** the move was dated with the earliest possible time. A date over 10 minutes ahead counted as expired too.
- **Fix:** a move gets the latest possible time, and is compared with the earliest. A date counts as wrong only beyond the 15 minutes that the store tolerates.
- **Test:** `a_rebalanced_database_stays_although_the_clock_of_the_controller_was_wrong`.
