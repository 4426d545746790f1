# SQLite connections after a rename

## Problem

The manual's restore was "branch and swap the names". A connection stayed with its id, so an open pool read the damaged database and committed to it, while new connections used the branch.

## What a client can know

A rename raises the server's `name_version` before it frees the name, and the request that starts each transaction already returns that number.
So a rename is noticed at no cost, also on servers of 0.3.0. The second half of a swap, in which the branch takes the name, does not touch the first database.

| Option | Result |
|---|---|
| Fail at any rename | Exact and simple, but it breaks a plain rename, and an interrupted one, which raises the number too. |
| Look the name up once, or periodically | Acknowledges commits to the wrong database if the lookup falls between the two renames. |
| Let the controller tell the former holder of a name | Needs a stored list of former names, and makes a creation depend on another database's server. |
| Follow the name | The token, the schema and the version that the application has seen all belong to the old id. |
| **Look the name up for each transaction of a renamed database** | Chosen. Other databases need no controller. |

Without an answer, a renamed database fails, since the swap may have ended before the outage. A database token fails at any rename, because
the controller gives it the same refusal for a free name as for another tenant's.

## The other clients

A Rust or Python handle has the same fault in that procedure, but is documented as bound to an id, and acknowledgements and page reads carry no name version.
The procedure changed instead: it recommends a rewind, and otherwise deletes the damaged database, which fails every handle.
