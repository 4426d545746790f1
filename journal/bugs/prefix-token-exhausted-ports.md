# HTTP calls with a prefix token used up the controller's ports

- **Found by** the tester of tokens, a model.
- **Symptom:** after about 28,000 calls in a minute, every ephemeral port was in `TIME_WAIT`, and the calls of all tenants got `unavailable`. A database token
  did the same by varying the case of its signature.
- **Cause:** each handle of a prefix token had a new pool of connections, and each call opens a handle. The HTTP API keeps a client per token text.
- **Fix:** a client keeps the pools of its last 64 databases. A signature has one spelling.
- **Cost:** A client with a prefix token keeps up to 64 connections per server without a handle.
- **Remains:** calls that are spread evenly over many more databases still open a connection each.
- **Test:** `successive_handles_of_a_prefix_token_share_a_connection`, `a_token_has_one_spelling`.
