# Moves were repeated to a server that could not attach

- **Found by** the controller tester, a model.
- **Symptom:** a refill released a healthy database again and again. A failover alternated between two such servers, and never tried the healthy one.
- **Cause:** failed attaches were not held against the destination.
- **Fix:** the sixth failed attempt makes it a destination of last resort without refills, for 20 s, doubling up to 320 s. Recording the first failure would
  punish servers for every short fault of the store.
- **Cost:** after such a fault, databases return up to 320 s later, and rebalancing waits as long. Each period still ends with one failed move.
- **Test:** `a_failover_finds_the_only_server_that_can_attach`, `a_refill_that_has_failed_is_repeated_only_after_a_delay`.
