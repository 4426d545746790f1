# Digests, timeouts and the start-up probe of the S3 client

## Problem

Uploads had no digest, so a block that was altered in transit was stored and acknowledged. Timeouts assumed 4 MiB/s, so no flush
completed at 1 MiB/s. Start-up checked only conditional PUTs, so a store that could not list or delete, or that cached reads, was found
out by the first failover. `object_store` hides what is needed to fix these: response headers, `IsTruncated`, and the progress of a body.
The client therefore gives it its own HTTP transport, and keeps the library for signing, credentials and XML.

## Digest

| Option | Result |
|---|---|
| CRC-32C | It is the same for every envelope. |
| Always a signed SHA-256 | Every store verifies it. An earlier loopback test of a 64 MiB PUT took 64 ms with it, 33 ms with CRC-64/NVME and 21 ms with neither. |
| Always CRC-64/NVME | The object server of 0.1.0 ignores the header, and so may other stores. |
| **Both, until a response confirms the CRC** | Chosen. It needs no option and no extra request. |

MinIO 2025-01-20 confirms the CRC, and refuses a wrong one with `XAmzContentChecksumMismatch` where Amazon documents `BadDigest`. Both
have status 400, and both must be retried.

## Timeouts

Restarting a timer whenever the socket accepts bytes is enough for downloads and not for uploads. Socket buffers take several MiB at
once, and the sender sees nothing while they drain. A low fixed rate would cover that, but would let a stalled 1 MiB pack wait for half a
minute on a fast link. So the allowance for buffered bytes starts at the old 4 MiB/s, follows the rate measured on the same upload, and
halves after a timeout, as TCP's retransmission timer doubles. An upload that fits in the buffers gives no measurement, so on a slow link
the first few of those still time out.

## Probe

Each read of the probe is sent before and after a change, because a cache can only be stale about what it has seen. A unique query
parameter on every GET would defeat caches altogether, but the library signs before the transport sees the request. A server that restarts
itself skips the probe: a denied DELETE should not keep a server that ran a moment ago from serving.
