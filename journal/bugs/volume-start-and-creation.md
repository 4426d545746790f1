# Four faults in the start and the creation of a volume

- **Found by** the tester of volumes, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rewind failed under an automatic restart. | Each start fenced it, regardless of its reservation. | A start waits while the next commit is reserved and the LSN stands still. That adds two requests. | `start_waits_for_the_reservation_of_a_rewind` |
| A prefix token could not create a volume. | It cannot read the default retention, so the client requested one day, which it may not set. | The cluster's default applies. Without one, the volume keeps all history, as the token's databases do. | `prefix_token_creates_a_volume_with_the_default_retention` |
| `postmaster.pid` survived. | The search stopped after 64 directories, and read one leaf of each. | It reads all directories up to depth 3, 64 at a time, so the start takes longer with their number. | `lock_file_of_postgresql_is_removed_beside_many_directories` |
| A clean volume waited 11 s. | The record at the previous LSN had expired. | The last record suffices if it has the fenced epoch. | `start_waits_for_no_lease_unless_an_instance_may_be_running` |
