# The controller deleted a resumed restore as abandoned

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a repeated restore spent over 10 minutes on reading back the layers of its first attempt. The controller purged its import, and the next attempt started at zero.
- **Cause:** progress was a new object, a commit or a rewritten catalog record, and a verification makes none.
- **Fix:** the restore of a database rewrites its record every 2 minutes, with an update that changes nothing. Controllers of every release count that.
- **Rejected:** repeating the creation, which would bring back an import that an operator has deleted.
- **Test:** `a_resumed_restore_is_not_deleted_as_abandoned_while_it_verifies_its_layers`.
