# One commit of a write token prevented every rewind

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** after a commit at LSN 2^63 - 1, `db rewind` failed with `invalid_argument`.
- **Cause:** a rewind is a commit, and no LSN was left.
- **Fix:** above 2^63 - 2^48, a database token can commit only at `previous_lsn` + 1. So the database also stays writable after the rewind.
- **Cost:** a new refusal, for LSNs that only a jump can reach.
- **Test:** `write_token_leaves_lsns_for_a_rewind`.
