# A repeated import ignored `--protected`

**Who found it:** the tester of the clients, a model. Repeating a finished `db import` with `--protected` exited with 0, and the database could still be deleted.
`db restore` uses the same code.

## Cause

The controller compares the settings of a create with those of an existing database. A loader omits `is_protected` from its create, because protection starts at
publication, and it skips the publication if another call has done it. So nothing compared or applied the flag.

## Fix

A loader that finds the import complete looks the database up, and fails with `already_exists` if the requested protection is missing, as `db create --protected` does.
A different `--retention` was already refused. `--server` selects the first owner and is not a setting. The cost is one more request in such a repetition.

Applying the protection instead would undo an operator's later `db update --protected false`, and the docs say that the repetition changes nothing.

## Test

`repeated_import_or_restore_refuses_settings_that_the_database_lacks` in `crates/cli/tests/process/transfer.rs`.
