# An application that replaced the authorizer kept an attached snapshot forever

Found by a tester of the known issues, a model.

**Symptom.** With a main database in memory, a transaction read an attached database, replaced the authorizer and ran `PRAGMA locking_mode=EXCLUSIVE`.
Every later transaction read the old snapshot.

**Cause.** Only the authorizer sees that pragma, and its presence was checked at each lock. In exclusive mode SQLite takes no further lock, and reads from its cache.

**Fix.** With a nonzero `mmap_size`, SQLite calls `xFetch` before it looks a page up in its cache. Such a connection now sets `mmap_size=1`. `xFetch` maps nothing,
and fails if the authorizer is gone. Giving the main database a method table would see the pragma itself, but SQLite assumes that a database in memory has no open file.

**Cost.** Only with a main database in memory or a temporary one: one `sqlite3_prepare` of a pragma for each page access of an attached pagestore database.

**Test.** `attachments::an_authorizer_that_is_replaced_in_a_transaction_gives_no_stale_rows`.

**A reset of `mmap_size`** ended those checks. SQLite reports the new value to each file, even for a pragma without a schema name, so the VFS now sets it again in that callback
(`a_replaced_authorizer_gives_no_stale_rows_after_a_reset_of_mmap_size`).

**Open.** SQLite never fetches the first page, so a statement that reads only that one still sees the old snapshot. So does any, if an earlier authorizer has always denied the VFS its `mmap_size`.
By SQLite's source, no callback is left for it. The pragma reaches only the file of the main database, which has none, and the authorizer. From then on the pager
neither unlocks nor locks, and has the page in its cache. `cache_size=0` would force a read of every page, but the application can reset that too. The trace, progress
and commit hooks have one owner each, like the authorizer, and a virtual table is told of a transaction's end only if that has written to it.

Two more designs were rejected from reading. With `SQLITE_ENABLE_MEMORY_MANAGEMENT`, all caches share one limit, so `cache_size=0` does not evict the first page. A method table for the main file
would make SQLite take a temporary database for one that it has already opened, and flush its pages to nowhere.
The case cannot be refused either. The last callback precedes the replacement, and until then the connection acts like every correct one with a main database in memory.

**Closed by a refusal.** A main database without a file can no longer attach a pagestore database. Refusing only explicit transactions would not do, since the application also runs
between the rows of a query. Three cases stay allowed: a fixed version cannot become stale, `VACUUM INTO` runs no other statement, and a database of SQLite's `memdb` VFS is
in memory but has a file, which sees the pragma. The authorizer and the `mmap_size` checks are deleted.
