# A recovery of unrelated damage overruled a veto

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a store lacked the last seconds of a log and its catalog head. The recovery reported no loss, and the nodes then served a lower LSN without `accept-store`.
- **Cause:** any finding recorded an acceptance, and an overruled sentinel file went on to confirm the store.
- **Fix:** a recovery records no acceptance unless it has `--accept-store`, and an overruled file that the store does not satisfy is inconclusive.
  Only the position of a salvaged log, whose loss the report names, causes no veto.
- **Rejected:** the second change alone. Log servers would still confirm the store against a page server whose veto the recovery had removed.
- **Cost:** one object per salvaged log. Without it, the nodes needed `accept-store` after every reported loss of a log.
- **Test:** `a_recovery_of_other_damage_overrules_no_veto`.
