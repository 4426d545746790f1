# Cost of a request in the client

## Problem

The client also drives the benchmarks: 150,000 reads/s over 2,000 connections, and over a million
pipelined. Its cost limits what can be measured, and its idle memory is paid 2,000 times.

## Decision

| Choice | Rejected alternative | Reason |
|---|---|---|
| Callers encode into the connection's queue, and one task writes it | The caller writes the socket | It saves a task switch, but costs one system call per pipelined request. |
| One 250 ms tick per connection with requests in flight | A timer per request | Timeouts are seconds long. The same tick pings a silent peer. |
| A slab of slots, whose index is the request id | A hash map of oneshot channels | No allocation or hash per request. |
| Pages are slices of a receive buffer that follows the burst size and is freed when idle | A fixed buffer per connection | Pipelining needs 256 KiB, which is 500 MiB for 2,000 connections. |
| Separate credit queues for commits and other requests | One queue | Reads would wait for a bulk writer's credit. |

The alternatives were rejected by reasoning and not built.

## Measurements

One client thread with the system allocator, closed loop, cached 8 KiB pages from a real server on
loopback, 3 s per run. Plaintext and TLS alternated three times. The 32-core machine had a load
average of 67 to 78 from other work, so these are upper bounds on cost, and not benchmark results.

| Connections × depth | Transport | Reads/s | User µs per read | System µs per read | Client KiB per connection |
|---|---|---|---|---|---|
| 4 × 128 | plaintext | 291,000 to 315,000 | 0.56 to 0.74 | 2.3 to 2.6 | |
| 4 × 128 | TLS | 119,000 to 161,000 | 2.8 to 3.2 | 3.1 to 3.4 | |
| 2,000 × 1 | plaintext | 24,000 | 6.7 to 7.8 | 28 to 30 | 4.4 |
| 2,000 × 1 | TLS | 13,000 to 20,000 | 16 to 17 | 21 to 33 | 12.6 |

Earlier plaintext runs at a load average of up to 110 gave 128,000 to 206,000 pipelined reads/s.

`strace -c` shows one send and 1.03 receives per unpipelined read. Pipelined, one send carries about
36 requests. About 80% of the plaintext cost is in the kernel, so fewer system calls are the next
step if the generator needs to be cheaper. The cost of TLS on the reference load is not measured yet.

## A trap in liveness detection

A ping can wait behind a large commit, so write progress has to count as liveness. But the kernel
of a suspended server keeps accepting writes, and a steady writer would never notice. Only progress
on a socket that was full counts.
