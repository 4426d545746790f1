# After an acceptance, every starting node refused valid tokens

- **Found by** the tester of upgrades, a model.
- **Symptom:** once an acceptance had ended the tokens, each later restart answered the new ones with the final `unauthenticated`, and writers stopped for good.
- **Cause:** a node authenticated with the empty salt until its confirmation had read the right one.
- **Fix:** until then, a signed token that does not verify gets `unavailable`, with the reason for the wait.
- **Cost:** a wrong token learns that only from a confirmed node.
- **Test:** `an_unconfirmed_node_refuses_a_valid_token_only_retryably`.
