# The recovery of a very large commit takes minutes

A server with 2 GiB served a 680 MB commit of 16-byte writes [after 152 s](independent-check.md). The [method](recovery-memory.md) is unchanged.

One later run did not repeat that time. A server with 2 GiB served a commit of 694 MB, with 30 million such writes to 100,000 pages, after 23 s and 22 s of CPU time. Its peak was 1,859 MiB, and 300 sampled pages were right.
That was a release build without LTO, with the object server on tmpfs, on 32 CPUs with a load average above 100. The first run's page count and CPU time were not recorded, so the cause of the difference is unknown.

Such a commit reaches a log only from release 0.1.0 or from a server with more memory.

**No promise is broken.** P4 limits a shutdown, and not an attach. P5 says "No legal input exhausts a server's memory or stops it": the recovery stays within
the memory (`a_small_server_recovers_the_commit_of_a_large_one_within_its_memory`), and holds a bounded part of `replay_bytes`. P2 says "If L is not yet ingested, the read waits or is refused":
a request waits for the attach for its own `timeout_ms`, or 1 s, and then gets a retryable error.

A server cannot answer earlier: any page may have a record in that commit, and only a pass over the whole commit tells.
