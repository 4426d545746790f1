# Downloads into a full local disk

## Problem

`small-disk.toml` has four times more data than disk. Its working set of about 400 MB shifts twice in 30 s, beside
500 reads/s that are spread over all other databases. The server downloaded 2 to 5 GB, not 1 GB, and after a shift
the useful downloads waited behind the others for seconds.

Two rules combined badly:

- A layer was downloaded after four reads if the disk had room. Each eviction frees a little more than it must, so
  there was always room, and each download caused the next eviction.
- Otherwise it was downloaded once its reads had cost as much as the download. The count never decayed, so every
  layer reached it. Recency has a resolution of 1 s, so a layer with 1.4 reads/s then looked as hot as any.

## Options

| Option | Verdict |
|---|---|
| Evict by decayed read frequency | It needs a shared counter on the path of cached reads, and new files have no frequency. Not built. |
| More concurrent reads from object storage | No gain; see [disk-overload.md](disk-overload.md). It treated the symptom. |
| **Keep LRU, and admit a layer only if it is read four times as often as the last victim** | Chosen. |

The victim's rate is the inverse of the time since its last read. That time grows while nothing is evicted, so a
disk that is full of stale layers admits anything, and the next eviction corrects the estimate. The disk counts as
full from a sixteenth below the eviction threshold. The two changes were not measured separately.

## Result

Alternating runs on fresh seeds, 1e0168b against 0ab515f. Times are p99 in ms.

| | Before | After |
|---|---|---|
| Downloaded, GB | 1.98; 3.09; 3.63 | 0.83; 0.85; 0.89 |
| Single reads from object storage, thousands | 35; 60; 77 | 19; 23; 24 |
| Hot reads | 89; 127; 202 | 6.2; 70; 59 |
| Other reads | 139; 150; 227 | 24; 194; 259 |
| Commits | 15; 17; 18 | 13; 42; 36 |

The two worse runs each had one stall, in the second of the first shift. That commit also unlinked files at once,
without shrinking them first, whenever 128 were waiting, and the discards probably stalled the disk. Such unlinks now
wait. [measurements-0.1.0.md](measurements-0.1.0.md) has the runs since then.

The second of a shift remains slow: all 30,000 reads/s go to object storage until about 400 MB have arrived.

## Taking turns at object storage

In that second, the reads of the other databases waited behind those of the hot ones for the server's 32 permits, and had the same p99.
A database now has at most one read in the queue for those permits. Local runs on two seeds, with p99 in ms:

| | One queue, four runs | In turn, two runs |
|---|---|---|
| Other reads | 210; 174; 186; 140 | 21; 17 |
| Hot reads in the worst second | 205; 180; 160; 153 | 449; 251 |

The hottest databases now bear their own backlog.
