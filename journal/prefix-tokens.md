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
