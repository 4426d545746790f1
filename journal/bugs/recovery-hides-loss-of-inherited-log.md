# A recovery hid the loss of an inherited log, and skipped an intact one

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** while a layer was missing too, a lost inherited log was reported as repaired, and the LSN fell once the layer was back. After three crashes without a flush, a rebuild ignored the first log.
- **Cause:** only a manifest that passed all checks was compared with its logs, although the salvage made those logs intact. A rebuild took every step of three generations for a refusal of commits.
- **Fix:** every readable manifest is truncated and reported. For an unreadable one, `unreported-log-damage/` names the salvaged logs until it is back. A rebuild joins streams by LSN, writer epochs included.
- **Tests:** `a_lost_log_is_reported_although_objects_of_its_database_return_only_later`, `a_rebuild_keeps_a_log_that_several_idle_owners_have_inherited`.
