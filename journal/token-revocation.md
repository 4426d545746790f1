# Revoking tokens and reloading credentials

## Problem

Database tokens are signed and verified locally. Revoking one meant rotating the admin token, which took three rolling restarts and
revoked the tokens of all databases.

## Options

These were compared by reasoning, not by measurement.

| Option | Why not |
|---|---|
| A revocation list in every heartbeat reply | It grows with the databases, and a server that starts without a controller would accept revoked tokens. |
| "Issued before time T" | One wrong clock revokes too little. |
| A generation in the manifest alone | The controller would need a store request for each lookup, or would keep answering revoked tokens. |
| **A generation in the manifest and in the catalog** | Chosen. Each of the two that enforce it already has its copy in memory. |

The caller chooses the new generation, and both receivers keep the maximum. With an increment, a delayed duplicate of the request
would revoke tokens that were issued after the call had returned.

A request can obtain its attachment in only two places, so the check is there and not in each handler. The admin token skips it.

## What failed

The first version passed the tests on one server, and failed after a failover. The revoked client could no longer look up the new
owner, and reported `unavailable` after its whole timeout. A route now remembers that the controller has refused its token. Expired
tokens had the same fault.

## Reloading

Nodes compare the content of their credential files four times a second. A signal would miss files that an orchestrator replaces,
and inotify needs special cases for renamed files and symbolic links. A change counts only when two reads agree, because a
half-written admin token file would close every connection.

The commit log kept its own copy of the admin token for the log servers, so a rotation would have broken the next failover. All
users now share one value, and the test ends with a failover.
