# The server's heap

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

The cost is that a server that uses 40% of its limit occupies all of it. An idle one stays small.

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
