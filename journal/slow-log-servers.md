# Log servers that are slow, but not silent

## Problem

Any progress reset a member's only health timer. With two of three disks at 20 writes a second, commit p50 stayed at 340 to 370 ms beside two idle spares. With one slow member the listing showed three working copies, and the restart of another raised p50 to 4 to 15 s.

## Decision

The owner times one segment per member at a time, from its creation to its sync, which covers both a slow sync and a growing lag. It compares that with the fastest member, and reports a slow one through the existing list of suspects. The controller is unchanged.

| Option | Why not |
|---|---|
| A fixed limit on the latency | It depends on the disks and the load, and would suspect all three in an overload. |
| The controller compares the log servers' own sync times | It misses the network, and servers with different loads are not comparable. The members of one log get the same segments. |
| Compare with the median member | It misses two slow members, which is the case that delays commits. |
| Treat a slow member as failed | Two members in a distant zone would move the log between them and the store every 10 s. A second suspect therefore needs 250 ms, and a slow member still counts as responding. |

None of these was built. The ticks of an idle log do not count, since one slow sample would otherwise last.

## Result

In the script, both slow members were replaced. Commit p50 was 2.3 ms before the faults, 1.1 ms with one slow disk and 0.8 ms with two, in one run of a debug build on a busy machine.
If all three members become slow together, none is replaced. A replaced member is a candidate again after 10 s, but only if no other spare exists.
