# After a restore of the store, a log server could never be drained

- **Found by** the log tester, a model.
- **Symptom:** the log server stayed `draining`, in no ensemble and with one stored log.
- **Cause:** its journal had segments of a log that the restored store has never had, so no header could trim them.
- **Fix:** the heartbeat names the stored logs without a valid header, and the controller does not count those that its catalog does not need either.
- **Rejected:** dropping the segments of every log without a header, because they may be the only copy after a loss of that header.
- **Cost:** the optional heartbeat field `headerless_logs`.
- **Later:** the log servers [erase those segments](log-servers-keep-erased-data.md).
- **Tests:** `a_log_without_a_header_delays_a_log_server_drain_only_if_the_catalog_has_it`.
