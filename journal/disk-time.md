# Disk time and disk threads

## Problem

Reads were limited to 28 per reactor, and a pacer slowed senders when at least 500 reads of 32 databases were slow within 100 ms. Both fitted one
NVMe disk. A volume with 3,000 IOPS completes only 300 reads in that time, so the pacer never acted, and 168 reads in flight are a queue of 56 ms.

Blocking calls ran on tokio's blocking pool. A frozen file system filled it, and name resolution, which uses the same pool, stopped. Calls
that were still queued there ran after their database had shut down.

## Options for the capacity

| Option | Assessment |
|---|---|
| A probe at start-up, as Seastar's `iotune` | Not built. Cloud volumes and the kernel's throttle allow bursts, so a short probe overestimates them. A busy host would leave a low estimate forever. |
| Scale the depth by goal over mean latency | Not built. A reactor notices completions late when it is busy, so a CPU overload would look like a slow disk, and shrink the depth without end. |
| **Follow real transfers, and count only latency that is proven to be the device's** | Chosen. A read counts as slow only if the driver saw it incomplete after the goal. |

The model has two terms but one observation per interval. Each term takes the part of a correction that it had in the prediction. With a constant
mix the two are not identifiable, which is harmless, because only their sum for that mix is used.

The unit test in `cost_model.rs` moves one model between a simulated NVMe disk and a simulated volume with 3,000 IOPS and 125 MB/s. Within two
seconds of each change, utilization is above 95% at a mean latency below 1.2 and 4 ms. No real volume of that kind has been measured.

## Other decisions

- A write waits for its permits on its own disk thread. A background task would hold a granted permit until its executor polls it, and keep reads out meanwhile.
- Reads and changes have separate threads and stall separately, because a frozen or full file system still serves reads.
- The caller's future owns the content of a write. A thread that is blocked in the kernel retains one piece, not a whole layer.
- The tests block system calls through seccomp's user notifications. `fsfreeze` would need root and a loop device.

## Latency that the server does not cause

In `reference-production`, the move of a busy database made the reads of large databases wait for 2 s, during 4 s in which `disk_time_ns` was saturated. The destination writes to the same device.

The model took every latency above its goal for its own queue. If another process causes it, a shorter queue lowers the throughput and not the latency, the lower throughput becomes the next estimate, and the queue falls to its
minimum of 8. In the unit test, a latency of 1.5 ms left 4% of the device's throughput.

Each increase of the costs is now checked against the next interval. If the throughput has fallen by more than the square root of the queue's reduction, the increase is undone, and the next waits for 0.5 s. The test then has 75%.
The first version derived the throughput from the factor that it had asked for. The limits of the costs often allow less, so it undid increases on a slow volume too, and failed the older test.

**On the real disk this showed no gain.** In one run of `reference-production` each, on a busy machine, the reads of large databases had a p99 of 32 ms with and without it, and the second of the busy move 1.1 and 0.6 s.
The queue never fell below 56 transfers with it, or 22 without. So the guess was wrong for that workload: the device itself is slow during the move, and the writes must be paced. The check stays for the collapse that the unit test shows.
