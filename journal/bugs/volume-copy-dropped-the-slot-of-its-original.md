# `DROP SUBSCRIPTION` on a copy dropped the original's slot

- **Found by** the tester of [the copy's settings](volume-copy-used-the-archive-of-its-original.md), a model. The guide only warned of it.
- **Symptom:** the publisher lost the slot, and with it the changes that the original had not received.
- **Cause:** the statement connects to the publisher from its own backend, so `max_logical_replication_workers = 0` does not stop it.
- **Fix:** every such connection first loads `libpqwalreceiver`. PostgreSQL searches all of `dynamic_library_path` for that name before it appends `.so`. A copy gets an empty file with that name, and a path that ends
  with `/proc/self/cwd`, which is the data directory under any mount point. The statement fails and changes nothing. That also stops `REFRESH PUBLICATION`, and workers that an option of the command turns on.
- **Rejected:** an empty path would break `shared_preload_libraries`. A variable of libpq in the environment would break `psql` in the command. A change of `pg_subscription` would be undone by the replay.
- **Cost:** the line replaces the original's own `dynamic_library_path`, which can be in any included file. So only a copy whose `pg_subscription` has a page gets it.
- **Follow-up, found by the tester of this fix, a model:** such a copy does not start if it preloads a library from its own path, so the warning names the setting. That is open (`copy_of_a_subscriber_keeps_the_library_path_of_its_original`). A subscription with unsynchronized tables connects even
  without a slot, to drop theirs, so the guide has two more statements for it.
- **Test:** `copy_uses_neither_the_wal_archive_nor_the_replication_slot_of_its_original`.
