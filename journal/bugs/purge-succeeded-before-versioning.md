# A purge succeeded although versioning kept its layers

- **Found by** the tester of retention, a model.
- **Symptom:** versioning was turned on between the response and the deletion of the layers, which stayed as noncurrent versions.
- **Cause:** the call checked for versioning, and left the deletion to the background.
- **Fix:** on a third-party store, the call deletes the layers that no branch lists, also under former ids, and then writes a probe. Versioning is irreversible, so its absence after the deletion
  proves the erasure, whichever node has deleted first. The object server has no versioning, and keeps the faster path.
- **Rejected:** the response to the deletion as evidence. A server's background purge can win the race.
- **Limit:** a branch erases its shared layers later. Versioning that starts after the response keeps those.
- **Remains:** it also keeps the entries that the commit log erases later. The purge could erase the logs [as a compaction does](compaction-ignored-former-logs.md), but it would then wait for every page server, whereas it is
  promised to need none, and each purge would cost two checkpoints and a merge. That was not built. The expected failure is `a_purge_on_a_store_that_can_get_versioning_returns_once_the_log_is_erased`.
- **Cost:** a purge on a third-party store takes about four more round trips, and two per 1,000 layers. While the store refuses deletions, the call fails, and says that the purge has taken effect.
- **Test:** `a_purge_fails_if_versioning_starts_before_its_layers_are_deleted`.
