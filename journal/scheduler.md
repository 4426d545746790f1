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
