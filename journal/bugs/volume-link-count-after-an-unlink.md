# A volume's file had a wrong link count after an `unlink`

- **Found by** the random test of volumes, and by a tester of volumes, a model.
- **Symptom:** after a `stat` beside the removal of one of two links, `link` of that file failed with `ENOENT`. After the guard's open of such a file, `fstat` could report one link too many.
- **Cause:** the kernel stores the count of each reply, and decrements it when the caller of `unlink` wakes up. A reply between the removal and that wakeup is decremented a second time.
  [The earlier remedy](volume-guard-ran-out-of-descriptors.md) added a link in replies to the guard, which caused the second symptom and missed other callers.
- **Fix:** before each reply about a file that has lost one of several links, the daemon sends `FUSE_NOTIFY_INVAL_INODE` without a page range. The kernel then passes the reply to its caller, but does not store it.
  Its count changes only through `link`, `unlink`, `rename` and `setattr`, which hold the inode's lock. That notification waits for nothing, unlike one for pages or names.
- **Rejected:** a cache timeout of 0, because `link` tests the stored count without a request. Delaying replies until the `unlink` has returned: no message reports that.
- **Cost:** each `stat` of such a file is a request, until the kernel evicts its inode.
- **Left:** the guard needs a stored reply to open a file that its owner can neither read nor write, so that reply still has one more link.
- **Tests:** `stat_beside_the_removal_of_a_link_fails_no_link`, `open_by_the_guard_changes_no_link_count_after_the_removal_of_a_link`.
