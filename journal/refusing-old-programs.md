# Refusing the programs of releases 0.1.0 and 0.2.0

## Problem

Release 0.3.0 ran beside nodes and clients of both earlier releases. An old node ignores JSON fields that it does not know, so each new field needed its own
detector: the client compared a token's `oldest_lsn` with its request, the HTTP API inferred the controller's release from a missing `process_id`, and one function
matched the text of a parse error. The storage engine parsed SQLite schemas, only because the extension of 0.1.0 keeps a schema that a rewind has replaced.
Three known issues and five process scenarios concerned nothing else.

Deleting the detectors alone would give wrong answers. An old controller would ignore `is_dry_run`, or issue a token with all history.

## A new client and an old node

| Option | Result |
|---|---|
| Raise the protocol version | All three releases send version 1, so it would refuse 0.3.0 too. |
| Ask for `get_cluster` after connecting | It costs a round trip, needs the admin token, and says nothing about page servers. |
| Require `store_locations` in `Welcome` | Chosen. Controllers and page servers send it since 0.3.0. One check in `Connection` covers clients, commands and nodes. |

Log servers of 0.3.0 omit that field, so the check is not in the handshake, which their protocol shares.

## An old client and a new node

`Hello` does not tell the releases apart. Old clients send messages that the protocol documents, and get the documented answers. The exception is the SQLite extension of 0.1.0.
Its only mark is a `read_changes` without `after_epoch`.

| Option | Result |
|---|---|
| Refuse every request without `after_epoch` | This was the first plan. The protocol's table marks the field as optional, and three test clients that were written from that page omit it. |
| Refuse it if the range may have a rewind | It needs a stored record of rewinds. Inferring them from writer epochs was the cause of two known issues. |
| Refuse it if the range may change page 0, and that page starts with SQLite's magic | Chosen. It has no state and about 20 lines, against about 200. |

With the real extension of 0.1.0, a process gets an I/O error and the reason on stderr once another process has changed the schema or rewound the database. A sole writer keeps working.
The check reads page 0 without counting it in the database's usage.

A server of 0.3.0 trusts the manifest's `schema_rewind_lsn`. This release records no schema rewinds, so at format level 3 it stores the highest LSN there, and such a server always compares the schemas.

## What stays

Forms that came from old clients but are in the protocol's documentation: `delete_database` without `mode`, a null `retention_s` without `is_retention_unlimited`,
a stream without `has_stable_records`, and `accepts_deadlines`. So do the readers of everything that old releases have stored.
