# Log servers kept commits after a drain and after a restore of the store

- **Found by** the testers of durability and of retention, both models.
- **Symptom:** a `drained` log server that was stopped at once had page content on its disk. After a return to an older store, log servers kept the logs that it lacked forever.
- **Cause:** the drain waited for the trim, which precedes the erasure by 30 s. Only a header could trim a log.
- **Fix:** a draining log server erases without a delay, and is `drained` only afterwards, unless its disk has failed. The controller names the logs without a header that its catalog lacks too,
  and the log server treats them as sealed. A log that the catalog lists keeps its segments, because they may be the only copy.
- **Cost:** a drain takes as long as the erasure. The optional fields `has_unerased_segments` and `abandoned_logs`.
- **Tests:** `a_drained_log_server_has_erased_its_journal`, `a_log_server_erases_a_log_without_a_header_only_if_the_catalog_lacks_it`.
