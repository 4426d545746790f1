# Tests on a machine without free CPUs

Eight tests failed in one CI run in which processes stalled for up to 24 s.

| Test | Cause | Change |
|---|---|---|
| Two gateway tests | The helper's S3 client had the default timeout of 4 s. | Helpers use 120 s. Tests of timeouts set their own. |
| `a_commit_that_timed_out…` | The timeout of 2 s also applied to the setup and the final read. | Those are repeated. |
| `concurrent_first_statements_all_succeed` | A first open tries the controller once, for 2 s. | The helper repeats an open after a handshake timeout. |
| `a_read_transaction_keeps_its_snapshot…` | The hold arrived after the retention of 2 s. | The test waits for the stored hold. A unit test on a paused clock checks when it is due. |
| `fixture_written_by_this_build_is_readable` | A stalled server was failed over, so there were three logs instead of two. | That cluster has a `failure_timeout` of 10 minutes. |
| `demo_passes…` | Commits took 35 s, above the workload's timeout. | The demo checks answers, and allows 300 s. Its test has the limit of the next row. |
| `ci_workload_passes` | A read took 30.03 s, of which the generator had stalled for 24 s. | The workload allows 300 s. The test allows 30 s, plus the time for which a probe's sleeps and syncs have stalled. That replaced ten times the longest stall, by which 3 s had excused 60 s. |

SQLite's write lock expires after 3 s of real time, so a test that holds one can still fail if its process stalls for that long.

After these changes, the eight tests passed three times at a nice value of 12 and a load average of 50 to 67 on 32 CPUs. The stalls of the failing run were not reproduced.

## Two known issues that did not recur

| Former entry | Evidence, at a load average of 150 to 260 on 32 CPUs |
|---|---|
| A server took over 30 s to exit, and reads waited for 181 ms of its CPU time ([report](bugs/saturated-host.md)). | The shutdown test passed 8 of 8 runs. In 17 runs of the extreme-input test, 15 passed. The one failure whose cause was recorded was the test's own, below. |
| An object server ended without a log line. | None was seen to end in those runs, which started about 100. Its code has no exit or abort call, and a panic is logged, so an external signal is the likely cause. That is not proven. |

The extreme-input test read the statistics of one reactor thread. The server replaces a thread that stays in a task for 12 ms, also if it is only preempted, and the file then disappeared. The test now finds the successor.

## Later failures

- The count of SQLite's round trips saw a `list_followers` request, which a client sends in the background after one second of reads. The proxy now ignores it, like lock renewals.
- An object server could not restart at its ephemeral port, which was in use. The test now waits for the port.
