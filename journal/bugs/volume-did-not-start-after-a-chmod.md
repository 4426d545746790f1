# Without root, a volume did not start after a `chmod` of its root directory

- **Found by** the tester of connectors, a model.
- **Symptom:** after `chmod 600`, `300` or `0` of the mount point, each `volume run` failed, so its owner could not undo that.
- **Cause:** the guard opens the root directory, and since [the proof of its mount](volume-command-started-below-its-mount.md) looks a name up in it.
- **Fix:** replies to the guard give the owner both permissions, and are not cached, as [for files](volume-sync-omitted-mappings.md).
- **Cost:** none.
- **Test:** `unprivileged_owner_can_undo_any_chmod_of_the_root_directory`.
