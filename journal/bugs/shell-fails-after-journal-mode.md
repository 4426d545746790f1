# The shell exits with 1 after a change of `journal_mode` with a read token

- **Found by** the tester of the SQLite fixes, a model.
- **Cause:** SQLite requests the write lock to delete the journal, and ignores its refusal. [The shell's exit code](sqlite-shell-import-ignores-commit.md) counts every failed lock.
- **Fix:** `SQLITE_READONLY` does not count while only a pragma runs.
- **Test:** `test_the_shell_changes_the_journal_mode_with_a_read_token`.
