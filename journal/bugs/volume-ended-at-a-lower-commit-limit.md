# A lower `max_commit_size` ended a volume's command

- **Found by** the tester of volumes, a model.
- **Symptom:** after a restart or a move to a server with a limit below 4.5 MiB, the next large commit got `too_large`, and the command was killed.
- **Cause:** commits were sized by the limit at the start, and a refused one could not be divided.
- **Fix:** no commit exceeds 1 MiB, the lowest supported limit. Larger changes are a pipelined group of commits, each of whole transactions, so the volume needs no knowledge of the limit.
  A growth is a commit of its own, so `too_large` has one meaning for each commit. Below 1 MiB the volume waits, with a warning.
- **Rejected:** dividing a commit after its refusal. An earlier attempt can still land with the same LSN, and that path would hardly ever run. One commit of 512 KiB at a time would make the WAL wait behind bulk writes.
- **Cost:** bulk writes take one LSN per 512 KiB, and each 8 MiB of growth one more.
- **Tests:** `running_command_survives_a_lower_commit_limit`, `each_commit_of_a_large_group_fits_the_lowest_limit_and_is_consistent`.
