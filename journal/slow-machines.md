# Tests on a machine without free CPUs

Eight tests failed in one CI run in which processes stalled for up to 24 s.

| Test | Cause | Change |
|---|---|---|
| Two gateway tests | The helper's S3 client had the default timeout of 4 s. | Helpers use 120 s. Tests of timeouts set their own. |
| `a_commit_that_timed_out…` | The timeout of 2 s also applied to the setup and the final read. | Those are repeated. |
| `concurrent_first_statements_all_succeed` | A first open tries the controller once, for 2 s. | The helper repeats an open after a handshake timeout. |
| `a_read_transaction_keeps_its_snapshot…` | The hold arrived after the retention of 2 s. | The test waits for the stored hold. A unit test on a paused clock checks when it is due. |
| `fixture_written_by_this_build_is_readable` | A stalled server was failed over, so there were three logs instead of two. | That cluster has a `failure_timeout` of 10 minutes. |
| `demo_passes…` | Commits took 35 s, above the workload's timeout. | The demo checks answers, and allows 300 s. |
| `ci_workload_passes` | A read took 30.03 s, of which the generator had stalled for 24 s. | The workload allows 300 s. The test keeps the 30 s unless the runner's own probes show a stall above 1 s. |

SQLite's write lock expires after 3 s of real time, so a test that holds one can still fail if its process stalls for that long.
