# Mutation testing of the safety checks

## Problem

Tests that flip bits and kill processes can pass although a check never fails. Mutation testing changes each check, and shows whether
a test detects the change. It was run once over the code that verifies, fences, authorizes and deletes.

## Selection

cargo-mutants 27.1.0 lists about 15,000 mutants of the workspace. Of these, 333 were selected:

- The crates are bucket, commit-log, controller, layers, log-server, manifest, node, object-server, protocol, server and storage.
- The function name starts with `check_`, `verify_`, `authori`, `authentic`, `seal`, `fence`, `delete_`, `sweep_`, `purge_`, `confirm_`,
  `write_tombstone`, `is_this_server`, `has_version`, `list_garbage`, `is_owned_in`, `claim_dir` or `find_epoch_lsns`.
  `Block::decode`, `LayerCatalog::load` and `decode_manifest` were added.
- Arithmetic operator mutants were excluded, as were configuration, metrics, the in-memory store and scheduling checks.

A check inside a function with another name was not mutated.

## Method

`cargo mutants --workspace --list --json` prints a diff for each mutant. Each diff was applied with `patch` to a copy of the repository,
and tested with `cargo nextest run -p CRATE --lib --tests`, with a timeout of 150 s. Only the tests of the mutated crate ran, except that
storage, layers and manifest were tested together. The slowest tests (`small_server_recovers`, `fleet::` and `amplification`) were
excluded. Storage, layers and manifest were mutated at commit ae38abe, and the other crates at 0d50917.

## Counts

All 333 mutants were run. An unviable mutant does not compile.

| Crate | Caught | Missed | Timeout | Unviable |
|---|---|---|---|---|
| bucket | 3 | 5 | 0 | 1 |
| commit-log | 35 | 3 | 3 | 6 |
| controller | 60 | 7 | 0 | 1 |
| layers | 19 | 5 | 0 | 2 |
| log-server | 5 | 0 | 0 | 0 |
| manifest | 15 | 2 | 0 | 1 |
| node | 2 | 2 | 0 | 1 |
| object-server | 34 | 7 | 0 | 1 |
| protocol | 19 | 1 | 0 | 2 |
| server | 24 | 6 | 0 | 0 |
| storage | 48 | 5 | 0 | 8 |
| Total | 264 | 43 | 3 | 23 |

## Survivors

| Verdict | Mutants | Meaning |
|---|---|---|
| Gap | 24 | The mutant matters, and its crate has a new test. Whether another crate's tests catch it was not measured. |
| Other crate | 6 | An existing test of another crate catches it. |
| Rewritten | 2 | The code has changed since the mutated commit. |
| Harmless | 11 | It is equivalent, or changes only cost, a message or a threshold. This verdict comes from reading the code. |
| Timeout | 3 | By reading the code, an existing test cannot terminate. These were not run again with a longer timeout. |

For the verdicts Gap and Other crate, each test was seen to fail with its mutant applied. Independent mutants shared a build.

| Function | Mutation | Mutants | Verdict | Test or reason |
|---|---|---|---|---|
| `ContinuityCheck::check_cluster_id` | The cache guard is `true`, or has `!=`. | 2 | Gap | `marker_of_another_cluster_is_an_outage_without_a_restart` |
| `ContinuityCheck::check_sequence` | The refusal never expires. | 1 | Gap | `refusal_ends_when_no_node_reports_a_missing_write` |
| `Precondition::check_version` | An absent key gives 412 instead of 404. | 1 | Gap | `version_precondition_distinguishes_an_absent_key_from_another_version` |
| `LogRecovery::seal_log` | An error is returned although the header has changed. | 1 | Gap | `stale_sealer_does_not_report_a_trimmed_checkpoint_as_corruption` |
| `fence_store_writes` | Probes start at stored segments instead of holes. | 1 | Gap | `write_in_flight_below_the_last_segment_is_fenced` |
| `check_manifests_are_listed` | A tombstone counts as a live database. | 1 | Gap | `a_tombstone_is_no_evidence_of_an_older_head` |
| `check_manifests_are_listed` | A store error is ignored. | 1 | Gap | `an_older_head_is_not_accepted_while_manifest_reads_fail` |
| `Leader::delete_database` | The match arm for a name alone is deleted. | 1 | Gap | `an_abandoned_import_can_be_deleted_by_name` |
| `Attempt::delete_database` | `failure_count != 0` | 1 | Gap | `a_retried_delete_goes_to_the_owner_that_the_manifest_names` |
| `Routes::check_database` | A route is repaired during an operation. | 1 | Gap | `a_route_check_does_not_replace_a_running_move` |
| `check_duration` | It returns zero, or compares with `==` or `>=`. | 3 | Gap | `a_reservation_lasts_for_its_duration_of_at_most_60_seconds` |
| `DurableState::check_epoch` | Epoch 0 has no error of its own. | 1 | Gap | `a_commit_with_epoch_zero_is_invalid` |
| `Takeover::is_this_server` | The address comparison has `!=`, or is joined with `&&`. | 2 | Gap | `a_process_without_an_exclusive_id_replaces_only_one_with_the_same_address` |
| `LayerMap::check_invariants` | It is empty, or one condition suffices for `is_same_run`. | 2 | Gap | `the_invariant_check_accepts_overlapping_lsns_only_within_one_run` |
| `SecurityConfig::check_listen_address` | It returns `Ok`. | 1 | Gap | `default_configuration_accepts_only_a_loopback_listen_address` |
| `claim_directory` | The parents of created directories get no fsync. | 1 | Gap | `every_directory_to_create_is_counted` checks the count, but not the fsync calls. |
| `LayerMap::list_garbage` | An empty image is garbage instead of an empty delta. | 1 | Gap | `expired_empty_delta_is_garbage_but_the_newest_empty_image_is_not` |
| `decode_manifest` | The database id is not compared. | 1 | Gap | `the_manifest_of_another_database_is_an_error_until_it_is_restored` |
| `StoredManifest::check_version` | It returns `Ok`. | 1 | Gap | `an_older_manifest_with_the_same_layers_is_detected_by_its_version` |
| `check_deletion`, `check_listing`, `check_condition` | Each returns `Ok`. | 3 | Other crate | The object server's `gateways` tests |
| `check_response_source` | It returns `Ok`, or accepts redirects. | 2 | Other crate | `endpoint_that_cannot_list_or_delete_is_refused` in the object server |
| `Authenticator::verify_peer` | It returns `Ok`. | 1 | Other crate | Seven of the controller's `binding` tests |
| `Leader::authorize_lookup` | The guard is `true`, or a disjunction. | 2 | Rewritten | The guard now has one condition. `the_token_of_a_deleted_database_cannot_tell_which_names_exist` fails if it is `true`. |
| `ContinuityCheck::check_cluster_id` | The cache guard is `false`. | 1 | Harmless | Every request decodes the marker, with the same result. |
| `check_sequence`, `verify_request`, `check_queue_age`, `check_progress` | A time comparison includes equality. | 4 | Harmless | A limit moves by one nanosecond. |
| `LoadShedder::check_queue_age` | `queue.len() >= MAX_SHALLOW_READ_COUNT` | 1 | Harmless | A heuristic threshold moves by one read. |
| `SharedState::fence_if_corrupt` | The condition of an error log record is negated. | 1 | Harmless | The log is still fenced, and `fence` logs the same reason as a warning. |
| `Attachment::check_resend` | The `LsnExpired` match arm is deleted. | 1 | Harmless | The message loses its prefix. The error code is the same. |
| `check_manifest_is_current` | Listed layers and older orphans are read too. | 1 | Harmless | It adds reads. No such layer ends above a current manifest and its log. |
| `Block::decode` | The fast path for a compressed image is disabled. | 1 | Harmless | `Chunk::decode` returns the same chunk with one more copy. |
| `LayerMap::check_invariants` | `end_lsn >= oldest_lsn` | 1 | Harmless | The debug assertion also examines the layer that ends at `oldest_lsn`. |
| `SharedState::fence` | It is empty. | 1 | Timeout | `wait_until_fenced` never returns. |
| `LogRecovery::seal_log` | The header guard is `false`, or has `!=`. | 2 | Timeout | The seal of a damaged log is retried forever. |

## What this showed

- No survivor revealed a bug or dead code.
- The `fence_store_writes` mutant loses data: the owner acknowledges a commit that a salvage has already left out of the log.
  The first test for it passed under the mutant, because a probe that starts at a stored segment widens to the next 16 positions and seals
  the hole too. The test now has no stored segment below the hole.
- Overlapping checks hide each other's mutants. The storage tests of an older manifest also had later layers, which another check detects,
  so they passed without `check_version`.
