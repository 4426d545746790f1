# Stores that break an assumption

[The guarantees](../docs/reference/guarantees.md) "assume that the object store keeps what it has acknowledged, reads its own writes, and enforces conditional writes atomically".
Each case below breaks that assumption, so none breaks a promise. This file records how much of each can be detected.

## Conditions without a lock

Start-up sent its conditional writes one at a time, so such a store passed. On a third-party store it now sends eight concurrent writes with `If-None-Match`, then eight with `If-Match`, and
refuses the store if two of either succeed. That costs 16 PUTs and 14 GETs, in four round trips. Test: `store_that_tests_a_condition_without_a_lock_is_refused`.

No probe is complete. A store whose window between test and write is shorter than the spacing of the requests answers exactly as an atomic one does. The same holds for a
cache that is stale only for other machines' writes: one machine's requests get the answers of a consistent store.

## An exchange without a failed request

A request needs a check of the sentinel from the last 100 ms. Let the endpoint send one PUT to an empty store, and the requests before and after it to the right one. The node
receives the same responses as from a healthy store, however often it checks. Only a read of the written key would differ, and the endpoint can route that as it did the PUT.
A check after each response would catch an exchange that lasts, at a second round trip for each commit. It is not built. An exchange that involves a restart fails a request, and is detected.

## Rollbacks while all nodes are stopped

Each rollback in [Recovery](../docs/operations/recovery.md#what-cannot-be-detected) leaves the objects of an earlier state, in which all nodes could have crashed. If the data directories are
empty, which is always allowed, no node can tell the two histories apart. With their data directories, [a restore still looks like an accident](bugs/node-starts-on-older-copy.md#without-a-running-node).

## A node from before a deliberate restore

It blocks the object server, and the start of nodes on a third-party store, until it is stopped. It sees a store that lacks a write, exactly as after an accident, where serving the other nodes
would lose their commits. The error names the step that ends the wait. "Everything resumes when the store does" is about a store that returns with its data.

## One slow store of several

Keys "are spread by hash and not replicated, so all stores must be available" ([Object storage](../docs/operations/object-storage.md#client-configuration)), and a commit is durable only after
all earlier segments. A segment cannot move to a faster store, because the create-if-absent at its one key is what fences the owner. P5 isolates databases from each other's load,
not from the store. With log servers, small commits wait for no store. The false failovers in such a fault are [fixed](bugs/shared-store-latency-fenced-servers.md).
