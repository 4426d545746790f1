# The recovery of a very large commit takes minutes

A server with 2 GiB served a 680 MB commit of 16-byte writes [after 152 s](independent-check.md). That was not measured again, and the [method](recovery-memory.md) is unchanged.
Such a commit reaches a log only from release 0.1.0 or from a server with more memory.

**No promise is broken.** P4 limits a shutdown, and not an attach. P5 says "No legal input exhausts a server's memory or stops it": the recovery stays within
the memory (`a_small_server_recovers_the_commit_of_a_large_one_within_its_memory`), and holds a bounded part of `replay_bytes`. P2 says "If L is not yet ingested, the read waits or is refused":
a request waits for the attach for its own `timeout_ms`, or 1 s, and then gets a retryable error.

A server cannot answer earlier: any page may have a record in that commit, and only a pass over the whole commit tells.
