# Local disk reads and writes

## Problem

The disk workload needs 60,000 to 100,000 random 8 KiB reads/s while layer files are written. The page cache counts
against the memory limit, and a hand-off to a blocking thread costs two wake-ups per read.

## Design

Reads use `O_DIRECT` at the device's own alignment (512 bytes here, so a page costs 8.5 KiB and not 12), through one
io_uring per reactor. The ring's driver is an ordinary task: it runs after the tasks that are already runnable, so their
reads share one system call. Multi-threaded runtimes and kernels that refuse io_uring use `pread` on the blocking pool.
The last `close` of a removed file frees its extents, so it also runs on the blocking pool.

Writes go out in 256 KiB chunks, one at a time per file. That size is a guess and has not been compared with others.

## Measurements

`crates/platform/examples/disk_benchmark.rs`, 8 reactors, 64,000 reads/s offered, 400 MB/s of writes offered, three
alternating runs of 2 s. Compilers shared the machine (load average 13 to 25), so only the ranking is meaningful.

| Reads | Reads/s achieved | Process CPU per read | p99 | Written |
|---|---|---|---|---|
| io_uring | 55,000 to 64,000 | 38 to 45 µs | 52 to 399 ms | 58 to 124 MB/s |
| Blocking pool | 38,000 to 40,000 | 112 to 126 µs | 3 s (overloaded) | 142 to 189 MB/s |

The target p99 of 2 ms was not reached in these runs, nor at 32,000 reads/s without writes (p50 0.46 ms, p99 7.8 ms). One
writer reached 331 MB/s beside 8,000 reads/s: each chunk waits behind the queued reads, so a busy server needs several
files in flight or larger chunks. Both need measuring on an idle machine.

`--buffered-io` stays as a switch for file systems with slow direct I/O. On `reference-disk` at half its rate, its read p99 was 99,
67 and 56 ms, against 92, 3.3 and 3.7 ms with direct I/O.
