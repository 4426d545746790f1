# A damaged database that could not return to its server blocked every fill

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a database lost its manifest while its server was drained. After `node activate`, a new server got no database.
- **Cause:** a fill waits for drains, failovers and refills. It ignored a failed operation only in the first two.
- **The same mistake elsewhere:** the rebalancer had its own predicate, which ignored none. A fill that had selected a damaged database never ended, which blocked the rebalancer too.
- **Fix:** one predicate, `has_migration`, for both. A fill ends although a move to its server fails with `data_corrupt`. Other errors keep it open, since such a move may be cancelled and need a replacement.
- **Tests:** `a_fill_does_not_wait_for_the_return_of_a_damaged_database`, `load_evens_out_although_a_fill_has_selected_a_damaged_database`,
  `load_evens_out_although_a_damaged_database_cannot_return_to_its_server`.
