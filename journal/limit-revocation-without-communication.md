# What a revocation cannot reach

A model checked each limit of a revocation against the code.

- **A former owner that is cut off** was listed here, because it receives the same messages, none, whether the rest of the cluster is down or has revoked a token. That shows only that it cannot
  stop by itself. The revocation can wait for it, and [now does](former-owner-leases.md).
- **After the loss of the manifest, its copy, the catalog and the catalog's backups,** the store has the same objects whether or not a revocation has happened. Refusing all
  earlier tokens is right in only one of these histories. A rotation of the admin token ends them all.
- **A hold from below format level 3** is stored without its token, because release 0.2.0 must be able to read the manifest. The next owner cannot tell it from the hold of a backup,
  which must stay. It gives no access.

Holds at level 3 and the write lock [end with their token](bugs/revoked-token-keeps-resources.md), and the source of a move [is waited for](bugs/revoked-token-read-from-source-of-move.md).
