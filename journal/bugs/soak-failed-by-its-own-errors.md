# The soak failed by its own errors

- **Found by** [the checks of release 0.4.0](../release-checks-0.4.0.md), and diagnosed by the tester of retention, a model.
- **Symptom:** `reclaim_delay_s` was 1,790 in a run of 1,800 s, and the catalog grew by 21%.

| Cause | Fix | Why it is as strict |
|---|---|---|
| The SQLite rounds deleted their databases recoverably, and the runner took those for purged. | The rounds purge them. The runner counts a database in its grace period as live. | The 60 s apply to the same databases as before. |
| The catalog's backup counted as the catalog. | The copies of the current chunks and of the latest 17 heads are a kind of their own. | Each further copy counts as the catalog, whose bounds stay 3 and 10. |
| So did the markers of processes, and any other key. | They are the kind `other`. | Its count and size are judged by the growth rule. It has each stored heartbeat whose log has ended. |
| The catalog keeps the latest 16,384 removals and naming requests, which at the soak's rate takes hours to level off. | The runner decodes the head and the chunks, and subtracts those records. | All other bytes are judged as before. Unit tests of the catalog check the bounds. |

- **Rejected:** filling those lists before the run. A leak of 15% would then be about ten times as many bytes.
- **Tests:** `catalog_has_each_obsolete_copy_but_no_call_record_or_object_of_a_process`, `only_call_records_count_toward_the_share`, and [the soak itself](../soak.md).
