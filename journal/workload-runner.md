# The workload runner

## Problem

The runner must send 150,000 reads/s and 480,000 records/s open loop, verify 5% of the reads against
a 12 GB log, and add much less than 1 ms of its own to any latency. It must also be divisible over
machines.

## Decisions

**One Poisson process per stream and database**, in a heap per thread. The alternative, one process
per stream that draws a database and hands the arrival to that database's thread, puts a
cross-thread wake-up into every latency. The two are statistically the same, and the first makes the
arrival times independent of the thread count. Shards on several machines then needed only a
partition of the databases and a common start time.

**Records are a function of a seed.** The sender keeps one page number per record. Verification runs
after the timed part and replays each sampled page once, in LSN order. Keeping the sampled pages
would take 3.7 GB at the reference load, and 74 GB with `verify_fraction = 1`, so a 128-bit hash
stands for each. Verifying during the run was rejected without a trial: it competes for CPU, and a
read at a past LSN needs checkpoints.

**Every sample is kept** (8 bytes), not histograms. Thresholds have arbitrary windows and partitions
by database and second, and pauses are known only once an action has ended.

**Pacing** uses a `timerfd`, and polls for the last 0.5 ms when the thread has its own CPU. Median
send lag was 0.002 ms with polling (150,000 reads/s, 16 threads) and 0.096 ms with the timer alone (a
debug build at 1,400 operations/s), so these two figures are not a controlled comparison.

**Ambiguous points of the format** were settled toward the stricter result: a timed-out operation
still gives a latency sample, an operation already outstanding at an action's start counts toward
its pause, and a partitioned threshold with no partition of 1,000 samples fails.

## What went wrong

The first full reference run shared the machine with a load average of 90. The generator's send lag
reached 22 s at p99, and the run said nothing about the server. CPU affinity keeps the runner's own
processes apart, but does not keep other programs off their CPUs. `nice` did not help much, because
the kernel's autogroup scheduling ranks processes only within a session. Even with a higher autogroup
weight, p99 send lag stayed at 3 to 4 ms on that machine while the median was 0.002 ms. Read the send
lag before any other figure.
