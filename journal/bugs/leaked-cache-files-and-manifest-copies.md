# Cache files and a manifest copy leaked

- **Found by** the history tester and the tester of known bugs, both models.
- **Causes:** an unlink that a stalled disk refused was logged and forgotten, and its space counted as free. An upload scheduled a sweep if it failed, but not if a move cancelled it.
- **Fix:** a task of the attachment repeats the unlink, and keeps the space reserved meanwhile. A drop guard schedules the sweep.
- **Cost:** one sleeping task per file while a disk fails, and a sweep after a move that has cancelled an upload.
- **Tests:** `a_failed_unlink_is_repeated_and_its_file_stays_counted`, `a_manifest_copy_whose_upload_a_move_has_cancelled_is_swept`.
