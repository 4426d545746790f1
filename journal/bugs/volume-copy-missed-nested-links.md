# A copy of a volume missed the links below a nested data directory

- **Found by** the tester of [the earlier fix](volume-isolated-the-wrong-links.md), a model. The developer, a model, found the other rows in the code.
- **Symptom:** `rm` or `DROP TABLE` on a branch deleted a local file of the original.
- **Cause:** the search visited a list of known locations, to a fixed depth.

| Missed link | Why |
|---|---|
| Any link of a data directory within another | The search ended at the first `PG_VERSION`. So did the removal of `postmaster.pid`. |
| A relation file, `global/*`, `pg_logical/snapshots`, `pg_wal/archive_status` | They were not on the list. |
| `../link/..` | `..` was removed from the text, without regard to the link before it. |
| A database directory or a table file of MariaDB | Only PostgreSQL's data directories were recognized. |

- **Fix:** the search finds every data directory. From each, it visits all that the engine writes, to any depth and through links, each directory once. Paths are resolved as the kernel resolves them.
- **Rejected:** disabling every link that leaves the volume. That would break links to programs, certificates and configuration files, which a copy needs and only reads.
- **Cost:** the first start of a copy, and each start of a past version, lists the directories of all databases. Each start looks up three names in the subdirectories of a data directory, up to depth 3.
- **Left:** other programs' links. InnoDB's `.isl` files have [their own fix](volume-copy-used-local-innodb-tables.md).
- **Tests:** `links_of_a_copy_are_isolated_in_every_directory_that_an_engine_writes`, `lock_file_is_removed_from_a_data_directory_within_another`.
- **Follow-up, found by the tester of this fix, a model:** a link such as `certs` was disabled because its name has no extension. In PostgreSQL's data directory only the server's own names count now.
  A copy of a full volume could not start, because a new link needs an extent. The link is rewritten in place (`links_of_a_full_volume_are_isolated_without_space`). One without content in `postgresql.auto.conf` has [its own fix](volume-full-copy-did-not-start.md).
- **Later,** from the same tester: [a version from before two undeletes counted as a copy](volume-undeleted-twice-counted-as-a-copy.md).
