# A backup failed for a database that replaced its layers faster than they were copied

Found by a review of the documented limits, by a model.

**Symptom.** `unavailable: compaction replaces the layers faster than they can be copied`, after 32 attempts.

**Cause.** Each attempt took the newest manifest whole, and so again included the newest layers, which are merged soonest.

**Fix.** From the fourth attempt on, the copy holds one version. It cuts each later manifest at the first LSN from that version on that no layer spans. The layers below are merged in size tiers,
so each replacement lasts longer than the previous one. A cut inside a layer was rejected, because only branches have truncated layers. A temporary branch would pin the files, but would outlast an interrupted backup.

**Cost.** For such a database only: a hold, which refuses `expire_versions` until the copy ends, or for 2 minutes after an interruption. A full compaction before every attempt still fails the backup, with an error.

**Test.** `backups::restore::a_database_that_replaces_layers_faster_than_they_are_copied_is_backed_up`.
