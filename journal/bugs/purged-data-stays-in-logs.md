# Purged data stayed in commit logs

- **Found by** the testers of durability and of retention, both models.
- **Symptom:** content of a purged database stayed in a segment of a trimmed log, in the log of a move's source, and in the log of a crashed server while another of its databases had no running server.
- **Cause:** the trim kept the object at the log's end as its seal, but a log on an ensemble has none. The source judged its ended generation by the next owner's stream.
  The controller erased a sealed log only after its wait for the servers.
- **Fix:** a stream is needed only while a manifest lists its generation and its log. The trim keeps a seal only without an ensemble. The erasure runs every 45 s during that wait,
  if a database of the log has been covered or deleted since the last one.
- **Cost:** one read of each such manifest per 45 s while a log waits for a server.
- **Tests:** `trim_keeps_no_stored_segment_of_a_log_on_an_ensemble`, `manifest_of_the_next_owner_covers_a_released_generation`, `a_purge_erases_the_log_of_a_crashed_server_while_no_server_runs`.
