# Commits in the arena occupied several times their charge

Found by the tester of the data path, a model, before any release had the arena. The figures are single runs of development builds on a busy machine.

## Small commits kept whole slabs

- **Symptom:** six busy and 100 idle databases committed records whose size fell in 24 steps from 14 KiB to 256 bytes, on a server with 512 MiB.
  Then 18 MiB of unflushed commits held 262 MiB of slabs, and the cache had 52 MiB. Before the arena it had 261 MiB.
- **Cause:** a buffer cannot be moved. After the busy databases' flush, one commit of an idle database kept a slab of 256 KiB in its size class for up to two minutes.
- **Fix:** batches below 16 KiB are on the heap, whose slabs are much smaller. The cache keeps 261 MiB.
- **Rejected:** one extent per database to which its commits are appended. Thousands of idle databases would each hold a partial one. Not built.
- **Remains:** a batch of 16 KiB can keep 16 times its size.
- **Test:** `unflushed_commits_of_idle_databases_keep_a_bounded_multiple_of_their_size_in_slabs`.

## Large commits were resident twice

- **Symptom:** commits of 740 MiB on a server with 2,048 MiB left the cache 65 to 270 MiB. One run reached a resident size of 2,026 MiB, which leaves the kernel 22 MiB of the limit.
- **Cause:** the parts arrived on the heap and were copied to the arena. The heap keeps its freed pages, and a buffer exceeds the arena's limit without waiting for a purge.
  With pages of 64 KiB only three records fit in a slab, so 738 MiB took 992 MiB.
- **Fix:** a commit above 8 MiB stays in its receive buffers. The cache keeps 730 to 800 MiB, and the peak was 1,986 MiB, which is the threshold at which the heap waits.
- **Test:** `large_commit_is_not_copied`.

The CPU cost of either fix was not measured.
