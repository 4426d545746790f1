# The restore of a branch failed on page servers of release 0.4.0

- **Found by** a tester of earlier fixes, a model.
- **Symptom:** the restore of a branch whose parent was already restored failed with `unknown variant add_branch_id`.
- **Cause:** a regression of [an earlier fix](purge-omitted-later-restored-branch.md), which had added that request. The upgrade tests ran only release 0.3.0, and no command of the operator.
- **Fix:** such a server gets `create_branch`, which adds the id too, and leaves an existing manifest unchanged. The upgrade tests run with both releases, and run the commands in three mixed clusters.
- **Rejected:** only `create_branch`, for every server. It flushes the parent, and would give a branch whose manifest is lost the parent's latest version.
- **Other requests:** `has_log_server`, `find_branch_damage`, `erase_former_logs` and `erase_log_entries` are new too, and their callers do without them. Release 0.4.0 ignores the new fields of other messages.
- **Test:** `the_commands_of_this_release_work_in_a_mixed_cluster`.
