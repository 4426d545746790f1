# Another program's directories failed the first backup

- **Found by** a tester who reviewed the fixes of the backups, a model.
- **Symptom:** beside `backups/postgres/`, the first backup reported that the catalog was damaged.
- **Cause:** any directory below `backups/` counted as the proof of a lost catalog.
- **Fix:** only a directory with a generated id does, by the rule that a deletion uses.
- **Test:** `the_directories_of_other_programs_do_not_prevent_the_first_backup`.
