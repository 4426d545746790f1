# A power loss on ext4 without a journal damaged the object server

- **Found by** the tester of external contracts, a model.
- **Symptom:** after `e2fsck`, the object server refused to start because of dozens of damaged headers. Once those files were removed, it truncated acknowledged objects above 2 MiB whose files were intact.
- **Cause:** a spare file was truncated to nothing, and a newer object got its blocks. The truncation was not durable, so `e2fsck` gave the spare file a copy of them. Of two files with one header, the start kept the later, and checked no large one.
- **Fix:** a file keeps its first block, with the erased header, for as long as it durably has a name. It stays open until its removal is durable, and a new file gets its name only once its inode is. Of files with one header, the start keeps the one that matches the digest.
- **Rejected:** a sync after each truncation. Another upload can get the blocks and be acknowledged between the two calls.
- **Cost:** one `fsync` for each new spare file, off the request path unless the reserve is empty. They run 64 at a time: one after another, the 256 of a start took 62 ms on a busy disk, and probably caused start-up timeouts on a saturated one.
- **Later:** this fix caused [two regressions](spare-files-exhaust-descriptors.md).
- **Test:** `small_objects_in_the_blocks_of_deleted_ones_survive` and `large_objects_in_the_blocks_of_deleted_ones_survive` on a loop device, and `partial_copy_of_a_file_does_not_replace_it`. No test shows the reuse of a former inode by a new file.
