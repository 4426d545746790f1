# A volume that was undeleted twice counted as a copy

- **Found by** the tester of [the isolation of copies](volume-copy-missed-nested-links.md), a model.
- **Symptom:** after a rewind to before the first deletion, the original's start disabled its links and its WAL archiving.
- **Cause:** the instance record names the id under which it was written, and the status had only the last former id.
- **Fix:** an undelete adds the former id to the manifest's `earlier_ids`, which already had some of them, and the status lists all. The layers of each former id are the database's own, so that field's other use is unchanged.
- **Rejected:** a list in the volume's instance page, which the rewind would restore too.
- **Cost:** 16 bytes of the manifest per undelete. No format changes. An undelete by 0.4.0 forgets the ids, which errs on the safe side.
- **Follow-up, found by the tester of upgrades, a model:** a page server of 0.4.0 reports no former id, so one undelete suffices there. Its status is that of an import or a restored backup, which must be isolated.
  So no rule of the client is right for both, and the order of the upgrade is a step in the changelog.
- **Test:** `volume_is_no_copy_after_a_rewind_across_two_undeletes`.
