# The read-ahead of scans took three times the memory limit

- **Found by** the tester of the data path, and the tester who looked for siblings of known bugs, each a model.
- **Symptom:** after a start with a cold cache, small counter updates of 32 databases took a server with 256 MiB to over 700 MiB. So did requests for changes without `after_epoch`, and an image over 900 deltas.
- **Cause:** a scan kept a window of up to 512 KiB for each layer, without a charge. The replay of a long page and the inspection of page 0 were such scans, and each commit could start another replay task.
- **Fix:** windows need a permit, and are halved until they get one. Reads of a single page have no window. A database has one replay task, with a set of pages.
- **Rejected:** waiting for the memory of a window. A scan holds its other windows meanwhile, so two could wait for each other.
- **Cost:** a scan over hundreds of layers, or on a small server, makes more and smaller requests.
- **Tests:** those in `crates/storage/tests/engine/scan_memory.rs`.
