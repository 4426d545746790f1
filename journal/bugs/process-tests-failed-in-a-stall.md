# The tests of the TLS deployment and of a store outage failed on a saturated host

- **Found by** the checks of release 0.4.0, which recorded no cause. The developer, a model, reproduced both.
- **Method:** at a load average near 100 on 32 CPUs, neither failed in 12 runs. So a script stopped all processes of a test at random, for 1 to 12 s.

| Test | Failures | Cause | Fix | Afterwards |
|---|---|---|---|---|
| `tls_cluster_serves_only_clients_that_trust_its_authority`, and any test that runs a command | 4 of 25 | A command made one attempt of 2 s to connect, regardless of `--timeout`. A TLS handshake is the longest. | It repeats an unanswered attempt until `--timeout`. A refusal still ends it at once. | 0 of 25 |
| `object_store_outage_is_a_retryable_error_and_loses_nothing` | 3 of 20 | Its read and its `db show` needed a lookup by name within the controller's lease of 2 s. | It repeats the outage, with all checks, until both have arrived in time. | 0 of 12 |
| `demo_passes_and_leaves_a_database_to_explore` | 0 of 24 | Probably [a reused process id](test-took-a-reused-id-for-a-node.md). | | |

- **Cost:** a command with an address that drops all packets fails after `--timeout` instead of 2 s.
- **Left:** two tests in `faults/outage.rs` measure promises of 30 s. They failed in 2 of 8 runs, each with stops of about 30 s in total, and one of them once when only the server or the test was stopped, for 6 to 12 s. Their limits are unchanged.
- **Test:** `command_repeats_a_handshake_that_has_timed_out_until_its_timeout`.
