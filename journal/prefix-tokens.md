# Tokens for a name prefix

## Problem

A web application with 1,000 tenants needed the admin token to create and open their databases. That token can purge everything.

## Options

These were compared by reasoning, not by measurement.

| Option | Result |
|---|---|
| Page servers verify a signed prefix | They know ids, not names. Names and a revocation list would have to reach every manifest and follower, and the check is on the read path. |
| Exchange for database tokens of a few minutes | A revocation takes that long, and a longer outage of the controller or the store stops every tenant. |
| **Exchange for database tokens that last as long as the prefix token, and revoke those** | Chosen. Page servers are unchanged, and a revocation has the guarantees of the existing one. |

The costs: a revocation writes one manifest per covered database, and ends their other database tokens. Each open database has its own connection, because a connection has one token.

## Renames

A rename into a prefix gives its tokens a database. A rename out of it hides that database from the revocation, while the exchanged tokens stay valid.
Storing each database's former names would allow both, but `tenant-7` could then be invisible to the token for `tenant-`. Both are refused instead, so the name alone decides.

## Failing closed

Several checks in the page server and the HTTP API read "not a database token" as "the admin token". A third kind of principal would have passed them, including the one that guards backups.
So only a controller's authenticator accepts the format, the HTTP checks now name the admin, and the controller sends such requests to a separate handler before its stored responses are consulted.

## A record that a recovery has lost

Only the catalog's record says which databases a revocation must reach. Without it the prefix token stopped working, but the database tokens that it had obtained stayed valid, and `token revoke` did not know the id.

| Option | Result |
|---|---|
| Revoke all database tokens whenever the catalog head is lost | Every application of the cluster stops after damage that the backup repairs completely. |
| The same, only if the backup is known to be incomplete | An older backup whose successors are lost looks complete. |
| **A copy of each record under `prefix-tokens/`, stored before the token is returned** | Chosen. The recovery restores the record as `revoking`, and reports the command that finishes it. |

A revocation also covers the databases that are named `recovered-<id>`, since their lost names may have had the prefix.

## An independent test

A model that had not written the code called every HTTP route with read, create and all rights: on a covered name, on another name, and on a covered name with another database's id.
It also tried altered token ids, `ATTACH`, a rename and an undelete around a revocation, and five revocations against six threads that created databases and issued tokens (240 tokens). Nothing gave access.

An HTTP commit now exchanges a prefix token before it reads the body. That costs one request inside the controller, and keeps a token without write access from taking buffer memory.
