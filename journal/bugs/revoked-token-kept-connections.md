# A revoked or expired token kept all connections

- **Found by** the tester of tokens, a model.
- **Symptom:** with pings on every unreserved connection, a revoked or expired token made another tenant get `throttled` indefinitely.
- **Cause:** the acceptor checked only the signature and the expiry, once, and any frame reset the idle timeout.
- **Fix:** on a full node, a new connection replaces one whose token has expired, or one of the tenant that has the most. The tokens of one database and
  generation are one tenant.
- **Rejected:** closing a connection at its first `unauthenticated`. A ping names no database, so it cannot learn of a revocation, and a valid token could still
  take every slot.
- **Cost:** On a full node, the largest tenant loses connections, and reconnects or gets `throttled`.
- **Test:** `a_full_server_gives_another_tenant_its_share_of_the_connections`.

## Tokens of many databases, and a full reserve

- **Found by** the author of that fix, and by the tester of upgrades, both models.
- **Symptom:** with one connection for each of many databases, no tenant had a larger share to give up. And once the admin token had filled the reserve, the node refused a new connection before it read its token.
- **Fix:** the acceptor asks the node whether a tenant is active, inactive or revoked, and a better state replaces a worse one. Among equals, a tenant without a connection replaces the oldest after 5 s, so they
  take turns. A connection beyond the limit completes its handshake if it replaces another one.
- **Overlooked at first,** and found by a tester of that fix, a model: a large tenant that kept reconnecting replaced an inactive one before its first request had attached its database. Unless it is revoked,
  an inactive tenant keeps its connection for 5 s.
- **Rejected:** turns without a least duration, with which more tenants than slots would reconnect continuously.
- **Cost:** on a full node, a new connection looks up the state of up to all tenants.
- **Tests:** `crates/server/tests/server/connection_shares.rs`.
