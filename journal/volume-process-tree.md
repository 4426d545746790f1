# Ending all processes of a volume's command

## Problem

The supervisor and the guard each killed the command's processes when the other ended. After a `SIGKILL` of both, as from a kill by name, only the guard's direct child got its
parent-death signal. A daemon below it kept running with its caches. If it had closed its inherited descriptors, the instance lock was free too, so a successor started at once.
Waiting for the lease would not have helped, because nothing was left to pause the daemon.

## Options

Only the kernel can act after both processes are gone. None of the rejected options was built.

| Option | Result |
|---|---|
| A third process | The same kill reaches it. |
| A cgroup | Nothing kills its members when a process ends. A successor on the same machine could, but not one elsewhere. |
| A PID namespace with the guard as its first process | It needs privileges and its own `/proc`. `postmaster.pid`, `pg_stat_activity` and the socket's lock file would name ids that mean other processes outside, so `pg_ctl stop` would signal the wrong one. |
| A socket with `F_SETSIG` of `SIGKILL` for each process group | It needs an interception of `setsid`, and takes the command out of the terminal's foreground group. |
| `ptrace` with `PTRACE_O_EXITKILL` | Chosen. It needs no privilege, and keeps the ids. |

The cost is that no debugger can attach, and that each fork and each delivered signal takes a round trip to the guard, so a timer
that fires faster than that can starve its process. `--no-trace` is the way out. It is no automatic fallback,
because it reopens the gap. A probe before the fence reports a machine that forbids tracing.

Tracing also replaces the seccomp listener for `sync`. A signal could interrupt a call that waited for the listener, and `sync` then returned as if it had succeeded.
No signal except `SIGKILL` ends a tracee's stop. The limit of one listener per process, and the need for Linux 5.7, are gone too.

## What tracing changed elsewhere

- `SIGSTOP` stops a traced process only once the tracer has passed it on. With a stalled guard it stops one thread, so the supervisor signals each thread.
- An exiting process releases its locks *before* it kills its tracees. So the lock file names the guard, and a successor also waits until that is a zombie or gone.
- The guard attaches before the child changes its user, because a container's root usually lacks `CAP_SYS_PTRACE`.

## The model

`volume_lease` in `testing/protocol-model` has 15 mutations that each remove a rule, and one that suspends the machine. Each has a counterexample.
Writing it showed one missing rule: the reply to the commit of the instance record can arrive after the lease has expired, so the guard now checks the deadline before the command starts.

## What remains

Each had an expected-failure test. [The second](bugs/volume-answered-after-its-lease.md) and [the third](bugs/volume-sync-omitted-mappings.md) were fixed later.

- A resumed virtual machine can schedule the engine before a watchdog. Only a check in each of the engine's replies would prevent that.
- A rewind is an ordinary commit by a client that knows nothing of volumes, so it does not wait for a lease. A wait would add 11 s to each rewind of a running volume.
- No process learns of a `sync` outside the command.
