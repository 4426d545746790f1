# The load omitted the reads of followers

Found by a tester of the status page, a model.

**Symptom.** A database with 20,000 reads per second showed 6,724 on the status page, and the servers of its followers showed 0, also in `node list`.

**Cause.** A heartbeat summed the counters of attached databases only.

**Fix.** A server's rate includes what its followers serve. A database's rate includes what its followers report to the owner. `follower_reads_per_s` states that part of either, and the rebalancer subtracts it from a database, since a move does not take it along.

**Cost.** One pass over the followers per second. The rebalancer and the detection of slow servers see the followers' reads as load of their server.

**Test.** `followers::the_reads_of_a_follower_count_for_its_server_and_for_the_database`.
