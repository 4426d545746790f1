# Submitting disk reads

## Problem

`reference-disk` needs 40,000 to 55,000 disk reads per second, and 70,000 in its first second. The disk gave about 75,000 beside its writes. Each read also took
four locks that all reactors share, and had a timer, a channel and a boxed future.

## What the device wants

`fio` on an otherwise idle 32-vCPU virtual machine: io_uring, direct I/O, a 3 GiB file, 4 jobs of depth 32, three runs of 2 s.

| Random reads | Thousands per second | Time in the submission, µs |
|---|---|---|
| 6.5 KiB at multiples of 512 bytes, as the server did | 94; 75; 80 | 16.1; 16.4; 16.6 |
| The same with registered buffers | 96; 82; 99 | 14.8; 16.7; 14.4 |
| The same with registered files too | 101; 80; 101 | 16.0; 14.0; 16.2 |
| **8 KiB at multiples of 4 KiB** | 114; 109; 128 | 14.9; 14.8; 14.2 |
| **12 KiB at multiples of 4 KiB** | 102; 102; 103 | 18.4; 15.6; 17.4 |
| 1 KiB | 107; 113; 122 | 11.3; 11.4; 12.3 |

The guess had been that aligned reads need pages that are stored aligned, and so a new file format. They do not: a compressed page covers two or three blocks, and
even three aligned blocks are faster than its exact sectors. The server now rounds each direct read to 4 KiB. In `reference-disk` it then read 515 to 635 MiB/s instead of 303 to 416.
A device that is limited by its bandwidth would lose by that. None was measured.

Registered buffers were not built. Their gain is within the noise above, and pinning the buffer is 0.8% of a reactor's profile. They would need locked memory for each reactor.

| 40,000 reads/s, open loop: p99 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No writes | 0.39 | 0.59 | 0.31 |
| 241 MB/s in writes of 64 KiB, which reached only 189 and 154 MB/s in runs 1 and 2 | 0.52 | 0.75 | 0.40 |
| In writes of 128 KiB | 0.62 | 0.75 | 0.54 |
| In writes of 256 KiB | 0.68 | 0.97 | 0.32 |

The ranges overlap, and smaller writes cost more CPU. They stay at 256 KiB.

## What the reactor pays

Submissions were 12% of a saturated reactor's time, and the notification of the device 2.5%. These changes were measured only together with the
[slab of misses](batched-reads.md):

| Change | Reason |
|---|---|
| A ring charges its disk time only above four reads in flight, and reports its transfers every 5 ms | No shared lock per read |
| One stall timer per ring | No timer per read |
| Results go to an inbox of the connection | No channel per read |
| A batch of two reads gets a no-op as its third entry | The kernel notifies the device once per batch only from three entries. |
| A busy reactor collects a batch for 150 µs, not 50 | An idle one still submits at once. |
| `O_NOATIME` (added after that measurement) | The check of the access time was 0.5% of a reactor. |

A read goes into a buffer that the ring owns, and the cache copies the page. Reading into the cache's own extents would save no copy, since a block is unaligned
and compressed, and an abandoned read could then complete into a reused extent.
