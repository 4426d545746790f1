# The end of a store outage took a small server past its memory limit

- **Found by** the tester who checks the record of requests, a model.
- **Symptom:** a server with 256 MiB and 2,000 databases reached 299 MiB when the store returned. One with 128 MiB reached 164 MiB without any fault.
- **Cause,** from the code and without a heap profile: a checkpoint builds up to six packs of 8 MiB without a charge, and the numbers of concurrent attaches and evictions did not depend on the memory limit.
- **Fix:** those three limits scale with the memory limit.
- **Result:** 258 and 252 MiB in two runs; the second was in a cgroup of 256 MiB, and had the limit on evictions. The server with 128 MiB reaches 144 MiB, of which 35 are the executable, and survives in a cgroup of 128 MiB.
- **Later:** that resident size and the small margin at 256 MiB [have been fixed](smallest-memory-limits-did-not-hold.md), with a test of the resident size.
- **Cost:** below 4 GiB, checkpoints and merges write smaller packs, and so more of them.
- **Test:** none in the suite. Both cases need minutes and a release build.
