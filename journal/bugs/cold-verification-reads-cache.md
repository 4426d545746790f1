# A cold verification read cached blocks

- **Found by** the client tester, a model.
- **Symptom:** `db verify --cold` passed a damaged database without a request to the store, if the layer had been evicted once before through another handle.
- **Cause:** an eviction derived the layer's new cache id from a counter in the handle. A move, a branch or an undelete makes a new handle, whose first eviction
  selected the id under which the earlier handle had cached its blocks.
- **Fix:** the id comes from the counter of the process, which never repeats.
- **Cost:** 4 bytes per layer handle.
- **Test:** `an_eviction_hides_the_blocks_that_an_earlier_attachment_has_cached`.
