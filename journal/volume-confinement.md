# Confining the command of a volume's copy

## Problem

A copy inherits absolute paths, and could delete its original's files through them. Each fix had inferred one more kind of path: links, `.isl` files, records of InnoDB's redo log, and locations in PostgreSQL's WAL.
Three known issues remained, because an encrypted log cannot be read, a directory's age proves nothing, and a crashed volume has no guard to name its family.

## Options

| Option | Result |
|---|---|
| More inference | Each format needs a parser, and other programs stay unprotected. |
| A mount namespace with a read-only machine | Not built. It needs root or user namespaces, and sockets still need a list of writable directories. |
| **Landlock** | Chosen. It needs no privileges, and checks the resolved path. Ten kinds of change through a link are refused, also for root. |

The parsers of the redo log and of `.isl` files, the search of guards' descriptors, and the replacement of a dropped tablespace's location are deleted.
MariaDB 10.11 now starts on a branch whose redo log names a local table, and reports that table as corrupted. With the rewritten log it had needed `--innodb-force-recovery=1`.

## Decisions

- **`/tmp` is not writable.** A rule covers a whole subtree, so a lock file in `/tmp` would expose each table below it. The command gets its own `TMPDIR`. A PostgreSQL whose socket is in `/tmp` needs `--allow-write`.
- **Linux 6.2 is required.** Earlier versions of Landlock do not restrict `truncate`, with which PostgreSQL drops a table. The refusal precedes the mount and the fence.
- **A copy stays one.** The paths are no longer rewritten, so each start must be confined. The instance record cannot hold that flag, because 0.5.0 overwrites its page. It is in the [lineage record](volume-timelines.md).
  A copy that 0.5.0 has already started is not confined, and keeps the paths that this release disabled.
- **Links are still redirected or disabled,** and a replayed `CREATE TABLESPACE` still keeps its link. Landlock only refuses, so a branch with a tablespace on the volume would not start without them.
- **A mount still refuses the commands of its family.** That covers reads, which a list of writable paths cannot.
- **The family id is in the mount's type.** Its source was the first idea, but that of `fuseblk` is a device. An earlier fix had rejected the id because the mount precedes the fence. Reading the superblock needs no fence.

**Cost:** the replay of a dropped local tablespace cannot create its directory, so such a copy needs `--allow-write` if the location is unused. 0.5.0 let it write there. If the location is in use, the copy keeps a link to it.

## Root after a lazy unmount

| Option | Result |
|---|---|
| Landlock | It cannot exclude one directory without forbidding new files in all its ancestors, and it forbids mounts. |
| An immutable directory, or a read-only mount below | Both outlast a `SIGKILL`, and then break `rmdir` or a single `umount`. |
| A private mount namespace | It hides the command's mounts, and keeps all others alive. |
| **A namespace that keeps its propagation, with the volume bound over itself** | Chosen. An unmount propagates only to the lower mount, so the command's writes still reach the volume until it is killed. |

Only a command that runs as root gets the namespace. The supervisor checks the path in both. A user other than root must now own the mount point, because the removal of its write permission had failed silently otherwise.
A process of root outside the command still sees the uncovered directory, as after any unmount.
