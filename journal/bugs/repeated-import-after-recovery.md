# Repeating an import after a recovery destroyed the application's history

Found by the tester of the operator's tools, a model.

**Symptom.** A recovery found only a record from during the import, hid the database again, and advised repeating the import. That expired all versions, and
appended the file's pages again if the application had shrunk the database.

**Cause.** The loader took every hidden database for a prefix of its source.

**Fix.** A recovery protects such a database, and a loader never does. For a protected one, the loader first checks whether the import had finished: the oldest
version has all pages, or the latest one is no prefix of the source. It then only publishes it. Publishing in the recovery whenever `oldest_lsn` is above 0 was
rejected, because a retention also raises it during an import. A marker in the manifest would not cover the imports of earlier releases.

If a retention has expired the imported version, and the latest version is exactly a prefix of the source, nothing tells the database from an unfinished import, and it is resumed.

**Cost.** In that case only, the loader may read the pages that are stored.

**Tests.** `imports::a_repeated_import_after_a_recovery_keeps_the_commits_and_history_of_the_application`, and `..._completes_an_unfinished_one` for the other outcome.
