# A move that kept failing kept a fill open

- **Found by** a model, as a lead from the code, and shown by the fixer of the controller, a model.
- **Symptom:** the store refused the reads of one manifest. Five minutes after the new server had its share, it still got half of the databases that were created on another server.
- **Cause:** a fill ended only once every move to its server had finished or reported damage.
- **Fix:** it also ends if the remaining moves have failed repeatedly and are a minute old. They stay pending.
- **Rejected:** ending it at the first failure. A short fault cancels such moves, and the fill must then plan them again.
- **Cost:** none.
- **Test:** `a_move_that_keeps_failing_does_not_keep_a_fill_open`.
