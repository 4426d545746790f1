# Purged parts of huge pages stayed charged to the cgroup

**Who found it:** the model that timed the fixes. In one of three runs of `refusals/reference-disk`, the kernel killed a server with 2,048 MiB during the initial load.

## Cause

One of 36 repeated loads, with a log line for each check of the memory thread, was killed again. The kernel's report had 1,900 MiB resident, 18 MiB of kernel memory and no page cache,
but a charge of 2,048 MiB. Only 144 MiB were still mapped as huge pages, and the last log line was the one that started a purge.

The purge returns free ranges with `MADV_DONTNEED`. If a range covers a part of a transparent huge page, the kernel unmaps that part and defers the split of the page. Until then the whole page is
charged, and the unmapped part is charged a second time when the allocator uses it again. So a purge lowered the resident size, which the server watches, while the charge rose. The kernel splits
such pages when the cgroup is at its limit, but not always soon enough.

## Fix

The allocator's purge hook first applies `MADV_FREE` to the first and the last page of the range, which splits their huge pages at once.

Release builds ran alternately on 32 idle AMD EPYC vCPUs, with objects on tmpfs: three runs each, of seven initial loads. The cgroup was sampled every 3 ms.

| Figure | Before | After |
|---|---|---|
| Loads whose charge, without the page cache, came within 8 MiB of the limit | 12 of 21 | 0 of 21 |
| Highest charge, MiB | 2,047 | 2,024 |
| Charged but not resident, in loads with a purge, MiB | 101 to 360 | 25 to 35 |
| Kills | 0 | 0 |
| Duration of a run, s: median (range) | 93 (90 to 95) | 92 (87 to 94) |

The smallest margin is still only 24 MiB: a bulk load raises the resident size by up to 57 MiB beyond the threshold of the purge before that takes effect.

## What failed

The first guess was that the memory thread or the evicting reactor had been descheduled. Suspending either for 0.5 s at a time, in four loads each on a busy machine, gave no higher peak.

## Test

`a_purge_splits_the_huge_pages_that_stay_partly_in_use` in `crates/server/src/process/allocator.rs` reads the kernel's page flags after a purge. It needs root and transparent huge pages.
