# Eviction overlooked read limits, write locks and the size of new attachments

Found by the tester of eviction, a model, by reading the code. No release had these bugs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A database could exceed its average `max_reads_per_s` by pausing for 5 s after a large read. | The eviction dropped the token bucket. Only the ingest rate prevented that. | Either exceeded rate counts as pending requests. | `a_database_stays_attached_until_it_has_met_its_average_read_rate` |
| A shutdown did not wait for the write lock of an evicted database. | It took a missing attachment for a completed move. | It attaches a database whose reservation has not expired. | `a_shutdown_waits_for_the_reservation_of_an_evicted_database_until_its_commit` |
| For up to a second, a new attachment was charged 12 KiB whatever its size. | Only the periodic check charged layers and digests. | The attach charges them. | `an_attach_charges_the_layers_before_the_first_check` |
