# Expected failures for the known issues

Testers, all models, found more bugs in release 0.4.0 than could be fixed at once. Each open one needs a test that asserts the right behavior. Such a test fails CI if it passes or if it fails in
its set-up, so it must fail in the same way on an idle host and on a saturated one.

## The design

The testers' scripts had a dozen support modules with five kinds of cluster. Their cases became pytest files in `testing/known-issues`, on one harness. `@expect_failure` is a strict `xfail` that accepts
only the final assertion's message. Each file runs in its own namespaces, so ports are fixed and a mount or a busy loop cannot outlive it.

| The script depended on speed through | The test uses |
|---|---|
| A request rate above a limit | One request that uses up the limit for minutes |
| 28,000 calls within a minute | The count of opened connections |
| A sleep until a checkpoint | The writes that the store has seen |
| A periodic task that must not run at that moment | Several rounds, of which one must fail |
| The default `failure_timeout` of 1 s | 60 s |

## What failed

- Concurrent replays and change requests take a release build to three times its memory limit, but a debug build stayed below 1.25 times. One compaction of 700 layers shows the same uncharged read-ahead in both.
- Two smaller forms of the collapse of uncached reads, with a thread per read and a time limit relative to a measured sample, passed. The original needs two minutes and an absolute time limit, so it has no test.

## Former entries that were dropped

| Entry | Why |
|---|---|
| A page server took over 30 s to exit. | Threads with `SCHED_IDLE` delayed the exit. No thread has that policy any more. |
| A partial backup lacked a layer. | Reproduced by exchanging the store for a second during a backup, and fixed. |
| A resident size of 257 MiB at a limit of 256 | Testers found several causes of a larger excess. Each is fixed or has its own entry. |
| `SQLITE_IOERR_READ` on a healthy cluster | It did not recur in 2,528 transactions through 3,667 moves and 21 restarts. |
| `reclaim_delay_s` of 1,790 and a growing catalog in the soak | The soak took recoverably deleted databases for purged ones, and counted other keys as the catalog. |
| Reads waited for 35 s behind commits, 1,000 uncached reads took 42 s, and a streamed commit did not finish in 240 s. | The load generator was starved, the uncached reads have their own entry, and the last script needs 90 s of CPU time. |
