# The isolation of a volume's copies missed some links, and changed others

- **Found by** two testers of [that isolation](volume-copy-uses-files-of-its-original.md), both models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `DROP TABLE` on a branch emptied the parent's local tablespace. | The search ended at depth 3, took a path on the volume for safe without following its links, and omitted `base`. | A copy's first start searches all directories, and decides by the end of the chain of links. | `links_of_a_copy_are_isolated_at_any_depth_and_behind_other_links` |
| A restored base backup ignored its `tablespace_map`, and overwrote its source. | PostgreSQL applies that file with the same two calls as it replays `CREATE TABLESPACE`, which keep the former target. | They keep it only without that file, which PostgreSQL renames before the replay. A copy's first start isolates the paths in the file instead. | `tablespace_map_relocates_a_tablespace_but_not_to_a_directory_of_the_original` |
| A copy's crash recovery failed at a `CREATE TABLESPACE` in the original's mount. | The replay calls `chmod` on the logged path, which got `EACCES`. | A `chmod` to the same mode succeeds, and changes nothing. | `copy_replays_the_creation_of_a_tablespace_in_the_mount_of_its_original` |
| An undelete disabled the original's links. | It assigns a new id, by which a copy is recognized. | The status has `former_id`. | `undeleted_volume_is_a_copy_only_if_it_was_one_before` |

- **Cost:** the first start of a copy, and each start of a past version, reads every directory outside the data directories.
- **Left:** the replay needs the logged directory, as on any standby; a path that does not exist reaches no file system. Two undeletes have [their own fix](volume-undeleted-twice-counted-as-a-copy.md).
- **What that missed,** found by the tester of this fix, a model: the search entered no target of a link, so a link below a linked `pg_tblspc` or `base`, or inside a tablespace, stayed. It follows those within the volume
  (`links_of_a_copy_are_isolated_below_linked_directories_and_in_tablespaces`).
- **Later:** it entered no data directory inside another. [That has its own fix](volume-copy-missed-nested-links.md).
