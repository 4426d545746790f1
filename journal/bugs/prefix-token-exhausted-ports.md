# HTTP calls with a prefix token used up the controller's ports

- **Found by** the tester of tokens, a model.
- **Symptom:** after about 28,000 calls in a minute, every ephemeral port was in `TIME_WAIT`, and the calls of all tenants got `unavailable`. A database token
  did the same by varying the case of its signature.
- **Cause:** each handle of a prefix token had a new pool of connections, and each call opens a handle. The HTTP API keeps a client per token text.
- **Fix:** a client keeps the pools of its last 64 databases. A signature has one spelling.
- **Cost:** A client with a prefix token keeps up to 64 connections per server without a handle.
- **Many databases:** calls that are spread evenly over more databases, or over more than 1,024 tokens, still open a connection each. So a closed connection
  keeps no port: with `TCP_LINGER2` at -1, the kernel resets it once the peer has acknowledged all data and the `FIN`, and skips `TIME_WAIT`. Such a call still costs a handshake.
- **Rejected:** a larger cache only moves the threshold, and lets one token take the controller's descriptors. Forwarding with the admin token would repeat the server's
  authorization in the controller. `SO_LINGER` at 0 discards unsent data, such as the release of a lock.
- **Later:** the HTTP API has one client per prefix token instead of one per thread, and all of them share a second cache of an eighth of `max_connections`. That follows the limit on descriptors, and
  a token that fills it takes none of another's first 64. It does only move the threshold, to 2,112 databases by default; above that, a call costs a handshake as before.
  The test is `http_calls_with_a_prefix_token_on_many_databases_reuse_their_connections`.
- **Test:** `a_closed_tcp_connection_delivers_its_content_and_keeps_no_port`, `successive_handles_of_a_prefix_token_share_a_connection`, `a_token_has_one_spelling`.
