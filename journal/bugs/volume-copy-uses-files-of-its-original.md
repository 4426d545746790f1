# A branch of a volume used the files of its original

- **Found by** the tester of public reports, a model.
- **Symptom:** `DROP TABLE` on a branch emptied the parent's table, a past version overwrote the live WAL, and with a local `temp_tablespaces` the parent read the branch's rows.
- **Cause:** `pg_wal` and the entries of `pg_tblspc` are absolute links. A copy on the same machine inherits them, and they lead to the parent's mount or local directory.
- **Fix, for any absolute path:** a mount refuses opens and changes by the command of another instance with the same origin. The guard's process name carries that origin.
- **Fix, for PostgreSQL's links:** the first start of a copy redirects those into the original's mount to its own directories, and disables those to local directories.
- **Rejected:** a mount namespace needs root, and does not help with a local directory. A refused start would leave no way to repair the link of a past version, whose changes are discarded.
  An error from `readlink` would break links to programs and certificates, and PostgreSQL's recovery.
- **Follow-up, found by the tester of this fix:** the copy's crash recovery replayed `CREATE TABLESPACE`, which restored the original's link. A link that a process of PostgreSQL removes and creates again
  keeps its target. Test: `replay_of_a_tablespace_creation_restores_no_link_of_the_original`. The replay still fails on a path in the original's mount, and a crash between its two calls forgets the target.
- **Cost:** a command cannot copy files from another mount of the same volume. A copy needs a new link for a local tablespace.
- **Left:** a branch that 0.4.0 has already run keeps its links to local directories. Other programs' links to local directories stay, as do paths in configuration files.
- **Tests:** `volumes/copies.rs`.
