# `node remove` reported the removal of an unknown id on a controller of 0.4.0

- **Found by** the tester of upgrades, a model.
- **Symptom:** this release's command printed "Removed" for a misspelled id. Each release alone refuses it.
- **Cause:** that controller cannot say whether an unlisted id is a log server's, so the command took it for one. A drain or an activation of an unknown log server fails, but its removal succeeds.
- **Fix:** a removal takes such an id for a page server's, as the command of 0.4.0 does.
- **Test:** `the_commands_of_this_release_work_in_a_mixed_cluster`.
