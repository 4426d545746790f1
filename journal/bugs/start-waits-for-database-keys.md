# No node started while requests below `databases/` stalled

- **Found by** the lead engineer, a model, in a rerun of earlier testers' scripts.
- **Symptom:** a restarted server never became active while the store stalled only the keys of databases. It was a regression of [the probes below that prefix](full-gateway-prevents-failover.md).
- **Cause:** the start-up probe waited for a listing of `databases/probes/`, which only finds objects that a crash has left.
- **Fix:** that cleanup has a timeout of 1 s, and its failures are ignored. A later start repeats it.
- **Cost:** on a store that needs more than 1 s for a listing and a deletion, such objects stay. They contain only random bytes.
- **Test:** `start_succeeds_while_the_keys_of_databases_are_unavailable`.
