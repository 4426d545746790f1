# A rewind was not audited, and `db show --json` was silent in an outage

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** no node logged a rewind. With the store down, `db show --json --id` printed only an error.
- **Cause:** a rewind uses only a writer's requests. The JSON path needed the catalog and a confirmed status before it asked for the diagnostics.
- **Fix:** the client sends `announce_rewind` before it changes anything, so an interrupted rewind is logged too. `db show --json` asks for the
  owner's local state beside the report, and prints it after 5 s.
- **Cost:** one round trip per rewind, and a new message, whose refusal by a server of 0.2.0 is ignored. The line does not have the outcome.
- **Test:** `rewind_writes_an_audit_line`, `show_prints_the_diagnostics_as_json_in_a_store_outage`.
