# Refusals where the stored data cannot decide

## A copy of one of two buckets

A cluster on a copy of the main bucket sealed and trimmed the logs in the original's log bucket. The original's durable LSN fell from 6 to 3.

| Option | Result |
|---|---|
| Compare process markers, or advance a counter in both buckets | A copy of a stopped cluster equals the original, so whichever starts first wins. That may be the copy. |
| Record all URLs | It would refuse nodes that reach one store through different proxies. |
| **Record both names, and the URLs only if the log bucket has its own** | Chosen. A change of shared URLs applies to both buckets. Other changes need a confirmation, which is an id so that a copied configuration file does not carry it over. |

## Part of a flush

Only the first file of a run has a commit table, so without the others it looked like a complete run. Uploading it last would add a
round trip to every flush of several files, also during a move. The version 2 summary has a flag instead. For version 1, the first
recovery records that a log was damaged, because the second finds the salvaged log intact.

## Exclusive locking without a main file

SQLite reports `PRAGMA locking_mode` only to the main database's file, and in exclusive mode it calls no VFS method for cached pages.

| Option | Result |
|---|---|
| A method table for the unopened file | It violates the pager's assertion that a database in memory has no open file. |
| A check in `xFetch` | SQLite never fetches page 1 that way, and every other page access would run a pragma. |
| **An authorizer** | Chosen. No interface returns the application's authorizer, so ours is installed only on new connections and in the shell. Other connections are refused. |

## A forgotten epoch

Reporting every forgotten epoch as a divergence would fail long read transactions beside busy writers. A restore closes every
connection, so SQLite draws that conclusion only after a reconnection.
