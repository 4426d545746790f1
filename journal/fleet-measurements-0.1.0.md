# Fleet measurements of release 0.1.0

Moves, restarts, failures and scale, on one virtual machine and on separate ones. **No run here is at
the full rate of 150,000 reads/s per server**, because the test machines cannot carry it. No completed
run returned a wrong page or lost an acknowledged commit. [The journal](measurements-0.1.0.md#fleet) compares the
results with the targets; this page has the runs behind them.

## Test machines

They are AMD EPYC virtual machines on shared hosts. Objects are on tmpfs, with 5 ms added to each request.
Servers have `--pin-threads=false`, because they share their CPUs. Unless stated otherwise, the figures are
from commits `6233c4e` to `cc8f7fd`.

| Setup | Machines |
|---|---|
| One machine | 8 vCPUs for all servers, the object server, the controller and the generator, over loopback. Local caches are on tmpfs too. Reads run at a quarter of the workload's rate and commits at the full rate. |
| Separate machines | 15 servers with `--memory-limit 4GiB`, 6 or 8 object servers and 9 to 12 generators, each with 8 vCPUs; two controllers with 4 |

Three properties limit every figure:

- **The network is a user-space tunnel** with a round trip of 2 to 3 ms and about 65 MB/s between two
  machines. A bare socket server on 15 machines reached 803,000 reads/s in all. The runs use **45,000 or
  90,000 reads/s, which is 6% or 11% of that ceiling and 2% or 4% of the full rate, and 15,000 commits/s,
  which is 20% of the full rate**.
- **The hosts take CPU time away.** A typical machine lost 0.1 to 1 vCPUs as steal time. In nearly every
  run on separate machines, one lost more than 3 of its 8 for a while; this page calls it *starved*. Every
  log writes to every object server, so one starved object server slows all commits.
- **The baseline tail is long.** On separate machines with no action in progress, the slowest operation of a
  second takes 45 to 550 ms. A pause is the slowest operation in a window of over 5 s, so it includes that.

Speeds vary between runs, and up to twofold between machines. Three single machines became overloaded by
steal time, and their runs from then on are left out: restarts paused for up to 42 s there, a destroyed server
for 9.4 s, and a wake-up took 2.0 s.

## Moves

`workloads/moves.toml` on one machine, three runs:

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Worst pause of 45 moves, ms | 41 | 40 | 46 |
| Worst pause of 4 moves at 40 MB/s, ms | 101 | 87 | 116 |
| Longest such move, warm-up included, s | 1.7 | 2.1 | 1.9 |
| Read p99 of the moved group, 5 s before / after, ms | 1.6 / 2.0 | 1.6 / 1.4 | 5.1 / 6.2 |

In a fourth run, on a faster machine, that p99 was 0.7 / 1.6 ms. The other databases' read p99 was 2.1 ms over
the run, and 2.5 to 5.1 ms in the seconds in which the busy database began to move.

## Planned restarts

`workloads/rolling-restart.toml` on one machine. Each run restarts three servers.

| Databases per server, interval | Slowest exit of each run, s | Worst pause of each run, ms |
|---|---|---|
| 1,000, 9 s (the file) | 3.4, 3.2, 3.5 | 325, 243, 452 |
| 2,000, 12 s | 3.1, 3.1, 3.6 | 127, 163, 274 |
| The same, on another machine | 3.3, 4.6, 4.4 | 184, 2,495, 513 |

The machine was 3 to 14% idle during the slowest drains of the last two runs. For the same reason the
read p99 is 18 to 273 ms, where the file allows 10.

`workloads/fleet/rolling-restart.toml` on separate machines has 30,000 databases, 300 moves of active
databases, three moves of the busy one, and then a restart of one of the 15 servers every 10 s.

![Latency and throughput through the rolling restart of run B](../docs/images/fleet-rolling-restart.svg)

| Run | A | B (plotted) |
|---|---|---|
| Reads/s | 90,000 | 45,000 |
| Starved machines | A server around 40 s; object servers at 3 to 10 s and 90 to 108 s | An object server at 95 to 112 s |
| Move pause, p50 / worst | 28 / 484 ms | 24 / 198 ms |
| Worst move pause of the busy database | 876 ms | 473 ms |
| SIGTERM to exit, p50 / worst | 3.2 / 3.5 s | 3.2 / 3.4 s |
| Restart pause, p50 / p99 | 39 / 396 ms | 36 / 704 ms |
| Slowest operation of a small database, 12 restarts | 284 to 477 ms | 275 to 379 ms |
| The same, 3 restarts beside a starved machine | 680 to 750 ms | 655 to 1,170 ms |
| Slowest commit of the busy database | 4.1 s | 6.3 s |
| Read p99: all / worst second / worst database | 32 / 212 / 589 ms | 37 / 141 / 190 ms |
| Pages compared with the reference replay | 191,823 | 110,653 |
| [History checker](../docs/internals/testing.md#faults-in-real-processes): commits, moves, violations | 130,391, 3,219, 0 | 128,547, 3,278, 0 |

**The 40 MB/s database has almost no headroom on this network.** Its sender is open loop, so it falls seconds
behind beside a starved object server, and needs 20 s or more to catch up. In run A it was also 1 to 2 s behind
without one. Before its moves, a round of prefetch takes 2.4 to 3.9 s and a flush up to 0.7 s.

Databases that move after SIGTERM are not warmed up. A restarted server's databases had a read p99 of 7 to 62
ms before the restart, 38 to 90 ms in the next 5 s, and 40 to 228 ms while they moved back.

## Failures

`workloads/fleet/failures.toml` has 30,000 databases. One server is suspended for 10 s, one is partitioned for
10 s, and then the machine with the 40 MB/s database is destroyed. Detection takes 1.9 s of each pause.

![Latency and throughput through a suspension, a partition and a destroyed server](../docs/images/fleet-failures.svg)

The plotted run had 45,000 reads/s, compared 63,440 pages, and had no failed operation. The history checker ran
through the first two faults and found no violation in 39,316 commits.

| | Suspended | Partitioned | Destroyed |
|---|---|---|---|
| Pause, p50 / p99 / worst | 2.3 / 7.5 / 8.0 s | 2.2 / 3.1 / 3.7 s | 2.0 / 4.0 / 4.7 s |
| Pause of the 40 MB/s database | | | 3.2 s |
| Other databases' read p99, 5 s before / from the fault | 90 / 158 ms | 69 / 80 ms | 120 / 168 ms |
| Other databases' commit p99 | 170 / 380 ms | 157 / 152 ms | 202 / 237 ms |

One survivor was starved throughout. Its attaches took up to 5.4 s, and those of all others at most 1.1 s. A
failover raises the object servers' load from 9,000 to 21,000 requests in one second.

Three more runs had 90,000 reads/s, and used SIGSTOP for all three faults. The third server was then killed and erased.

| Conditions | Worst pauses | 40 MB/s database | Other databases' commit p99 at the third fault |
|---|---|---|---|
| An earlier commit of the same design | 3.2, 3.8, 3.5 s | 2.7 s | 160 / 208 ms |
| The generator of the busy database was starved at times | 3.9 s, not measured, 4.0 s | 4.0 s | 81 / 77 ms |
| Pinned threads; a starved generator during the first two faults | 13.3, 14.0, 5.6 s | 5.6 s; its survivor lost 2.6 vCPUs | 202 / 262 ms |

In the second of these, a fenced server died instead of restarting, and the history checker reported four
moves to it that timed out. The [likely cause](fleet-pacing.md#what-the-runs-found) is fixed; that run
predates the fix.

On one machine, `workloads/failures.toml` with 2,000 databases per server leaves only two survivors:

| | First machine, 3 runs | Second machine, 3 runs |
|---|---|---|
| Worst pause after the server is destroyed | 3.2, 3.4, 3.3 s | 4.9, 4.8, 4.4 s |
| Other databases' commit p99 before | 9 to 12 ms | 13 to 16 ms |
| From the fault | 135, 241, 165 ms | 587, 475, 459 ms |

The second machine was 9 to 16% idle during the recovery, and the p99 still reached 296 to 339 ms without the
busy database. The separate machines' baseline would hide a rise of this size in part, so **the 2x target is
not shown for a quiet network**.

## Rebalancing

`workloads/rebalance.toml` on one machine, at its full 30,000 reads/s and 3,000 commits/s. A second run differed
by one move.

| Time | Moves since the previous row | Reads/s on the three servers |
|---|---|---|
| Start | | 29,900, 300, 800 |
| 35 s | 24 | 11,500, 8,800, 9,200 |
| 60 s | 0 | 11,800, 8,800, 9,000 |
| 65 s, after other databases became busy | 0 | 29,100, 600, 300 |
| 90 s | 20 | 11,800, 8,900, 8,900 |
| 120 s | 0 | 11,800, 9,000, 8,900 |

It stops at 1.2 times the mean. The slowest read took 51 ms and the slowest commit 52 ms.

## 100 servers and 200,000 databases

`workloads/fleet/hundred-servers.toml` at 50,000 reads/s and 2,500 commits/s, with 100 server processes on 15
machines and 6 object servers. It compared 219,710 pages.

| Measure | Value |
|---|---|
| Creating and loading 200,000 databases | 32 s |
| Read p50 / p99 / worst second's p99 | 3.1 / 101 / 437 ms |
| Move pause, p50 / worst of 160 | 18 / 309 ms |
| 1,000 creates/s for 15 s, first commit included: p50 / p99 | 115 / 759 ms |
| 1,000 deletes/s at the same time: p50 / p99 | 89 / 460 ms |
| Controller CPU: steady / during creates and deletes | 0.13 / 0.80 to 1.02 cores, 0.88 on average |
| Controller peak memory | 164 MiB |
| SIGKILL of the controller to an active standby | 3.6 s |
| SIGKILL to active again, on a wildcard address (another run) | 3.5, 1.6 and 1.2 s |

The second purge of each delete, 45 s later, adds 0.15 cores, so creates and deletes that continue for longer
need about one core. The creates and deletes raise the object servers' load from 6,000 to 21,000 requests/s.

Three other attempts had a starved object server and [gave no report](fleet-pacing.md#what-the-runs-found). In
that condition the controller has used up to 2.0 cores and 633 MiB, and failed healthy servers over.

## Scaling

`workloads/fleet/scaling.toml`: closed-loop reads on servers with 1 vCPU, which the tunnel shares.
Each row is one run of 10 s, followed by the bare socket server on the same machines. These
figures predate commit `8a3171d`, and the object store had 8 servers.

| Servers | Reads/s | Share of linear | Bare socket, reads/s | Share of it |
|---|---|---|---|---|
| 1 | 7,700 | | 12,700 | 60% |
| 4 | 33,200 | 108% | 55,900 | 59% |
| 15 | 139,700 | 122% | 232,600 | 60% |
| 100 | 532,500 | 69% | 567,700 | 94% |

The first machine is slower than the average, hence the shares above 100%. At 100 servers the bare
socket itself reaches only 45% of linear.

## One server with 20,000 databases

These ran on one machine, at the workloads' full rates. The memory and exit figures predate commit `8a3171d`.

| Workload | Measure | Value |
|---|---|---|
| `fleet/idle-databases.toml` | Growth of resident memory per attached database | 28 KiB; 31 KiB on another machine |
| `cold-start.toml`, 6 runs | Slowest first read of 1,500 databases that exist only in object storage | 398 to 795 ms |
| | Other databases' commit p99 (the workload allows 25 ms) | 11 ms in one run, 28 to 50 ms in five |
| | Other databases' read p99 in the worst second (it allows 5 ms) | 6.1 to 15.9 ms |
| | SIGTERM to exit, with no other server | 2.5 to 6.6 s |

Both misses arise in the second of the wake-up. The generator shares the CPUs and its own send lag has a p99 of 69
to 125 ms, so the server's share of them is not known.

## Running it

[benchmarking.md](../docs/operations/benchmarking.md#existing-clusters-and-several-machines) explains the options. The runs on one
machine start the nodes by hand and pass `--controller`, `--node-command` and `--read-rate-scale 0.25`. For the
15-server runs, set `rate_per_s` of the `commits` stream to 15000, and on generator I run:

```sh
pagestore bench workloads/fleet/failures.toml --controller "$CONTROLLERS" --read-rate-scale 0.02 \
  --shard $I/9 --start-at $START --samples shard-$I.bin --generator-threads 4 --observe-actions
```

Run `fault-runner load` beside it, perform each action at its time, and then:

```sh
pagestore bench merge shard-*.bin --report failures.json
pagestore bench plot timeline failures.json --output failures.svg
```
