# Damage to the last writes lowered the durable LSN silently

- **Found by** earlier tests as a known limit, and reproduced by the tester of known issues, a model.
- **Symptom:** a flipped byte in the last segment before a power loss, or the removal of a log's last segments, gave an earlier history without an error.
- **Cause:** nothing durable said that those writes had been acknowledged. The object server did not sync its inventory entry, and only a later segment proved
  an earlier one.
- **Fix:** the object server syncs the entry before the acknowledgement. The owner of a log in object storage stores a watermark object after its
  segments and before their acknowledgement. A sealer sees it in the listing that it needs anyway. Release 0.2.0 ignores that key, so it needs no format level.
- **First fix:** a watermark every 250 ms, for which no commit waited. That left the owner's last 250 ms unprotected.
- **Cost:** a second, shared `fdatasync` in each PUT of the object server. A commit without log servers takes two store round trips instead of one, and at a low rate two PUTs.
  The interval of segments rose from 1.25 to 2.5 ms, so that a busy log still sends at most about 800 PUTs a second, and its 32 segments in flight span both round trips.
  The p99 of small commits in `reference-resident` [rose](../cost-of-the-0.3.0-fixes.md#the-watermark-83a833b-to-0f23911) from 10.9 to 17.1 ms, above its target of 12 ms. Commits on log servers are unchanged.
  With four watermarks in flight, a commit waits for up to a third round trip. On a store of 100 ms, a tester measured a median of 203 ms at 10 commits/s, and of 220 to 225 ms at 100 commits/s, against 101 to 105 ms before.
  A sealed log that release 0.2.0 trims keeps its last watermarks.
- **Remains:** segments that are removed together with their watermarks.
- **Tests:** `entry_is_synced_before_its_write_returns`, `lost_last_segments_are_reported`, `lost_segment_of_the_last_moment_is_reported`,
  `owner_that_ends_before_a_segment_or_its_watermark_leaves_an_intact_log`.

## Rejected designs

| Design | Reason |
|---|---|
| A watermark concurrent with the segment | An ordinary crash can store the watermark alone, and every database of the log would be `data_corrupt`. |
| A second copy concurrent with the segment | It sends twice the bytes. Release 0.2.0 would not erase the copies, so it would protect no cluster before the finalization. |
| The position in heartbeats | They follow the acknowledgement. |
| The position in the owner's data directory | The sealer is another process, and must not wait for a failed machine. The directory may also be empty at any start. |

## Why no design detects the rest

Let history A acknowledge commit c, end the owner, and remove every object that was written since c was submitted. Let history B end the owner just before its first write for c.
The store is the same in both. A must give an error and B must not, so the sealer needs a node outside the store that received c *before* the acknowledgement. That is a log server.

## Changed tests

| Test | Change |
|---|---|
| `watermarks_delay_no_commit_and_are_trimmed` | It asserted the bug. `watermarks_precede_acknowledgements_and_are_trimmed` replaces it. |
| `lost_last_segments_are_reported` | Its commits now wait until the injected failure of the watermarks ends. |
| `commit_on_an_idle_log_takes_a_segment_a_watermark_and_no_timer`, `packs_are_paced_only_after_a_recent_small_commit`, `commits_fall_back_to_the_store_and_return_without_a_controller` | They count the round trips of a commit, and allow exactly one more. |
| `a_replay_that_fails_in_its_last_batch_leaves_no_layer` | It skips watermarks when it selects the segment to corrupt. |
| `a_branch_with_a_flush_and_its_first_status_take_under_ten_round_trips` | It has the same limits, but starts each creation between two renewals of the controller's lease. A creation that meets a renewal waits for that catalog write: 10 of 150 did, and took 189 to 219 ms. A first status likewise waits for an ownership check in flight: 3 of 320 exceeded the limit. So the test passes only because of its start times, as it did before. Two new tests cover every phase: an expected failure with these limits, and a test with one more round trip for each wait. The first wait cannot be avoided, because both writes are a CAS of one object. |

The shift in time also exposed [a bug of the failure detector](bursts-of-reads-cause-failover.md).
