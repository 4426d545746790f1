# The simulation restarted every node before its final checks

- **Found by** a tester of the simulation, a model.
- **Symptom:** a restart rebuilt what the processes had in memory, so a leak of a running cluster passed. Seed 83001387 of the profile `small` waited for an operator after a power loss.
- **Cause of that wait:** a termination outlasted its fault, and its server then restarted with an empty disk during the check that assumes intact ones. The product was right to wait.
- **Fix:** the final checks wait for all requested restarts, and run both before and after the power loss.
