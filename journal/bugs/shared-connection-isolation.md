# One database's reads delayed the others of its connection

Found by a review of the project's history, by a model. The clients put 64 databases on one connection by default.

**Symptom.** A backlog of one database's reads raised the latency of the others. If those reads were stalled, the others got no answer at all.

**Cause.** The backlog held all of the connection's credit for reads, and its responses filled the socket.

**No server can fix that.** A request that waits for credit has not been sent, and a byte stream delivers its requests and responses in order. The earlier test wrote
1,000 requests and then one more to a raw stream, and expected the last response at once. It now uses the client, with the same bound.

| Option | Verdict |
|---|---|
| A connection per database by default | 30,000 descriptors in a client of all databases. |
| A database with a backlog moves to a connection of its own | After one pause every database has had a backlog, so it ends the same way. |
| A second route for the backlog | It would have its own retry budget, and SQLite would miss its reconnections, by which it notices a restore. |
| **Reads behind 32 others, or behind 256 KiB, use one more connection of the group** | Chosen. It is decided per read, and bulk commits already do the same. |

**Cost.** One more connection per group and server once a backlog has occurred, and two atomic operations per read. A database that shares no connection opens none.
Databases that have a backlog at the same time share the overflow connection, where the server serves them round robin.

**Tests.** `an_overload_does_not_raise_the_latency_of_another_database_of_the_connection` on a real server. In the client's `overload`: `stalled_reads_of_one_database_leave_credit_for_another_of_the_connection`,
`only_a_backlog_on_a_shared_connection_opens_another_one`, `backlog_on_the_overflow_connection_follows_a_failover` and `backlog_uses_the_shared_connection_if_the_server_accepts_no_other`.
