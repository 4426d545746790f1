# A pack with a corrupt index kept purged data

- **Symptom:** while one damaged database kept the log of a crashed server from being trimmed, a purge left its data in any object of that log whose index was corrupt, or whose size did not match it.
- **Cause:** the erasure found a database's runs only through the object's own index.
- **Rejected:** zeroing the ranges that checkpoints assign to ended streams. A checkpoint drops covered runs, so most purged data has no reference at all.
- **Rejected:** zeroing whatever no readable object refers to. While a checkpoint is missing, that is all data of the pack, and an operator can still restore the checkpoint.
- **Fix:** if the whole sealed log can be scanned, its table of runs is exact, so the object keeps the runs of that table whose streams have not ended, and nothing else. Otherwise a segment and its copy use each other's index.
- **Limit:** a pack with a corrupt index in a log that cannot be scanned has no evidence either way, and stays whole until `cluster recover`. So does an intact object of another log under this one's key.
- **Tests:** `a_purge_erases_a_pack_with_a_corrupt_index_in_the_log_of_a_crashed_server`, formerly an expected failure; `any_damaged_object_loses_the_runs_of_ended_streams_and_keeps_the_others`, with 200 seeds; `a_pack_with_a_corrupt_index_stays_whole_while_the_checkpoint_is_missing`.
