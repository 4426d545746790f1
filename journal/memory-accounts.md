# Memory accounts

## Problem

Release 0.5.0 had 22 budgets for memory, whose capacities summed to over 1.5 times what the process could spare. A thread read the resident size every 10 ms and corrected the overcommit through the cache and through
a *spare* amount for large commits, and `divide_commit_memory` reduced five budgets by each other's use. Each combination that nobody had thought of was a bug: twelve in one round, and two known issues at 256 MiB.
Socket buffers were not counted at all, although cgroup v2 charges them.

## What filled the smallest server

[The flaky test](bugs/smallest-server-exceeds-its-limit-on-an-idle-host.md) ran with jemalloc's heap profiler, as a debug build on 24 CPUs. At the peak, just after the outage, in MiB:

| Part | Size | Was it charged? |
|---|---|---|
| The executable | 38 to 41 | No. It is 30 on tmpfs, which hides the failure. |
| Stacks, and the allocator's metadata | 19 | No |
| Commits in memory layers | 42 | 34. A page image of 4,096 bytes with its header occupies 5,120. |
| The log's tail | 25 | Yes, up to 100 ms late |
| Attachments | About 30 | 26 |
| Commits that wait for admission | 20 | 10. Each has a future of 3 KiB, and the same rounding. |
| Flush tasks that wait, 5 KiB for each database | 12 | No |
| About 350 connections to the store, and their requests | 28 | 21 |
| The allocator's caches of 24 workers | 12 to 18, from a run with `tcache:false` | No |

No single part was the cause. The budgets left 120 MiB for what has no permit, and more CPUs need more than that. A slow host hides it, because flushes and checkpoints then do not peak together.

## Options

| Option | Verdict |
|---|---|
| Fixed partitions, which never lend | The largest commit and an outage each need over half of the memory, so the cache would have had a quarter. Not built. |
| One fair queue per account | A compaction waits for the memory of a large read while it holds file buffers, and a final flush would queue behind compactions. Each such pair needs a rule against deadlock. Not built. |
| Admission by the allocator's active size | It needs no estimate, but is the old correction with another counter, and comes too late for a burst. Not built. |
| **Accounts with guarantees, and one lendable remainder, behind the existing fair queues** | Chosen. |

So the budgets remain as *resources*, but each is only the maximum and the queue of one use. A permit is granted only if its bytes are guaranteed, or have been taken from one atomic counter of lendable memory.
The rule that a consumer leaves a quarter of its usage free now applies to that counter too, so one slow holder cannot empty it.

An empty resource grants one permit even if nothing is lendable. That is the whole argument against deadlock: each resource behaves as before with a smaller capacity, and never with none.
The price is an *overdraft* of at most one permit per resource, during which nothing else is lent.

The bound is not complete. 60 MiB of the smallest server are a measured allowance for heap that has no permit. The allocator's commit hook enforces the total, by taking memory from the cache, and it can do nothing once the cache is empty.

## What replaced the resident size

The poll had also hidden three consumers, which now have a count or cannot grow:

- The arena's tags were stored in rows across slabs, so one slab of 64-byte extents could make 2 MiB resident, for good. Each slab now has its own pages for them, which are counted and returned.
- The kernel can merge the heap's purged pages into huge pages again. After the first purge, the heap gets no new huge pages.
- Pages of the heap that were faulted in ahead of their use are counted.

## Sockets

| Option | Verdict |
|---|---|
| `TCP_NOTSENT_LOWAT` | It does not limit bytes in flight, which is what a partition leaves. Not built. |
| A fixed `SO_SNDBUF` and `SO_RCVBUF` | An equal share is 16 KiB at 2,000 connections, which would limit a bulk sender to 16 KiB per round trip. Not built. |
| A permit for every send | A lock that all reactors share, for each response. Not built. |
| **An allowance per socket, a permit beyond it, and a sweep** | Chosen. A socket measures its queue with `SO_MEMINFO` once per allowance that it has sent. |

Receive queues cannot be reserved without giving up the kernel's sizing, so the sweep charges them up to 100 ms late.

## Result

| Check | Before | After |
|---|---|---|
| The outage at 256 MiB, peak resident MiB, debug builds, 4 or 5 runs at once on 24 CPUs | 236 to 248; up to 265 on an idle host with 32 | 235 to 242 |
| The same at a load average of 160 to 225 | Not measured | **6 of 21 runs exceeded the limit,** [which is open](bugs/smallest-server-exceeds-its-limit-on-an-idle-host.md) |
| 2,500 databases, 2,000 idle connections and commits of up to 58 MiB, at that load | 284 to 295 in a larger variant | 234 to 254 in ten runs |
| 300 stalled readers at 512 MiB, resident size and socket memory | Above the limit | 427 and 14 MiB |
| `reference-production`, peak charge of the two cgroups of 2,048 MiB, two runs on a busy machine | About 1,950 | 1,958 and 1,947; 1,960 and 1,943 |

The changes were not measured one by one. In the first run of `reference-production`, `connection_buffer_bytes` refused 1,160 requests, beside 274,000 refusals for the disk and the reactors. It is half as large as before.

## The heap of `reference-production`

The cache had about 1,300 MiB in those runs. The arena's limit decided that, and not the accounts, so only a smaller heap can enlarge it. The heap had 360 to 475 MiB, of which 25 to 60 were usually free.
These are two samples of one run's heap profile, in MiB:

| Use | Near the end | At the peak | Possible remedy; none is built |
|---|---|---|---|
| Unflushed commits below 16 KiB, and their indexes | 105 | 80 | None. They are charged. |
| The directory's leaves | 58 | 50 | None. They are charged to the cache. |
| The tables of the block cache | 47 | 68 | They were sized by the initial load, when the cache held only blocks, and seem never to shrink. |
| Receive buffers of connections to the store | 29 | 74 | hyper keeps 400 KiB for each connection that has had a long response. reqwest has no setting for that, and `hyper_util` has. |
| Commits that wait for admission | Under 2 | 30 | None. They are charged to `io`. |

Two purges ran in 95 s, and no allocation waited. The initial load left about 100 MiB free, which the reads' start then used. Its peak of 447 MiB was followed by 150 to 175 free MiB for 4 s.

Pacing the downloads of a moving database to 120 MiB/s gained nothing in one run: the worst second of the busy move had a read p99 of 2.7 s, against 0.6 s without it. Both runs shared the machine with builds, and had
other seconds above 1 s. So this is no proof against it, but it was not kept.

## What went wrong

- The first version of the accounts made the test worse: 244 to 263 MiB in five concurrent runs, against 236 to 248 for 0.5.0. It granted exactly what the plan allowed, and so exposed the missing charges above.
  A bound on permits is only as good as the charges.
- To let the largest commit succeed beside full attachments, its refusal first reserved memory for its retry, as an overdraft. `extreme_legal_requests_exhaust_no_memory_and_delay_no_other_database` failed at once:
  one client could renew that reservation forever, and other databases' reads were refused. Now only idle attachments are evicted for such a commit.
- I expected the tail's late charge to be the cause on a fast host. The profile showed no excess there. Its charge is now updated every 10 ms in an outage anyway.
