# Reads waited for up to 30 s in the client

Found by a tester of the known issues, a model.

**Symptom.** One move during an overload made reads wait for 19 to 30 s.

**Cause.** For 10 s after a move no retry budget applies, so the excess of that time queued in the retry pacer, without a deadline.

**Fix.** A read that begins in those 10 s leaves the queue with `throttled` at their end, or after 1 s if that is later. The backlog of the pause itself is kept.

**Test.** `overload::excess_reads_do_not_outlast_the_catch_up_of_a_new_owner`.

## Reads behind commits

**Symptom.** On a saturated server, reads of a database that also committed 20 MB/s waited for 8 and 19 s.

**Cause.** Its connection held up to 32 MiB of commits, which the server read at that database's share.

**Fix.** A writer whose backlog exceeds 512 KiB moves to a second connection.

**Cost.** One more connection for each group of databases with such a writer, and one pause of its pipeline at the change.

**Test.** `writing::only_a_large_backlog_leaves_the_connection_of_the_reads`.

**Open.** This has not been shown to end the waits. In a debug build, on a machine with a load average above 120, with 16,000 other reads/s and 300 commits/s,
reads still waited for up to 9.9 s, and for 0.4 s in a database without commits. A threshold of 16 KiB gave 10.3 s. From the code, the two connections
take alternate turns on the database's one account in the server's turn queue, so each turn of reads waits for the cost of a turn of commits.
