# A recovery discarded intact commits of a database without a manifest

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** with a segment of another database lost too, all logged commits were gone. Without a manifest copy, a last streamed commit was dropped.
- **Cause:** the log was salvaged first, and without a manifest only a history from LSN 0 was kept. Provisional layers were ignored even without a copy that
  proves them unlisted.
- **Fix:** a damaged log is indexed first, the manifest is rebuilt with the commits that continue its layers, and the salvage comes last. A database that still
  has no usable manifest keeps all intact commits, and the log is salvaged again later. A provably complete flush that a damaged log no longer has is added to
  the manifest. A provisional layer without a copy refuses the rebuild.
- **Cost:** the objects of a damaged log are copied to `replaced/`.
- **Test:** `a_damaged_log_keeps_the_commits_of_a_database_whose_manifest_is_lost` and `a_streamed_commit_without_a_copy_is_not_dropped`.
