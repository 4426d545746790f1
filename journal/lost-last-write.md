# Damage to the last writes lowered the durable LSN silently

- **Found by** earlier tests as a known limit, and reproduced by the tester of known issues, a model.
- **Symptom:** a flipped byte in the last segment before a power loss, or the removal of a log's last segments, gave an earlier history without an error.
- **Cause:** nothing durable said that those writes had been acknowledged. The object server did not sync its inventory entry, and only a later segment proved
  an earlier one.
- **Fix:** the object server syncs the entry before the acknowledgement. The owner of a log in object storage stores a watermark object after its
  segments, which a sealer sees in the listing that it needs anyway. Release 0.2.0 ignores that key, so it needs no format level.
- **Cost:** a second, shared `fdatasync` in each PUT of the object server. Up to four more PUTs a second for a log without log servers. A sealed log that
  release 0.2.0 trims keeps its last watermarks.
- **Remains:** segments of the owner's last 250 ms and one PUT, and segments that are removed together with their watermarks.
- **Tests:** `entry_is_synced_before_its_write_returns`, `lost_last_segments_are_reported`, `watermarks_delay_no_commit_and_are_trimmed`.
  `lost_segment_of_the_last_moment_is_reported` is an expected failure.

## Why the last moment stays open

Take the objects that are stored for one commit before its acknowledgement, and remove them. The store is then as if the owner had ended just before that commit,
and a sealer must accept that state. So no design detects the removal of everything that the last commits wrote. A design can only require a second object per
segment before the acknowledgement, which protects against the removal of one of the two. The costs below are calculated, not measured.

| Second object | Result | Cost |
|---|---|---|
| A watermark beside the segment | Wrong. An ordinary crash can store the watermark alone, and every database of the log would be `data_corrupt`. | |
| A watermark after the segment | The loss is reported. | Two PUTs in turn for each commit. On the 5 ms store of `reference-resident`, the p99 of small commits would rise from 11.2 ms to at least 16 ms, above its target of 12 ms. On a store like Amazon S3, the median would rise from 76 ms to over 100 ms. |
| A second copy beside the segment | The loss is repaired. | Each commit waits for the slower of two PUTs, and twice the segment bytes are sent. It needs a new format level. |

Both working designs double the segment PUTs, from about 800 to 1,600 a second on a busy server. That exceeds the 1,000 writes a second that the
[requirements on the store](../docs/object-storage.md#requirements-on-the-store) state, and doubles the largest part of the store's bill. Every commit would pay that,
against a removal that must hit the last segments but not their second objects, between the owner's end and the seal. Log servers, the default, have no such window.

### Evidence outside the store

Let history A acknowledge commit c, end the owner, and remove every object that was written since c was submitted. Let history B end the owner just before its first write for c.
The store is the same in both. A must give an error and B must not, so the sealer needs a witness outside the store that heard of c *before* the acknowledgement. Otherwise A can end the
owner between the two.

| Witness | Why it does not close the window |
|---|---|
| Heartbeats to the controller | They follow the acknowledgement. They would shorten the window from 250 ms to 100 ms. |
| The owner's data directory | The sealer is another process, and must not wait for a failed machine. The directory may also be empty at any start. |
| Another node, before each acknowledgement | That is a log server, which also keeps the commit instead of only reporting its loss. |

No promise covers A: [the guarantees](../docs/guarantees.md) "assume that the object store keeps what it has acknowledged". The expected failure removes only the segment. A watermark before each acknowledgement
would report that case, at the cost in the table above, and is not built.

### An attempt at the watermark before the acknowledgement

With object storage counting as a destination only up to its highest stored watermark, the expected failure passes, and so do the log, simulation and process suites.
Two controller tests fail in every run, so it is not merged. In `a_branch_with_a_flush_and_its_first_status_take_under_ten_round_trips`, one creation takes exactly its limit of 210 ms.
In `a_server_that_slows_down_under_a_higher_load_keeps_its_databases`, the server is failed over. Neither cause is known. The second test only reads during its fault, so a shift
against the detector's timers is suspected.
