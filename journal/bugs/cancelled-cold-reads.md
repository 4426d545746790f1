# Cancelled reads of uncached layers exceeded the memory limit

- **Found by** a tester of the fixes, a model: in a store outage, a server with a limit of 512 MiB reached 840 MiB.
- **Cause:** the fetch of a block is a task that outlives its request, so that a retry finds the block cached. Those that waited for the download of a small layer, or for a shared window,
  were in no queue with a limit.
- **Fix:** a fetch whose caller is gone continues only with one of 1,024 permits, which databases share fairly. That covers every wait of the task, and every request that reads blocks.
- **Cost:** beyond that number, a retry fetches its blocks again.
- **Test:** `cancelled_reads_of_a_stalled_store_retain_a_bounded_amount_of_memory`.
