# The cleanup purged an active import

- **Found by** the controller tester, a model.
- **Symptom:** an import was purged 1 s after an acknowledged commit.
- **Cause:** progress was measured by the manifest, which lacks the commits in the log.
- **Fix:** before the deletion the owner opens an epoch on the condition that the log ends at the flushed LSN. That checks for a later commit and fences the
  writer in one step; only asking for the durable LSN would leave a window. A create that resumes the import rewrites its record, which restarts the two scans
  and cancels a deletion that is not recorded yet.
- **Follow-up:** a 0.1.0 server lacks that request, so its imports were never removed. It is asked to flush instead, which leaves a window of one catalog write. No test covers that.
- **Cost:** an abandoned import is attached once, and is kept while no server can attach it.
- **Test:** `an_import_that_continues_just_before_the_second_scan_is_kept`.
