# Wrapping SQLite's R-tree and FTS5 modules

## Problem

Release 0.5.0 listed five ways in which SQLite stayed on an old snapshot, missed rows, or failed falsely beside an R-tree. Each had an expected failure.
Three rounds of fixes had added a wrapped rollback hook with 1,024 slots, measured offsets in `struct sqlite3`, eight virtual tables that ran a `ROLLBACK` when they were disconnected, and a wrapped authorizer.
Each round [closed some cases and left others](bugs/sqlite-leak-without-a-vfs-call.md), because all of them acted after the fault, when SQLite calls no VFS.

There are only two causes, and both are in the modules:

1. A table keeps a blob handle after a write. `sqlite3RollbackAll` keeps the read transaction for that handle, and only then lets the table close it.
2. An R-tree with auxiliary columns overwrites the error of its statistics query, and stays connected without its statements.

A local file in WAL mode showed which modules have the first, after a violated constraint:

| SQLite | R-tree | FTS5 | FTS4 |
|---|---|---|---|
| 3.40.1 | stale | stale | current |
| 3.54.0 | stale | current | current |

The earlier reports named only the R-tree. FTS5 has since been fixed upstream, by closing its handle at the end of `xUpdate`.

## Options

| Option | Result |
|---|---|
| Fail the connection after an I/O error in a nested statement, until it is reopened. | Rejected by reading the five issues: four start with a violated constraint or an interrupt, and no I/O error. It would replace only the reload of the schema, about 70 lines. The interrupt would stay, since a driver skips `COMMIT` after a discarded error. And one timeout in an FTS query would end a pooled connection, which pools do not reopen. |
| Allocate the hooks' closures dynamically. | Removes the limit of 1,024 alone. It needs executable memory, and an application's own hook still replaces the wrapper. Not built. |
| End the transaction inside the hook, with a lowered `nVdbeRead`. | Writes a private counter, cannot prepare its statement after an interrupt, and still needs the hook. Not built. |
| Register wrappers under the modules' names on each connection. | That destroys FTS5's state of the connection, and misses tables that were connected before an `ATTACH`. Not built. |
| **Wrap the methods in the static `sqlite3_module`.** | Chosen. It removes both causes, and uses only public structures. |

## Design

At its first load, the extension creates a table of each module on an empty connection. `EXPLAIN` prints the table's address, which leads to the module.

- **`xUpdate` runs beside a cursor.** Both modules close their blob handle with a cursor. It is opened first, because FTS5 cannot open one after an interrupt. An R-tree's `xBegin` only suppresses that close, so it does nothing now.
- **`xConnect` and `xCreate` of an R-tree count its statements,** and fail if it has fewer than the table of the probe. That covers an I/O error, a refused token, an interrupt and a progress handler alike.
- **FTS5 is wrapped only if the probe finds a handle open.** Its module is a constant, so the page is made writable for that moment. Current versions need no such write.

If a module exists and cannot be wrapped, the extension does not load.

## Results

- All six expected failures of these issues pass. A backup, a blob and the statement after an interrupt no longer fail once, and a violated constraint no longer expires statements or empties SQLite's cache.
- `workarounds/` went from 2,227 to 1,887 lines, which includes 50 new ones for [Python's exceptions](bugs/python-discards-exception-of-failed-commit.md). The extension reads no private structure any more, and a transaction installs no hook.
- `test_virtual_tables.py` stops a write to each of five modules at every step of the virtual machine, by an interrupt and by a progress handler.
- Random statements ran on a local file in WAL mode, with SQLite 3.40, 3.51 and 3.54. They included triggers, external content, `fts5vocab`, renames and savepoints. Without the extension, 227 of 18,000 left a stale snapshot,
  and 121 of another 18,000 with random interrupts. With it none did, and the first series had identical rows and errors.
- A tester, a model, extended that series by contentless, trigram and view-based FTS5 tables, deferred foreign keys and reconnections, and ran it with 16 versions from 3.39.2 to 3.50.4. Each left 30 to 43 stale snapshots
  in 1,800 statements without the extension, and none with it.
- The test of injected failures passed seven seeds with each of its four builds of SQLite.

**Cost.** An R-tree opens its blob handle again for each row. These are microseconds of CPU time for each of 100,000 inserts in memory, in three alternating runs on a busy host:

| | Without the extension | With it |
|---|---|---|
| R-tree, 3.40 | 11.2, 11.4, 11.4 | 12.2, 10.3, 12.3 |
| R-tree, 3.54 | 3.6, 5.7, 5.8 | 5.2, 3.9, 6.0 |
| FTS5, 3.40 | 3.9, 4.0, 4.0 | 2.6, 2.7, 4.3 |

The noise exceeds the difference, which is about 1 µs at most in the slow runs. The wrappers also apply to connections without a pagestore database.

**What was given up.** The hook covered any module. A third-party module that keeps a blob handle between its calls now leaks the transaction, as it does on a local file. The expected failure is `test_another_module_with_a_blob_handle_releases_the_snapshot`, which release 0.5.0 passes: one statement reads the old snapshot, and a write gets `SQLITE_BUSY`.
No single rule was found. That statement calls no VFS, the extension cannot list a connection's modules, and nothing but its `xRollback` makes an unknown module close its handle. Only the rollback hook sees the moment, and it needs the deleted code.

**What stays.** The [interrupt after a nested I/O error](bugs/sqlite-discarded-errors-of-nested-statements.md) and the [reload of the schema](bugs/sqlite-virtual-table-keeps-failed-read.md) have no open wrong result.
A wrapper could reset FTS5's totals instead of that reload, but it would write FTS5's constant in every version, and cover no other module.
