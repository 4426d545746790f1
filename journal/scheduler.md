# One fair queue for every resource

## Problem

Each shortage had its own semaphore or threshold. All were FIFO and none was bounded in time. At several times the read capacity nothing was refused
and p99 reached 9.8 s. Sixteen slow readers used up the connection buffers, and waiting reads were not charged at all.

## The order of service

| Option | Flaw |
|---|---|
| Virtual time alone | It equalizes what is granted, not what is held. A client that never releases its memory keeps getting more. |
| Least held first alone | With room for only a few permits, every waiter holds nothing, so shares and costs have no effect. |
| Smallest request first | Small requests starve a large flush. |

The queue uses virtual time among classes, and least held first among databases, with virtual finish time as the tie-breaker.

A fair order is not enough for memory: once slow clients hold all of it, a light one waits for every release. The dynamic threshold of
shared-memory switches (Choudhury and Hahne) keeps some free. Its factor 4 gives one database 80% of a resource, and makes sixteen greedy ones leave 1 MiB of 64.

## Reactor time

A permit per read would put a shared lock on the cached path. Only connections with a backlog enter the queue, as only bulk flows do in `fq_codel`.
The queue of an overloaded connection used to be in its socket, where a request has no age. Input now has its own quantum, so that the server sees and refuses the excess.

## A wrong guess

One timeout of 50 ms seemed right for all resources. A fault run then had 48 concurrent cold reads refused by an idle server, because a store request
takes about that long. That resource now lets a burst of up to 1,024 requests wait.

## Overload, measured

The first design passed its simulated tests and failed `workloads/capacity/overload-*.toml`. Each figure below is from one run, shortened to about 20 s, on 2 CPUs.
The host was noisy in the first three rows, with an idle read p99 of 3 to 4 ms. Goodput is the reads within 100 ms, relative to the peak.

| Reads | Goodput at 80,000/s and 400,000/s | Refusal p99, ms |
|---|---|---|
| As it was | 43%, 15% | 617, 731 |
| Fair queuing of all turns under contention; overload detected by queue growth; a length limit; encoded refusals | 80%, 36% | 65, 93 |
| A read window in the client; no new fetches while earlier ones are unpolled; turns charged by counted work | 97%, 69% | 70, 107 |
| A quieter host, a faster read path and pinned threads | 97%, 164% | 75, 25 |

- A connection that a disk completion woke had no backlog, so 64 heavy ones bypassed the queue.
- Letting every overload pass as a burst for 500 ms makes a p99 of 100 ms impossible. A burst stops growing, and an overload does not.
- Cheap refusals were not enough. About 30% of the profile was the kernel freeing one packet per request, which only the client can avoid.
- Charging a turn its duration was a mistake. A commit wakes a thread that preempts the reactor, so a light database looked heavy, and had a p99 of 30 ms.
- Refusing all new reads of an overloaded database was another: with the disk as the limit, it also refused the cache hits. And a client retried each read of its
  backlog every 2 s, so a lasting overload of 1.2 times produced about as many refusals as reads.

For commits, thread priorities and slices of 100 to 300 µs were tried on a running server. The others' read p99 stayed between 4 and 30 ms. A scheduler trace showed both reactors
and the foreground threads on one CPU, in slices of up to 7 ms. With one CPU for the reactor alone, the p99 of a typical second fell from about 35 ms to between 2 and 6,
partly through a quieter host. That is still ten to twenty times the idle figure.

The generator of extreme inputs found delays of 200 to 500 ms: many replay slices in one turn, and 4 MiB of JSON decoded on a reactor. The second is gone. Ending a turn after one slice did not
remove the first. [extreme-inputs.md](extreme-inputs.md) has its causes.
