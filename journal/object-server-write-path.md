# The write path of the object server

## Problem

Every commit waits for one PUT. The reference load sends about 700 log segments/s (30 KB to 1 MB,
200 MB/s) and 300 MB/s of 32 MiB layers to a single-queue virtual disk, from which page servers also
read. The goals were a segment p99 of 2 to 3 ms under that load, 0.4 ms when idle, and a read p99
below 2 ms. **The read goal is met. The two write goals were not reached in these measurements.**

## Conditions

A 32-vCPU AMD EPYC Firecracker VM; ext4 without a journal, mounted with `discard`. Compilers and tests
ran on the same machine throughout, with 2 to 140 runnable threads. `nice` did not isolate the runs, so
the later ones used `chrt -r 1`. Variants were alternated, and all runs of a quoted series are listed.
Medians are usable. A p99 can differ by a factor of 100 between runs, and supports only large differences.

`cargo run --release -p pagestore-object-server --example load -- DIR` produces the load, with four
8 KiB direct readers beside it. The rejected variants were temporary patches and are not in the history.

## Layout

System calls alone, one thread, one run of 300 writes, p50 in microseconds:

| Layout | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| Create, buffered write, `fdatasync`, rename, sync of the directory | 755 | 711 | 1,785 |
| The same with `O_DIRECT` | 719 | 497 | 1,507 |
| Direct write to preallocated space, `fdatasync` | 238 | 199 | 794 |
| Direct overwrite, `fdatasync` | 128 | 151 | 576 |

A file that is named by its key needs a directory operation per PUT. With the key in a header, files
can be created ahead of time and reused. The price is that `ls` shows no keys, that start-up reads one
block per object, and that an object takes at least 8 KiB. An append-only log would have the same write
cost and would need compaction, so it was not built.

Under the full load, each row changing one thing (ms, three runs of 3 s):

| Variant | Segment p50 | Segment p99 | Layer p50 |
|---|---|---|---|
| Spare files, reuse, buffer pool, pieces yield | 1.68, 1.35, 1.29 | 642, 3.8, 7.9 | 74, 64, 56 |
| Create a file and sync the directory per PUT; unlink on delete | 21, 16, 63 | 156, 118, 315 | 136, 114, 190 |
| Spare files, but unlink on delete | 1.83, 335, 1.77 | 7.7, 560, 6.8 | 79, 404, 85 |
| No buffer pool | 1.44, 2.22, 1.44 | 7.9, 449, 10.8 | 64, 117, 60 |
| Pieces do not yield to small writes | 1.41, 1.28, 1.63 | 47, 4.3, 87 | 41, 41, 45 |

The layout is a clear gain, and reuse is worth about 0.4 ms. The gains of the buffer pool and of
yielding are within the noise, and yielding makes a layer upload about 50% slower. Yielding was kept
because timers inside the server showed a p99 for write plus sync of 1.4 ms with it and 5.2 ms without
it, in the one pair of runs on a fairly quiet machine; two noisier pairs showed the opposite. Measure
both again on a quiet machine.

## Pacing of large objects

| Variant (earlier series, under `nice`) | Segment p99 | Read p99 | Longest read |
|---|---|---|---|
| One 32 MiB write | 48, 57, 33 | 1.5, 2.4, 1.1 | 36, 31, 24 |
| 512 KiB pieces that yield, one in flight | 4.6, 9.5, 3.2 | 0.6, 1.0, 0.6 | 6.7, 10.6, 2.6 |

With pieces of 256, 512 and 1,024 KiB, the layer p50 was 89, 55 and 56 ms in the first round.

One piece in flight was a mistake: the disk idles while the permit passes to another thread. On a
saturated CPU, layers fell seconds behind. With two in flight the segment p50 is the same (1.52 and
1.63 against 1.48 and 1.58 ms), and at 1.3 GB/s of layers their p50 was 82 and 57 against 78 and 341 ms.

## Stalls that were not the disk

- **Growth of the descriptor table.** In a process with threads, the system call that takes descriptor
  256, 512, 1,024 or 2,048 blocked for 17 to 36 ms. A stall opens more connections, which causes the
  next one. `raise_descriptor_limit` now grows the table once at start-up.
- **File creation** took 30 to 40 µs in most runs and 1.2 ms in one. The suspected cause is that ext4
  without a journal skips recently deleted inodes one by one; it was not profiled. It would also explain
  the per-PUT creation row above, which may be much better on another file system. Surplus files are now
  truncated and kept for another 10 s, and the reserve of empty files is filled before the server listens.
  One of the six full-load runs since then had a p99 of 123 ms, which is unexplained.

## Threads

Each connection has a thread that makes blocking disk calls. This avoids two thread wake-ups per
request, and makes a commit impossible to cancel. A shared runtime with a blocking pool was not built.

The injected latency is a `nanosleep`, because tokio rounds timers up to 1 ms. With 5 ms injected, the
p50 rose by 5.16 to 5.38 ms. With a busy wait for the last 120 µs it rises by 5.18 to 5.23 ms, a small
gain. The remainder was not located; the client also wakes from a longer idle period.

## Result

Final code, three runs, with 10 to 54 other runnable threads (ms):

| Load | p50 | p99 |
|---|---|---|
| Segments under the full load | 1.55, 1.51, 1.56 | 3.2, 4.1, 4.6 |
| Disk reads under the full load, 19,000/s | 0.16, 0.17, 0.15 | 0.70, 0.73, 0.68 |
| 4 KB segments alone, 700/s | 0.97, 1.02, 0.98 | 2.4, 2.7, 3.3 |
| The same with 5 ms of injected latency | 6.15, 6.25, 6.20 | 7.3, 8.7, 7.9 |
| Manifest CAS by 32 writers: 8,200, 8,900 and 8,500/s | 3.7, 3.4, 3.4 | 7.8, 6.3, 9.4 |

The client used 0.48 to 0.56 cores under the full load, and about 150 µs per request in the CAS runs.
Its profile is flat, with allocation at the top. The idle PUT takes 1 ms although its system calls take
0.13 to 0.24 ms, so the next things to examine are thread wake-ups and a direct hyper client in place of
`object_store` and `reqwest`.

## Log packs on a slow disk

Up to 48 packs of 1 MiB can be ahead of a segment in the disk's queue. Letting only two write at a time was tried, in three
alternating runs after filling the disk with 14 to 20 GB. Small-commit p99 was 102, 22 and 498 ms with it, and 874, 26 and 26 ms
without. The disk's slow phase began in some runs and not in others, which decided each figure. In the one run that was slow
throughout, segments still waited for hundreds of milliseconds, so it was dropped.
