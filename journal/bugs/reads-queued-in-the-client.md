# Reads waited for up to 30 s in the client

Found by a tester of the known issues, a model.

**Symptom.** One move during an overload made reads wait for 19 to 30 s.

**Cause.** For 10 s after a move no retry budget applies, so the excess of that time queued in the retry pacer, without a deadline.

**First fix.** A read that began in those 10 s left the queue with `throttled` at their end. That still allowed 10 s, and the backlog of the pause itself waited until its timeout.

**Fix.** Each read is exempt from the budget, and waits in the pacer, only until 0.5 s after its first refusal.

**Cost.** If a new owner refuses a backlog for longer than that, callers get `throttled` where they used to get a late page. SQLite, exports and rewinds use no budget, and are unchanged.

**Tests.** In `overload`: `excess_reads_are_refused_within_a_second_while_a_new_owner_catches_up`, `backlog_of_a_failover_that_the_new_owner_refuses_does_not_wait_for_its_timeout`,
and, for a backlog that the server can serve, `retry_budget_drops_no_read_while_a_new_owner_catches_up`.

## Reads behind commits

**Symptom.** On a saturated server, reads of a database that also committed 20 MB/s waited for 8 and 19 s.

**Cause.** Its connection held up to 32 MiB of commits, which the server read at that database's share.

**Fix.** A writer whose backlog exceeds 512 KiB moves to a second connection.

**Cost.** One more connection for each group of databases with such a writer, and one pause of its pipeline at the change.

**Test.** `writing::only_a_large_backlog_leaves_the_connection_of_the_reads`.

## Reads that still waited for 10 s or more

With the second connection, a release build on a machine with a load average of 190 still had reads that waited for 18 s. By the server's histogram, only 23 uncached reads of all databases took over 4 s,
so the wait was not there. The second connection is needed: its socket held 3.3 MB for seconds.

**Causes.** Reads and commits had one account in the reactor's queue, so each turn of reads waited for the cost of a turn of commits. And `ss` showed that clients replaced dozens of connections, which they do after 1.5 s of silence.
That counted as a failure, so for 10 s, and again after each further silence, refused reads waited in the retry pacer.

**Fix.** A database's reads and commits have separate accounts. Silence starts those 10 s only if the database changes its server, or the new connection takes 1 s.

**Measured.** In a release build, the longest wait was 0.2 s in two runs of the tester's workload, and 0.3 s in the one that had given 18 s. The load average was lower by then, 95 to 145, and
the two versions were not run alternately. In a debug build with 16,000 other reads/s and 300 commits/s, at a load average of about 115, the longest wait of seven runs was 0.4, 0.5, 1.3, 1.3, 1.6, 3.4 and 5.1 s.
In the run with 3.4 s, admitted uncached reads took that long inside the server. The run with 5.1 s was not traced.

**Cost.** A database that reads and commits can get two shares of a saturated reactor. After a pause of a server of under about 2.5 s, the retry budget applies to the backlog.

**Tests.** `the_reads_of_a_database_do_not_wait_for_the_cost_of_its_commits` and `overload::only_a_lasting_silence_of_the_same_server_suspends_the_retry_budget`. They replace a scenario on real processes
whose result depended on the machine's speed.
