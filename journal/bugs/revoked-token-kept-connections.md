# A revoked or expired token kept all connections

- **Found by** the tester of tokens, a model.
- **Symptom:** with pings on every unreserved connection, a revoked or expired token made another tenant get `throttled` indefinitely.
- **Cause:** the acceptor checked only the signature and the expiry, once, and any frame reset the idle timeout.
- **Fix:** on a full node, a new connection replaces one whose token has expired, or one of the tenant that has the most. The tokens of one database and
  generation are one tenant.
- **Rejected:** closing a connection at its first `unauthenticated`. A ping names no database, so it cannot learn of a revocation, and a valid token could still
  take every slot.
- **Cost:** On a full node, the largest tenant loses connections, and reconnects or gets `throttled`.
- **Remains:** a holder of unexpired tokens for as many databases as the node has slots can take them all.
- **Test:** `a_full_server_gives_another_tenant_its_share_of_the_connections`.
