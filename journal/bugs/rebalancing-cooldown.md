# The rebalancing cooldown was lost with the leader

- **Found by** the core tester, a model.
- **Symptom:** a rebalanced database moved back 5 s after a restart of the controller.
- **Cause:** the times of the moves were only in memory.
- **Fix:** the catalog stores them.
- **Cost:** a new catalog change at format level 3, and one more transaction per round with moves. Below that level they still last for one term.
- **Test:** `a_rebalanced_database_stays_across_a_restart_of_the_controller`.
