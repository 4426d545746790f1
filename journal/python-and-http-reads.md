# Reads through Python and HTTP

## Problem

A cached read through the Rust client takes one loopback round trip. Through Python and through HTTP it took three to seven times as
long. All numbers are from `clients/python/benchmarks/reads.py` and `wrk -t2 -c32`, with the variants run alternately on 32 cores under a load
average near 170. The Rust median was either about 25 µs or 50 to 66 µs from run to run, probably by whether the two threads shared a
core. CPU time per read is the steadier figure.

## Python

| Variant | Median of each run (µs) |
|---|---|
| Rust baseline | 24 to 66 |
| Tasks on a two-thread runtime, and the caller waits | 141, 157, 64 |
| The caller drives a runtime that has no threads (chosen) | 24, 69, 36 |

The first design wakes a worker to send and is woken by one to return. The second cannot serve writers, whose pipelined commits must
progress between calls. So a Python `Client` has two Rust clients, and pays for a second connection to each server that it both reads
and writes. To reproduce the first design, use `Executor::get_background` for `read_executor`.

`read_pages` of 32 MiB ran at 472, 294 and 276 MB/s while it concatenated all pages before it created the `bytes` objects. Converting
each response as it arrives gave 1,552, 1,579 and 891 MB/s.

## HTTP

| Variant | Median of each run (µs) | Controller CPU per read (µs) | Reads/s on 32 connections |
|---|---|---|---|
| Name lookup over loopback, work-stealing runtime | 183, 180, 93 | 81, 82, 66 | 15,000, 16,400, 12,700 |
| Lookup in the process | 142, 159, 108 | 53, 51, 44 | 21,000, 17,200, 17,000 |
| Also one reactor per connection and one client per thread (chosen) | 127, 98, 60 | 42, 36, 36 | 59,500, 29,100, 25,900 |

After the first change, `perf` attributed 47% of the samples at one connection to task switches and wake-ups, which led to the second.
An earlier set of runs had one throughput of 62,800 for the first variant, so the last column proves little by itself.

A cache of names was rejected without a measurement: a former owner that is cut off could answer from a deleted database whose name
has been reused. The lookup in the process reads the catalog itself under the leader's lease, and every refusal still comes from the
normal request handler.

What remains is the second round trip. Removing it needs HTTP on the page servers; see `http-api-over-the-client.md`.
