# A layer of version 1 with swapped chunks gave a wrong page

- **Found by** an earlier check of [layer identity](../layer-identity.md), and shown by the tester of known bugs, a model.
- **Cause:** all pages that end with their own CRC-32C have the same chunk checksum in version 1. Neither the finalization nor `compact` replaced such a file.
- **Fix:** from level 2 on, compaction rewrites each file of version 1 with the same pages and LSNs, when it has nothing else to do. The checksum of the summary in the
  descriptor identifies such a file without a read. A branch rewrites its parent's files only in `compact`, because every branch would otherwise make a copy.
- **Rejected:** rewriting only files with that constant checksum would read every index again at each attach, and miss other ways to embed a CRC.
- **Remains:** a swap before the rewrite is copied, since the file has nothing else that identifies a chunk. A database is rewritten only while it is attached.
- **Cost:** one download and one upload of all data of version 1. A parent stores it twice while a branch lists the old files.
- **Tests:** `swapped_pages_are_detected_after_the_finalization_and_a_compaction`, `every_layer_is_rewritten_once_in_the_background_and_keeps_its_history`.
