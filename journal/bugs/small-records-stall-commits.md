# Small records stopped all commits of a server, and no flush started

Found by the stress tester, a model: six databases changed one byte in each of 13,000 pages, and all commits stalled for a minute.

**Cause.** Commits were charged the real size of their index, but freezes and flushes were triggered by an estimate of 32 bytes per record. The real size
reached 2.3 times that, so the memory for unflushed commits was full while the open layers seemed to be within their half of it.

**Fix.** An open layer has one size, the charged one. The slices of a recovery use it too.

**Cost.** Layers of such records are flushed earlier, so their files are smaller.

**Test.** `request_memory::records_whose_index_exceeds_its_estimate_are_flushed_before_commits_stall`.
