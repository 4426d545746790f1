# A copy used the local InnoDB tables of its original

- **Found by** the developer of [the isolation of links](volume-copy-missed-nested-links.md), a model. The guide only warned of it.
- **Symptom:** with MariaDB 10.11 and a table whose `DATA DIRECTORY` is local, `DROP TABLE` on a branch deleted the original's file.
- **Cause:** the table's absolute path is in an `.isl` file, and in the redo log.
- **Failed:** disabling only the `.isl` file. If the table has changed since the last checkpoint, as in most branches of a running server, crash recovery opens the path in the redo log. The copy still deleted the file.
- **Fix:** a copy's first start replaces the first `/` of a local path by `#`, in both. It follows the log from the last checkpoint, changes only records of files, and repairs their checksums.
- **Rejected:** a search for the path's bytes could change a row that has them. A suffix does not fit into the record. A mount namespace needs root, at every start.
- **Cost:** the copy lacks that table, and its recovery then needs `--innodb-force-recovery=1`. A path into the original's mount is not redirected, and gets `EACCES` as before.
- **Also failed:** the encrypted log of MariaDB 10.11.19, whose paths are encrypted too. With that format, or the one before 10.8, the start is refused if the table's file exists on the machine.
- **Follow-up, found by the tester of this fix, a model:** a table on the volume was disabled if the original was not mounted and the copy ran at another path. A forced recovery then dropped its last commits.
  A path now stays if the machine lacks it and the volume has a suffix of it. Keeping every absent path would expose the original once the copy moves to its machine.
  The file is absent during a rename, so its directory counts too, unless that is the one with the `.isl` file, as `data/shop` is for `/srv/data/shop` (`innodb_table_on_the_volume_keeps_its_path_in_a_copy_from_within_its_rename`).
- **Follow-up, from the same tester:** `CREATE TABLE` logs the path before it writes the `.isl` file, and the rollback in a copy from between them deleted the original's file. Each copy's first start now reads the log since
  the checkpoint, and disables any path whose directory is local (`path_of_a_local_innodb_table_is_disabled_in_the_redo_log_before_its_link_exists`). That stays open for a log of an unknown format (`unknown_redo_log_of_a_copy_has_no_path_of_a_local_table_before_its_link_exists`).
- **Tests:** `paths_of_local_innodb_tables_are_disabled_in_their_links_and_in_the_redo_log` encodes its own logs, because CI has no MariaDB. `copy_with_an_unknown_redo_log_starts_only_without_the_local_tables_of_its_original` has the refusal.
  MariaDB 10.11.19 was run with an unchanged, a changed, a new and a renamed table, and after a pass of the log's ring. The original's file stayed unchanged. No real log with a nonce and plain paths was tried.
- **Replaced:** [Landlock](../volume-confinement.md) has closed the open case. The rewriting and its tests are deleted (`copy_of_mariadb_neither_reads_nor_drops_a_local_table_of_its_original`).
