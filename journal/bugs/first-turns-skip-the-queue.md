# The first reads of many connections all skipped the queue

- **Found by** `extreme_inputs_stay_within_the_memory_limit_and_delay_no_other_database`, which failed once on a busy host, and [earlier](saturated-host.md) too.
- **Symptom:** while 400 connections began a flood of reads, one read of another database waited for 178 ms of the reactor's CPU time.
- **Cause:** a connection asks to skip the queue as the consumer of its previous request, which for a new one is its database's commits. The turn was then charged only to the reads.
  The commits never lost their credit, so all first turns ran at once, each with the quantum of a burst. Between them tokio polls the sockets only every 61 tasks.
  A first turn allocates the memory of its fetches, and the first touch of a huge page took up to 5.7 ms on that machine.
- **Fix:** if the consumer that a turn has served had no credit, the one that admitted the turn is charged too.
- **Evidence:** in the deterministic test, 230 such turns preceded the other read without the fix. The 178 ms themselves were not reproduced, so it is not proved that this is their only cause.
  With a pause of 30 ms after the generator's 20th connection, as a busy host causes, 30 alternating pairs of runs of a debug build had a longest wait of 58 ms without the fix and 9 ms with it. 16 runs exceeded 10 ms without it.
- **Rejected:** charging only the consumer that admitted the turn. A database on a shared connection would always pay for its predecessor.
- **Cost:** on a saturated reactor, the reads of a database lose credit if the same connection sends commits beyond their share.
- **Test:** `the_first_reads_of_many_connections_do_not_all_skip_the_queue`. The failed test is unchanged.
