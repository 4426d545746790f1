# `expire_versions` ignored pending holds

- **Found by** a review by a model, as a lead.
- **Symptom:** it expired a version whose hold was waiting for the store. After a move, which stores that hold, the same call was refused.
- **Cause:** it read only the holds in the manifest.
- **Fix:** it also reads the pending ones. The 10 s after a crash, in which no hold is known, still refuse nothing.
- **Test:** `a_pending_hold_refuses_expire_versions_above_it_until_its_release`.
- **Not reproduced:** the lead that a late refused hold removes a newer pending one. `a_refused_request_neither_ends_nor_adds_a_pending_hold` has that order, and passes.
