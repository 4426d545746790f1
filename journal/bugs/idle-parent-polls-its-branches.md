# An idle parent read the manifests of its branches every 15 s

- **Found by** the tester who adapted public failure reports, a model. The delay after an eviction was found in a long run of the simulation.
- **Symptom:** each parent that had dropped a layer which a branch still listed sent requests forever, although the manual says that an idle database sends none.
  An evicted parent also waited two minutes, repeatedly, before it deleted layers that no branch listed.
- **Cause:** nothing told a parent that a branch had dropped the layer. An eviction took every queued deletion of a parent for a shared layer.
- **Fix:** a heartbeat lists the databases that have dropped an inherited layer in the last 10 s. The reply lists those of all servers, and the purged branches, for 45 s. A parent skips its search while
  every check since the last one has found a recent list without a holder of its layers. There is no list for 45 s after a takeover, the end of a process, 5 s of silence of any server, a heartbeat of an earlier release,
  or more than 64 changes; parents then poll as before. The lists decide only when a search runs, never what is deleted. An eviction counts as shared only the keys that a search has found.
- **Rejected:** a backoff, which breaks the promise of 30 s. Deletion by the branch, which cannot know the parent's readers. Acknowledged notifications, whose loss in any crash would keep erased data.
- **Cost:** up to 64 ids in a heartbeat and in its reply. If a manifest write lands over 45 s after its sender has ended, the next orphan sweep deletes the layer.
- **Remains:** a parent that was evicted for memory is attached again every two minutes for that search.
- **Tests:** `an_idle_parent_that_has_dropped_a_shared_layer_sends_no_request`, `an_idle_parent_deletes_a_shared_layer_within_30_s_of_its_last_use`, `an_evicted_parent_deletes_its_unshared_layers_as_soon_as_any_other_database`.
