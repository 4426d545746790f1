# The server's heap

The cache has since moved to [the arena](arena.md), which replaced the margins, sweeps and defragmentation below.

## Problem

On the first version, `reference-disk` was killed by the kernel during its initial load in three
runs out of three, at a 2 GiB limit. On `reference-resident`, zeroing new huge pages took 7% of the
server's CPU, a third of it on reactors.

The second figure understates the harm. The virtual machine returns free memory to its host, so one
thread faults in only 331 MB/s, and six threads 1,506 MB/s. That is 6 ms per 2 MiB page, during which
a reactor serves nobody.

## Options

Each row is one local run on a shared machine, so only large differences count.

| Option | Result |
|---|---|
| mimalloc, defaults | Killed at 2 GiB. Freed memory is kept for seconds, returned, and faulted in again. |
| mimalloc, no purging, one arena whose prefix is populated | Killed sooner: 1,375 MiB resident with 500 MiB accounted for. The populated prefix was probably not where it allocated. Not examined further. |
| jemalloc, one arena, no purging; a thread allocates, touches and frees 256 MiB | Survives at 2 GiB. The cache grows by 300 MB/s, so one low-priority thread fell behind, and reactors still spent 3.4% of the CPU in faults. |
| The same with one reserved block, populated by three threads of the background pool | No better: the pool has few CPUs, and was only about 1.5 GiB ahead at the end of the load. |
| **One reserved block, populated by six threads on any CPU, up to 2.5 times what is in use** | No fault in the profile. Read p99 fell from 48 ms to 4.1 ms by this change alone. |

The cost is that a server that uses 40% of its limit occupies all of it, and with a small limit sooner. An idle one stays small.

Population itself delayed reads, because a fault cannot be preempted. These are the read p99 per second while it
lasted:

| Variant | Result |
|---|---|
| Nice 10, any CPU | 5 ms for the first 3 s |
| `SCHED_IDLE` with `madvise` | A starved thread held the memory map lock, and reads stalled for 400 to 800 ms. |
| `SCHED_IDLE`, touching the pages | 2 to 3 ms for 6 s |
| **The same on the background CPU, and on others only within 5 s of growth** | 0.2 to 0.9 ms in most seconds |

## What one arena cost

- The load generator runs in the same executable. Its pipelined rate fell from 2.09 to 0.84 M
  reads/s, a quarter of its time being spent on the arena's lock. Each of its threads now has an
  arena.
- Reactors waited for that lock while its holder was preempted. See
  [thread-placement.md](thread-placement.md). Larger, sharded slabs for 8 KiB blocks were added at the
  same time, and were not measured alone.

## The limit

The first plan let the cache shrink whenever memory layers grew. Evicting scattered 8 KiB blocks frees
little that other sizes can use, so the cache now always leaves room for the usual memory layers. As a
backstop, a thread compares the resident size with the limit every 10 ms, purges, and takes any excess
out of the cache. Under sustained overload this is a spiral: queued requests take memory, the cache
shrinks (to 520 to 770 MiB of 1,016 on `reference-disk`), and more reads miss. See
[disk-overload.md](disk-overload.md).

## Purges

On `reference-disk` the resident size reached the limit about 10 s into each run, with 120 to 370 MiB of the heap free. The purge
split two thirds of the huge pages, and reads fell behind by up to 2 s. Each row is one or two local runs.

| Change | Result |
|---|---|
| Shrink the cache when the allocator's active pages near the heap's size | The purge came a few seconds later. |
| Packs are built in 64 KiB buffers and fetched in 1 MiB ranges | The same. Large allocations were not the main cause. |
| **Slabs of at least 16 KiB** | No purge in the run. jemalloc merges a smaller free extent with its neighbors only while it purges, so the heap had been decaying into 4 to 12 KiB holes. |
| A margin of 1/10, 1/24 and 1/14 of the heap | The cache ends at 1,067, 1,138 and about 1,090 MiB, against 1,160. With 1/24 a purge came after 30 s. 1/14 was kept, and still has a few while a bulk load runs at full speed. |

In three alternating runs of 30 s, the seconds from 5 to 19 with a read p99 above 50 ms fell from 8, 2 and 2 to 1, 2 and 3, the
last being the initial backlog on a busy host. Small-commit p99 was 123, 28 and 33 ms before, and 32, 24 and 30 ms after.
The read p99 of a whole run did not improve: 0.57, 0.67 and 1.2 s before, and 0.85, 0.78 and 3.5 s after. The backlog of the cold
first seconds sets it, and the cache is now smaller at the start.

## Growth under reads

A scan makes the heap grow by 600 MB/s, and the threads that populate it then delay the reactors by 0.4 ms per fault. The figure
is the others' p99 during the scan over that before it, in local runs of `roofline/isolation.toml`, without those whose p99 before
the scan was above 0.5 ms.

| Variant | Ratio |
|---|---|
| Populate up to 2.5 times what is in use | 3.7, 3.9, 3.3, 3.1, 3.2 |
| No population on the reactors' CPUs while there are reads | 3.6, 5.2, 3.8. The first second was right, but faults on demand were worse. |
| **Up to 5 times, within 2 GiB** | 1.3, 1.05 |

That doubled the memory per idle database, from 21 to 41 KiB, so the larger margin now starts at 256 MiB in use.

A longer scan on a larger server outruns any margin, until the heap has been filled once.

The stalls of about 5 ms on the allocator's extent lock also come from growth: its metadata takes a huge-page fault under that
lock. With small pages for metadata, reactors waited 90 ms in 20 s, not 725 ms, but the median read took 0.15 ms, not 0.09, in both
of two alternating pairs. Huge pages stay.

A run with the resident size beside the p99 of each second confirms the cause. While the scan made the heap grow from 923 to 1,801 MiB, the
others' p99 was 0.71 and 0.69 ms. In the next two seconds of the same scan it was 0.22 and 0.24 ms, as it was without the scan.

## Shrinking the cache by address

With one memory pool, the cache shrinks whenever commits or jobs need memory. On `reference-disk` it evicted scattered blocks, so large allocations
found no room: 320 MiB of the heap were holes, while 295 MiB were mapped beyond it. The resulting purge left 2 to 4% of the memory in huge pages.
64 MiB more headroom, with a heap that was 60 MiB larger, changed nothing.

jemalloc prefers the lowest free address. After a loss of a sixteenth, the cache therefore evicts the entries with the highest addresses, whatever their worth.
In the six later runs that were sampled, some deeply overloaded, 99% of the memory stayed in huge pages. The cost is that a sweep evicts useful entries.
[Defragmentation](page-versions.md#what-each-change-gave) later replaced the sweep for losses below a fifth.

A compaction also kept its version of the layer map, and with it memory layers that were flushed and no longer counted. It now drops them.

## A host that takes memory back

On a machine that keeps its memory, `reference-resident` is as fast as in 0.1.0. On one that returns free memory to its host, both releases
miss its thresholds in the first 10 s, and bulk commits are now often much slower. These are runs of 15 s at `e5c94f9`, in varying order:

| Build | Large reads p99, ms | Bulk commits p99, ms |
|---|---|---|
| 0.1.0 | 7.3; 3.4; 1.2 | 66; 44; 34 |
| 0.2.0 | 11.3; 11.3; 0.99 | 1,026; 1,597; 33 |
| 0.2.0 without faulting in memory for a takeover | 0.42; 5.9; 6.6 | 33; 856; 960 |

The first round suggested that the second server's preparation for a takeover was the cause, and the other two refuted that. Two full runs
of 0.2.0 there met 8 and 5 of 16 thresholds. The cause is not known. A flush that waits for the memory of earlier local copies is the next
candidate.
