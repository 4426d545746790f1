# A copy of a full volume did not start without content in `postgresql.auto.conf`

- **Found by** the tester of [the isolation of copies](volume-copy-missed-nested-links.md), a model.
- **Symptom:** each `volume run` failed with `ENOSPC`, so the tenant could not delete files.
- **Cause:** the copy's settings need the file's first extent, and a branch inherits the size limit.
- **Fix:** if the preparation of the data directories lacks space, it asks the server for the allowance that deletions use, for one extent, and starts again. The command gets no further space.
- **Rejected:** appending to `postgresql.conf`, which can be in `/etc`. Keeping the page in memory would make the start durable without the settings.
- **Cost:** such a copy exceeds its limit by 64 KiB per file.
- **Test:** `copy_of_a_full_volume_starts_with_an_empty_settings_file`.
