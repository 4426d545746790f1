# A copy's crash recovery removed a directory of the original's tablespace

- **Found by** the tester of connectors, a model. A failed start of the copy is open.
- **Symptom:** after `CREATE TABLESPACE`, `DROP TABLESPACE`, a branch and a new tablespace in the same local directory, the branch's start removed the original's empty `PG_15_*`. The original could then create no table there.
- **Cause:** the copy has no link for the dropped tablespace, so the replay creates one with the logged path, and its replay of the drop follows that link.
- **Fix:** if PostgreSQL's startup process creates such a link, and the location's `PG_*` directories are older than the instance, the link leads to a new directory on the volume. In crash recovery, such a tablespace was dropped, so the rule holds at every start.
- **Rejected:** redirecting every such link. If the location is unused, the replay first creates `PG_15_*` there, without a request to the volume, and only the replayed drop removes it. If it stayed, the original's next
  `CREATE TABLESPACE` there would fail. The daemon could remove it, but would then change a path of the unprivileged command as root. A mount namespace could hide the path, but that is known only during the replay.
- **Cost:** an empty directory stays in the data directory.
- **Follow-up, found by the tester of this fix, a model:** a standby that was killed before its new link was durable kept that live tablespace on the volume. With a signal file, the rule now holds only at a copy's first start
  (`standby_replays_a_tablespace_into_a_used_location_unless_it_is_a_copy`).
- **Open:** a directory that the original creates after the copy's instance has started looks like the replay's own. Telling them apart needs the result of the replay's `mkdir`, and thus a stop of the tracee in each `mkdir`, which `--no-trace` lacks.
- **Open,** found by the developer, a model: in the original's mount, the replay's `mkdir` gets `EACCES`, or its drop does if the location is in use again, and the copy does not start. The original's daemon could only
  pretend that `mkdir` with an inode that its own command would see too (`copy_replays_a_dropped_tablespace_in_the_mount_of_its_original`).
- **Tests:** `copy_that_replays_a_dropped_tablespace_does_not_change_its_location`, and the expected failure `replay_of_a_dropped_tablespace_spares_one_that_is_created_after_the_start_of_the_copy`.
- **Replaced:** [Landlock](../volume-confinement.md) keeps the replay from changing the location, which closes the first open case. The redirection is deleted, so the second one now includes an unused local directory.
