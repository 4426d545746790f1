# SQLite refused a commit to one database, and ignored the settings of a new one

Found by the SQLite tester, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `BEGIN IMMEDIATE` that changed one database got `SQLITE_IOERR_COMMIT_ATOMIC`. | A journal that stays open between transactions counted as a change. | Only one with a header does. | `commit_outcomes::unchanged_local_databases_do_not_get_a_commit_refused` |
| A database that was created under a deleted name ignored `page_size`. | The open showed SQLite the cached header of the deleted one. | The open [confirms the name](sqlite-rename-after-open.md). | `refusals::a_recreated_database_has_its_own_page_size` |
| `immutable=1` gave `SQLITE_NOTADB` without commits. | SQLite has assumed a size, and read zeros. | The VFS serves a database without tables. | `versions::an_immutable_connection_opens_an_empty_database` |

The first fix costs a read of 28 bytes of each other open journal at a commit.
