# What a revocation cannot reach

A model checked each limit of a revocation against the code.

- **A former owner that is cut off** receives the same messages, none, whether the rest of the cluster is down or has revoked a token. In the first history it should serve its cache, and
  in the second it must not. It serves for 30 s, and then refuses in both. A revocation could wait out those 30 s after each failover, at the cost of that delay. It does not, and
  [Security](../docs/operations/security.md#revoke-a-databases-tokens) states the limit. Such a server has no version that the token could not read before the revocation.
- **After the loss of the manifest, its copy, the catalog and the catalog's backups,** the store has the same objects whether or not a revocation has happened. Refusing all
  earlier tokens is right in only one of these histories. A rotation of the admin token ends them all.
- **A hold from below format level 3** is stored without its token, because release 0.2.0 must be able to read the manifest. The next owner cannot tell it from the hold of a backup,
  which must stay. It gives no access.

Holds at level 3 and the write lock [end with their token](bugs/revoked-token-keeps-resources.md), and the source of a move [is waited for](bugs/revoked-token-read-from-source-of-move.md).
