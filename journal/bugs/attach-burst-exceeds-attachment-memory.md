# A burst of attaches exceeded the memory for attachments

- **Found by** a tester of overload, a model: 50 busy databases with 300 layers each used twice `attachment_bytes`.
- **Cause:** an attach waited for 12 KiB, and was charged for its layers afterwards. Concurrent attaches all passed; 48 databases with 24 layers took three times the budget.
- **Fix:** an attach is charged when it has read the manifest. Beyond five quarters of the budget it gives up its permits, and queues again for the whole amount. Waiting with them could deadlock.
  That queue is in order of arrival, since the fair order would let small attaches overtake a large one many times.
- **Cost:** such an attach reads the manifest twice, and waits twice.
- **Test:** `concurrent_attaches_of_databases_with_many_layers_stay_within_the_memory`.
