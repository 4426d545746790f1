# Without a header, a recovery ignored the log servers

- **Found by** the tester of the known issues, a model.
- **Symptom:** commits that all three log servers had were discarded.
- **Cause:** only the header names the ensemble.
- **Fix:** every log server that has a record is fenced and read. The replacement header names a checkpoint that does not exist and cannot be sealed by others,
  because an interrupted recovery would otherwise leave a log that seals as empty, after which the log servers erase it.
- **Cost:** the recovery fails while two log servers do not answer. A dry run cannot ask them.
- **Test:** `salvage_without_a_header_keeps_the_commits_that_only_log_servers_have`.
