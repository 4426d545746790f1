# Group commit

## Problem

At 5 ms store latency, small commits need a p99 of 12 ms beside 200 MB/s of bulk commits, within about 1,200
requests/s for the whole server. A commit waits for all earlier segments, so one large or slow PUT delays every
database. With one client and no store latency, even a 1 ms timer is too much.

## Measurements

`examples/log_load.rs`, 3 s runs, alternated, objects on tmpfs. Builds and tests saturated the machine (load
average 70 to 120), and the small-commit p99 of one configuration varied by up to 4 times between runs. Medians,
request rates and copied bytes are usable; differences in p99 are not.

| Policy | Small p50 (ms) | Small p99 (ms) | Bulk p50 (ms) | Requests/s | Copied (MB/s) |
|---|---|---|---|---|---|
| Segment every 1 ms | 6.8, 6.9, 7.1 | 30, 61, 126 | 19 to 20 | 791 to 848 | 4 to 5 |
| 1.5 ms | 7.5, 7.5, 7.7 | 15, 24, 38 | 21 | 624 to 635 | 4 |
| **2 ms** | 7.5, 7.6, 8.0 | 17, 18, 40 | 20 to 29 | 455 to 544 | 4 to 5 |
| 3 ms | 8.1, 8.3, 8.6 | 13, 16, 59 | 21 to 23 | 399 to 418 | 3 |
| 2 ms, no bulk load | 7.1, 7.2, 7.2 | 13, 21, 22 | | 423 to 435 | 4 |
| 2 ms, pack every 5 ms | 7.6, 7.8, 8.0 | 20, 56, 82 | 18 to 20 | 549 to 615 | 4 to 5 |
| 2 ms, bulk data inline | 7.8, 8.0, 8.6 | 18, 23, 36 | 8 to 9 | 519 to 539 | **206** |

One client at 300 commits/s with no added latency had a p50 of 0.55, 0.66 and 1.14 ms and a p99 of 3 to 5 ms.

## Decisions

- **A segment every 2 ms, and at once when nothing is in flight.** 1 ms gains about 0.7 ms at the median for 300
  more requests/s. It is the first thing to try if the whole server has requests to spare. Appends check the
  interval themselves, because tokio's timers round up to a millisecond.
- **Bulk data goes into packs.** The guess was that inline bulk data would mainly hurt small commits. It cost them
  only about 0.4 ms at the median, and bulk commits were 12 ms faster. The real cost is that checkpoints then copy
  all 200 MB/s, with 0.3 to 0.4 cores against 0.02.
- **Bulk means a backlog above 64 KiB**, not a commit size. The bulk senders' commits are 21 KB, like an ordinary
  SQLite transaction, which should take one round trip. A backlog needs no clock and no state for an idle database.
  A light entry behind a pack in flight waits for that pack and then goes inline. Otherwise a sender that always
  has something pending would stay on the slow path after one burst.
- **Hedging is on.** With 0.2% of requests stalling until the 4 s timeout, the small p99 was 3.5 to 4.0 s without it
  and 20, 21 and 168 ms with it (load average 130 to 220). The delay follows the median latency. In one early run
  with no limit on hedges, 126 writes were hedged and the bulk p50 reached 403 ms. Noise may have caused that, but
  doubling the requests to an overloaded store cannot help, so at most two hedges of each kind are in flight.
- **Batches below 32 KiB are copied** into one buffer, and larger ones are passed on as they are. In a profile of the
  whole example, the runtime threads spent 1.7% in `memmove` and under 1% in checksums; context switches dominated.

## Open

The interval later became 1.25 ms, and [measurements-0.1.0.md](measurements-0.1.0.md) has the p99 on a quiet machine. With no added
store latency, a 40 MB/s sender's backlog may stay below 64 KiB, and checkpoints would then copy its data.

## The log alone, with the first defaults

These figures come from a shared 32-vCPU AMD EPYC virtual machine that other jobs saturated (load average
130 to 235). **The p99 values mostly measure that contention**, so they neither confirm nor refute a latency
target. They were taken with a segment every 2 ms and a pack of up to 4 MiB every 10 ms, not with the later
defaults. Each cell has three alternated runs, in ms, with objects on tmpfs unless stated.

| Load | Small p50 | Small p99 | Bulk p50 | Bulk p99 | Requests/s |
|---|---|---|---|---|---|
| Default | 7.4, 8.1, 10.3 | 16, 26, 650 | 19, 22, 26 | 36, 81, 746 | 434 to 553 |
| Default, objects on the shared disk | 12.5, 12.8, 15.9 | 30, 48, 50 | 35, 35, 42 | 63, 98, 221 | 445 to 490 |
| Bulk load is one database at 600 MB/s | 8.2, 9.7, 35 | 23, 28, 233 | 25, 29, 273 | 50, 65, 522 | 350 to 538 |
| No bulk load; 0.2% of requests stall | 8.0, 8.1, 9.0 | 20, 21, 168 | | | 371 to 381 |

## A store that cannot keep up

Each segment costs the store a PUT and a DELETE. When it is short of CPU or disk operations, a fixed interval fills all 32 writes in
flight, and leaves nothing for packs, flushes and moves. A [soak run](soak.md) had a commit p50 of 58 ms for that reason.

An interval in proportion to the latency would slow a store that is merely far away. It therefore follows the *queueing* delay: half
of the median latency's excess over its lowest value. A store that becomes slower for good keeps the longer interval until the
server restarts, which adds at most 20 ms.

`soak.toml` for 25 or 35 s, alternating on three virtual machines with 8 vCPUs. Times are in ms, and each cell is the range.

| Disk | Interval | Runs | Segments/s | Small p50 / p99 | Bulk p50 / p99 | Runs with a failed action |
|---|---|---|---|---|---|---|
| Unlimited | fixed | 9 | 1,215 to 1,302 | 6.8 to 8.3 / 43 to 138 | 6.9 to 9.1 / 58 to 261 | 0 |
| | adaptive | 9 | 1,108 to 1,283 | 6.8 to 8.0 / 33 to 444 | 7.0 to 8.6 / 47 to 544 | 0 |
| 3,500 operations/s | fixed | 6 | 376 to 535 | 160 to 243 / 569 to 8,140 | 472 to 696 / 7,410 to 29,300 | 4 |
| | adaptive | 6 | 181 to 204 | 146 to 156 / 355 to 1,220 | 312 to 344 / 510 to 2,220 | 0 |

## A burst of packs

A commit of 100 MB started 48 packs at once, and the small commits of other databases then had a p99 of 25 to 30 ms. The disk was the
first suspect, but with objects on tmpfs it was still 24 ms, so segments also wait for the CPU that sends the packs.

Fewer packs in flight would cap the throughput on a store with a high latency, and a fixed rate would cap it on a large server. Packs
are therefore paced, at 1 GB/s, only within 100 ms of an inline commit. These are the ranges of the p99 per second in one local pair of
runs each, on the load of `large-commits.toml` with 2 GiB of memory:

| Server CPUs | Small commits before | After | Large commits before | After |
|---|---|---|---|---|
| 8 | 18 to 35 ms | 8.2 to 9.6 ms | 44 to 163 ms | 69 to 197 ms |
| 4 | 17 to 30 ms | 9.0 to 21 ms | 47 to 156 ms | 70 to 186 ms |

The table leaves out one second, in which small commits took 97 to 180 ms in all four runs. One large commit took the unflushed memory
past the extra eighth that small databases may use, which is 29 MB at this size. That eighth now starts where the last large commit ended, and a large
commit to an empty database no longer counts as small. In alternating local runs on three seeds, the p99 of small commits fell from 132, 54 and 151 ms
to 13, 13 and 30 ms. Large commits took 293, 356 and 442 ms before, and 296, 328 and 393 ms after. The worst second stayed at 77 to 201 ms.

In alternating runs of `large-commits.toml` itself, the p99 of small commits was 36, 36 and 40 ms without pacing (1e0168b), and 11.5, 11.7 and 10.6 ms with it (65c113b).
That of large commits rose from 196, 248 and 220 ms to 263, 341 and 296 ms.

## One client's commit

A scheduler trace of `roofline/commit-latency.toml`, with objects on tmpfs, has six wake-ups of an idle vCPU per commit: reactor,
foreground, object server, and back. They take 314 µs of the median commit's 668 µs. In the commits around the p99, of 1,543 µs, they take
545 µs, and every step of work is three to five times slower too, such as 250 to 400 µs, not 60, to sign and send the request. No step waits for a
lock or for other work, so the likely cause is CPU caches that the host's other tenants have emptied. A bare relay with four wake-ups had a
p99 of 0.61 and 0.84 ms on that host. Sending the segment from the reactor would save two wake-ups, and put the S3 client on the threads that
set read latency. It was not built.
