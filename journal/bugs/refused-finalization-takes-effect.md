# A delayed attempt of a refused finalization took effect

- **Found by** a tester of [the fix for refused calls](refused-call-takes-effect.md), a model.
- **Symptom:** `POST /v1/cluster/finalize` was refused because of a server of 0.2.0. After that server's upgrade, an attempt with the same `Idempotency-Key` finalized the cluster.
- **Cause:** only requests that change a setting carried the key to the controller.
- **Fix:** `finalize_cluster` carries it too, so its refusal is recorded. Below format level 3, where every such refusal happens, the record lasts for the leader's term.
- **Cost:** one more round trip in a finalization with a key. A new attempt needs a new key.
- **Test:** `a_delayed_attempt_of_a_refused_finalization_has_no_effect`.
