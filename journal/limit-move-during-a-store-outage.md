# A move or a deletion has no time limit while the store is down

P4 says "Shutdown finishes within 30 seconds. Requests that arrive during shutdown get a retryable refusal". That holds in an outage
(`shutdown_ends_during_an_outage_and_loses_nothing`), and if uploads time out on saturated CPUs (`a_failed_final_flush_loses_nothing_and_the_source_serves_again`).
The operation that asked for the shutdown is then retried.

**The operation cannot have a limit.** The manifest in the store is the only record of who owns a database, and of its deletion. A destination that cannot reach the store
cannot tell a manifest that the source has released from one that a third server has taken since. A deletion that was reported without its record would be undone by a restart of the nodes.

A recoverable deletion also needs a running server and an undamaged log, because an undelete must return every acknowledged commit. A purge needs neither, and can replace it.
