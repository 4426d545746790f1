# A SQLite transaction that stored nothing created its database

**Symptom.** After a deletion, a late `BEGIN IMMEDIATE` took the name, and the undelete failed.

**Cause.** The write lock lives on the database's server, so taking it created the database.

**Fix.** The first transaction writes to a temporary file, and its commit creates and locks the database. SQLite's `newDatabase` writes a first page
whenever it locks an empty file, so a commit of only that page is dropped too.

**What failed.** Without any lock, first transactions no longer waited for each other, and `concurrent_writers_with_a_busy_timeout_all_succeed` failed, as workers that start together would.
Creating the database early and purging it after a rollback was rejected, since a purge after a lost lock would erase another writer's commit. The controller now has an advisory lock
on the name. It also covers a database without a commit, whose creator has yet to take the write lock. If the lock is lost, the loser's `COMMIT` gets `SQLITE_BUSY`, and a single statement
`SQLITE_SCHEMA`, on which `sqlite3_step` runs it again.

**Cost.** With the admin token, a database's first write transaction makes two more controller requests, or waits 3 s in a controller outage.

**Tests.** The module `creation`.
