# Two test harnesses

## Problem

Fourteen places assembled the services of an in-process node, so adding the store identity changed all of them. Three test suites each created a cluster of
processes in a temporary directory. A Python suite had its own launchers and S3 mock, for one remaining scenario. There were three TCP proxies.
The target names `faults` and `process` each existed in several crates, so selecting one linked unrelated binaries.

## Decision

| Before | After |
|---|---|
| Node start-up in the tests of controller, server, log-server and commit-log, and in the simulation | `SimulatedNode` |
| Cluster start-up and log printing in the process, fault and SQLite tests | `TemporaryCluster` in `local-cluster` |
| Proxies in the fault runner, the SQLite tests and Python | `TcpProxy`, with an optional function that filters a stream |
| The Python scenario of a standby behind a load balancer | A process test, and a simulated test that keeps the limit of 40 s for the takeover |
| 13 test binaries in five crates | 5, which list the same 146 tests |

The first port of the Python scenario found no sentinels to delete, which an assertion of its setup showed: nodes keep none on the built-in object server.
A proxy now hides the response header by which they recognize it. Neither port was run against a build that has the bug.

## What remains separate

| Code | Reason |
|---|---|
| The restart loops of the controller tests and of the simulation | One obeys a test's calls. The other draws disk states from the seed and records events. A common loop would need a hook at nearly every step, so it was not attempted. |
| The three `TestCluster` types | They hold only each suite's client: HTTP and the command line, the Rust client, or SQLite. |
| The SQLite tests use processes | They load the shared library, which has its own runtime and real sockets. |
| The Rust client's `MockCluster` | It starts no node. It scripts replies and failures. |
| The `Cluster` of the storage tests | It starts storage engines, without servers. |
| The gateway of the object server's tests | It edits and signs whole HTTP messages. |
| The Python package's fixture | It runs the installed `pagestore dev`, which uses `local-cluster`. |
| The binaries `idle_memory` and `process_image` | One has a counting allocator, and the other executes itself. |
