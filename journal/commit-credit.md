# Credit for throttled writers

## Problem

A server refuses a commit after its bytes have arrived, and all behind it too. The writer halved a window of its own and resent them. In a fleet, clients sent up to 11 bytes per accepted byte to a throttled server.
With 80 writers on one machine they sent 4.2, and goodput fell to 0.66 of its peak, because the resends took the link.

## Options

| Option | Verdict |
|---|---|
| Leave the frame in the socket until there is room | The server does that for 750 ms. Longer pauses block the pings and reads behind it, and older clients close the connection. |
| A window in each acknowledgement | It changes the hot path's frames, and 80 idle writers with one commit of credit each already exceed the buffers. |
| A smaller window in the client | One commit per writer is too much already. |
| A request that waits until there is room | Chosen. Only throttled writers send it, and an older server's error counts as a grant. |

Only the last was built. The credit reserves no memory and no admission depends on it, so it cannot lose or reorder a commit. It only bounds the bytes that throttled writers have under way, to a third of the connections' buffers.

## Result

One simulated server has a link of 30 MB/s, three log servers and a follower. Commits have 256 KiB.

| At 3 times the capacity | Commits/s | Clients send, MB/s | Bytes per accepted byte, whole run |
|---|---|---|---|
| 60 writers, 0.5.0 | 14.6 | 15.1 | not recorded |
| Without credit | 14.6 | 14.2 | 1.82 |
| With credit | 22.1 | 7.9 | 1.20 |
| 12 writers with 4 MiB each, without credit | 19.6 | 11.9 | 1.67 |
| With credit | 21.6 | 7.4 | 1.25 |

With real processes, one run had 1.3 bytes per accepted byte, and 25 and 27 commits/s, where 8 waiting writers get 31. Most of the remaining excess is probably each writer's first refusal.

The guess was that the [congestion window](congestion-window.md) for commits would do much of this. It changes nothing in these runs, because the server's buffers fill before its link's queue does.
It matters when the link alone is the limit: one writer at 1.5 times a link of 10 MB/s makes a queue of 0.79 s without it, and of 0.34 s with it.
