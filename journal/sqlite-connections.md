# A VFS that knows its connection

## Problem

Six ways to get a wrong result had one cause: the VFS saw only a file name. `cache=shared` gave a connection another's token,
`ATTACH` used the environment's admin token, a local WAL database committed before the VFS could fail, and a locking mode that was
set on the main database froze the snapshot of an attached one. The function names below are those of SQLite 3.55.

## Decisions

- **A database is opened on first use.** `xOpen` cannot tell `sqlite3_open` from `ATTACH`. `SQLITE_FCNTL_PDB` names the connection
  afterwards, and an automatic extension forces the first use, so `sqlite3_open` still fails, now with the cause in its message.
  SQLite has read the header by then, so a page size other than the default needs one more local read.
- **Every path is unique.** `sqlite3BtreeOpen` matches shared caches by path before any other call. A digest of the parameters would
  miss inherited credentials, and a suffix only for names in use races with a concurrent open.
- **The commit is sent in the first phase**, unless another file is locked. Only there can `SQLITE_BUSY` leave the transaction open.
  A rollback makes the same call, and differs in the change counter. The final size is in the header.
  Returning `SQLITE_BUSY_SNAPSHOT` from the second phase looked simpler, but it rolls back. A program that then repeats Python's
  `commit()`, as SQLite allows, would get a success for a lost transaction.
- **Writes to local files are intercepted** on connections that also have a pagestore database. A WAL database commits in its first
  phase, and nothing tells whether it has changes. A check at the `EXCLUSIVE` lock misses `BEGIN EXCLUSIVE` and cache spills, and
  refuses every `BEGIN IMMEDIATE`. The commit hook has one slot, which belongs to the application. A virtual table's `xSync` would
  lock the main database.
- **Journals never name a super-journal of this VFS.** `pager_playback` treats a missing one as a finished commit, so a local file
  would not be rolled back after a crash.
- **Only statements that need no schema run inside a callback.** `PRAGMA journal_mode` or `database_list` would have been convenient,
  but they can load the schema, which ends the transaction that `btreeBeginTrans` is starting. That is why attached local files are
  invisible before `sqlite3_db_name` in 3.39.
- **A restored bucket also changes the schema cookie that SQLite sees.** Two histories can reach the same cookie with different root
  pages, and dropping the page cache alone then returns another table's rows.
- **`PRAGMA pagestore_lsn` cannot have a fixed column name.** `sqlite3Pragma` uses the result as the name. The function
  `pagestore_lsn()` has one. A prepared pragma expires by being run, so the VFS runs it before the LSN changes.

## Bindings

No library fits. `libsqlite3-sys` has the routine table only with its `loadable_extension` feature, which Cargo would also apply to
the bundled SQLite of the tests. `sqlite3_ext` runs `rustfmt` in its build script, and `sqlite3ext-sys` and `sqlite-plugin` need
libclang. The indexes stay, and a test compares each with the address of the linked function of that name.

## What remains undetectable

- `PRAGMA locking_mode=EXCLUSIVE` on a main database in memory, inside a transaction that has read an attached pagestore database.
  No file sees that pragma, and SQLite never unlocks afterwards.
- A restore, for a transaction that stays open while more writer epochs are opened than the server remembers.
