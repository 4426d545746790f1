# Evicting attachments

## Problem

A database stayed attached until it moved, its memory was charged to nothing, and three passes visited every attachment each second. 98,000 idle databases took
2.9 GiB of a server with 2 GiB, and 3.9 CPUs.

## Decisions

| Question | Choice | Rejected, without being built |
|---|---|---|
| What is an evicted database? | One that is released to its own server. A restart and a creation leave that state too, so moves, failovers, deletions and backups already handle it. | Dropping only the memory, under an owned manifest. It saves a CAS, but the next attach would take it for a crash, suspend the expiry and search for orphans. |
| What is charged? | 12 KiB, and 1 KiB per layer. A counting allocator gives 10,624 bytes for an attached database with one layer. The figure per layer is an estimate. | |
| How much may attachments take? | A quarter of the shared memory | The first values were a sixth and 20 KiB. By those, `capacity/many-databases` would have kept under 12,000 of its 20,000 active databases. |
| What if all are busy? | An attach waits, and displaces ever more costly victims. | A refusal would let long polls exclude all other databases. |
| Who erases expired history? | The server keeps a due time per evicted database. | A field in the manifest, which the controller reads. That scales further, but needs a format change and a way to tell the controller. |
| How is activity noticed? | The first request or task after a check sets a flag and queues the database. Later ones load that flag. | A timestamp per request, which writes a shared cache line on every read. |

## What failed

The simulation's `eviction` profile has memory for one to three attachments. It found no lost commit or wrong answer, but maintenance that never finished. An engine test found the second row.

| Fault | Fix |
|---|---|
| 7 of 300 seeds leaked an object. An interrupted cleanup was resumed after 60 s, and the attach then started the delay of the orphan sweep again. | The schedule of the sweeps survives an eviction, and is never postponed. |
| A parent never deleted a layer that its branch had dropped. The sweep found it, but the rate limit on reading branches delayed the deletion beyond the next eviction. | A sweep may read the branches at once. |
| In 1 of the next 1,400 seeds, databases that were attached for maintenance evicted each other before it began. | Such an attach interrupts no other maintenance. |

An attachment starts an erasure when it sees the erasure period change. One that is attached just after that change would never see it, so the record also has the last period.

## Result

With one commit to each of 60,000 databases, a server with a limit of 512 MiB peaked at 336 and 328 MiB in two runs of a debug build, still with the charge of 20 KiB.
An idle attachment is checked 10 times in 10 minutes instead of 600.

An eviction costs a CAS and a flush, and the next request an attach. A server whose active databases exceed the limit now serves them slowly, where it used to take their
memory from the cache. The sizes of evicted databases do not count for rebalancing, like those of databases that nobody has used since a restart.
