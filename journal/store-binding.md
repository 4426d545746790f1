# Binding nodes and clients to one store

## Problem

A controller that was started on a copy of the bucket routed clients to the original's servers, and deleted the original's databases. A server on an
empty store became `active`. A copy has the same cluster id, tokens, catalog and log headers, so none of them can tell it from the original.

## Options

| Option | Verdict |
|---|---|
| Compare cluster ids | It refuses an empty store, and accepts every copy. |
| Compare endpoint URLs | One store has many names, and they may change. |
| The controller reads the server's log header | It refuses a server on a copy, also one of release 0.1.0, so it is kept. It does nothing against a controller on a copy, which has the header. |
| Route only to servers that send heartbeats to this controller | Kept for 0.1.0 servers. Alone, it would withhold every route during a partition. |
| Each process stores a random id at its start, and its peers look for it in their own store | Chosen. It costs one PUT per start and one GET per pair of processes. |

The check must run in both directions, because a copy contains the markers of all processes that are older than it.

## What the first sketch missed

- Checking only the nodes is not enough. A server of the copy reads a copied manifest, and its refusal names the original's server as the owner. The
  client follows that hint. Clients therefore present their controller's id.
- A repeated create returns the route of the existing database, so it needs the same check as a lookup.
- A refused server must serve nothing: restarted on the wrong store at its old address, it gets clients that have cached routes. The same gate stops a
  resumed process whose id has gone to a replacement. Without a controller, such a process acts only for manifests that name its address too.

## Late uploads

An upload can land after any delay, and its sender may be dead by then. No server can prove that none is in flight, so waiting for the former owner's
exit was rejected, as was a longer delay. Only a listing is evidence. The audit lists 4,000 keys per second, which is four requests. By calculation,
a pass over 10 million objects takes 42 minutes.
