# A distributed MinIO loses objects when a page server crashes

- **Found by** the tester of recorded loads, a model.
- **Symptom:** on MinIO 2025-01-20 with four processes, a load of 90 s with kills of page servers left two databases without a manifest. Logs reported missing segments.
- **Cause:** if the client disconnects during a PUT, that store can leave the object's metadata on only two of four drives. A GET then gets `NoSuchKey`, also if the key had an acknowledged object before.
  Without pagestore, that followed 19 of 363 cancelled PUTs, against none of 599 on one drive and none of 554 on four drives of one process.
- **Not fixable in the nodes:** a killed process cannot finish its request, and every guarantee assumes that the store keeps what it has acknowledged. The manual had listed only MinIO on one drive as tested, and sent other stores to the contract tests.
  Those did not cancel a write, and the requirements did not name that case.
- **Change:** the manual lists the requirement, and that store as unsuitable. A new contract test cancels 640 writes. It failed in 3 of 3 runs on the distributed MinIO, and passed 3 of 3 on each of the two other layouts.
- **Not built:** the same test in the start-up check, so nodes still start on such a store. It needs hundreds of writes to be reliable, and a cancelled write can land after the deletion of its probe.
- **Test:** `keeps_an_object_whose_replacement_is_cancelled`.
