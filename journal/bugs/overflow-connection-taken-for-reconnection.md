# A second connection ended a SQLite read transaction

- **Found by** a tester of [the overflow connection](shared-connection-isolation.md), a model. It was a regression of that fix.
- **Symptom:** on a healthy cluster, a scan got `SQLITE_IOERR_READ` with "discarded by a restore", after about 1,500 writer epochs during its transaction.
- **Cause:** the overflow connection raised the client's connection count. SQLite takes that for a reconnection, after which a version whose epoch the server has forgotten is refused.
- **Fix:** the count rises only if the connection has reached another process than the first, or the server does not name its process.
- **Test:** `an_overload_does_not_raise_the_latency_of_another_database_of_the_connection` requires an unchanged count.
