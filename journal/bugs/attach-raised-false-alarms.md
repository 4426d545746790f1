# Attaches fenced a healthy server, and reported intact layers

- **Found by** the tester of races, a model.

| Symptom | Cause | Fix |
|---|---|---|
| A move's delayed attach fenced the source. | It took every inherited log for one whose seal had begun. After a failed release, an owner inherits its own open log. | An open log is sealed only if it is not the owner's. A deletion already asks the catalog or the header. |
| After a failover, an intact layer counted as damaged. Without a claim, the attach failed instead. | The replay of a large commit read base pages from a run whose upload had not finished. | It waits for those uploads first. No other step of a replay reads an object. |
| A replaced owner logged that a layer did not exist. | Its sweep listed the objects after its successor had compacted them. | It reads the manifest before it logs the error. |

- **Cost:** the merge of a large commit in a replay does not overlap the earlier uploads.
- **Tests:** `crates/storage/tests/engine/false_alarms.rs`.
