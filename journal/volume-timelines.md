# A new timeline after the rewind of a volume

## Problem

PostgreSQL started on a rewound volume as after a crash. It stayed on its timeline, and archived other WAL under the names of the discarded segments ([the report](bugs/volume-rewind-reuses-wal-segment-names.md)).
Only an archive recovery starts a timeline. It takes the first number whose history file `restore_command` does not find, and the volume knows no command that reads the archive.

## Where the number comes from

| Option | Result |
|---|---|
| `recovery.signal` and `restore_command = false` | A review tried it on PostgreSQL 15: timeline 2, and no overwritten segment. A second rewind to the same version gets timeline 2 again. |
| The writer epoch, or the time | Not built. The numbers would have gaps. `recovery_target_timeline = latest` stops at the first gap, so a default restore would silently return the discarded history. |
| Read `pg_wal` of the version before the rewind | Not built. That version can have expired, the token can exclude history, and the version can lack the data directory. A rewind within one instance also leaves no trace by which a start could find it. |
| Count the rewinds, or reserve a number at each start | Not built. Two rewinds without a start of PostgreSQL leave a gap, and PostgreSQL's own promotions are not counted. |
| **A page that a rewind keeps, raised when a history file is created** | Chosen. It has exactly the used numbers, needs no history, and costs a rewind of a volume four page reads. Another database with pages of 8 KiB pays one. |

The page was unused, so the format version stays, and 0.5.0 still runs the volume. A rewind by a client of 0.5.0 restores that page like any other, and requests no timeline.
All data directories of a volume share the number. One that is not started between two rewinds, or is initialized again, can therefore have a gap.

## How PostgreSQL gets it

The settings are in `recovery.signal` itself, and `postgresql.auto.conf` includes that file if it exists. PostgreSQL removes it, so no later standby or restore inherits them.
`restore_command` creates an empty file for each used number. Placeholders in `pg_wal` would have stayed there for good.

| Hazard | How it was found | Rule |
|---|---|---|
| PostgreSQL removes the signal file before `pg_control` has the timeline. A crash in between continues the old one. | From the order of its steps. Starts at each LSN of the first start show that window: they get timeline 3 instead of 2. | The include line names the old timeline, and the request is repeated while `pg_control` has that one. |
| A second rewind into one segment archives another `.partial` file with the same name. | Reasoning | That segment is marked as archived. The new timeline's first segment has its content. |
| A rewind into an earlier switch leaves that switch's first segment, without a status. A checkpoint archived it over the complete one. | The random test, with its first seed | All segments of other timelines from the switch on are marked. |
| The first version marked in `recovery_end_command`, which runs after `pg_control` has changed. A crash in between would archive incomplete segments. | The analysis of that failure | `restore_command` marks them. Its last call is between the creation of the first segment and that of the history file. |
| The checkpoint that starts a timeline looks like a shutdown for one or two LSNs. After a rewind to those and a crash, PostgreSQL never started again: `requested timeline 3 does not contain minimum recovery point`. | The random test, in its next run | The start sets the state in `pg_control` to "in production", as PostgreSQL does next. |
| The checkpoint at the end of an archive recovery removes segments that wait for the archiver. | Reasoning, and then a test | `wal_keep_size` keeps them, and `recovery_end_command` reloads the settings. |
| The user's `restore_command` would replay the discarded WAL, and an old recovery target would end the replay early. | Reasoning | The file overrides them. |

Marking every segment without a status before the start would be simpler. But a segment is synced before its `.ready` file exists, and each sync is a version, so a complete segment could be skipped.

## Overridden settings, and restarts within one instance

The first version had two wrong results. A `restore_command` among the options replayed the discarded WAL. And if the checkpoint at the end of the recovery failed, a restart
inside the same `volume run` continued timeline 1 and archived other content under a used name. That window is the whole checkpoint, and the postmaster restarts by itself after a crash of its checkpointer.

| Option | Result |
|---|---|
| `recovery_target = immediate` | The recovery fails if no record follows. |
| Refuse to create `RECOVERYXLOG` | Not built. The user's command would still choose the timeline and mark no segment, and an option `wal_keep_size` would still drop unarchived segments. |
| Check where the recovery has ended | Not built. The data files have the discarded changes by then. |
| Read the caller's `/proc/PID/cmdline` | Not built. It takes the caller's memory lock in the FUSE thread, and a shell's script would match too. |
| **Decide at each lookup of `recovery.signal`** | Chosen. No archive recovery starts without that lookup, and `postmaster.opts` is current by then. |

The lookup creates the file while `pg_control` has the former timeline, and removes it afterwards. It fails the volume if the options or the later settings contain any name that the file sets.
An error of the lookup alone would not do: PostgreSQL takes it for a missing file. The rule also refuses `hot_standby=on`, for that one start.

A postmaster that restarts keeps the `restore_command` of its first attempt. That command knew the new number, so it would have marked the first segment of the next one as archived. It now takes the last timeline in `pg_wal`.

## Costs and limits

- An archive recovery empties unlogged tables, even after a clean shutdown. The selected version still has them. The switch cannot depend on `archive_mode`, which can be in a file outside the volume or in an option.
- The reload logs that `hot_standby` and the recovery targets need a restart. None affects a primary.
- `pg_ctl start` takes a recovery with `hot_standby = off` for a started standby, and returns at once (`pg_ctl_waits_for_the_end_of_the_timeline_switch`, an expected failure). With `on`, it would return while the server is read-only.
- Single-user mode writes no `postmaster.opts`, so its options are not checked. Neither is a further `include` after the volume's line.
- After a rewind to before a standby's promotion, the next promotion takes the same number unless its `restore_command` finds that history file (`promotion_after_a_rewind_to_a_standby_starts_an_unused_timeline`, an expected failure).
- Only PostgreSQL 15 was run.
