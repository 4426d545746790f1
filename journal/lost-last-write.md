# Damage to the last writes lowered the durable LSN silently

- **Found by** earlier tests as a known limit, and reproduced by the tester of known issues, a model.
- **Symptom:** a flipped byte in the last segment before a power loss, or the removal of a log's last segments, gave an earlier history without an error.
- **Cause:** nothing durable said that those writes had been acknowledged. The object server did not sync its inventory entry, and only a later segment proved
  an earlier one.
- **Fix:** the object server syncs the entry before the acknowledgement. The owner of a log in object storage stores a watermark object after its
  segments, which a sealer sees in the listing that it needs anyway. Release 0.2.0 ignores that key, so it needs no format level.
- **Rejected:** acknowledging only after the watermark. It would double the commit latency, and the removal of both objects would still look like a crash.
- **Cost:** a second, shared `fdatasync` in each PUT of the object server. Up to four more PUTs a second for a log without log servers. A sealed log that
  release 0.2.0 trims keeps its last watermarks.
- **Remains:** segments of the owner's last 250 ms and one PUT, and segments that are removed together with their watermarks.
- **Tests:** `entry_is_synced_before_its_write_returns`, `lost_last_segments_are_reported`, `watermarks_delay_no_commit_and_are_trimmed`.
