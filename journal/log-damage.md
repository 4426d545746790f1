# Lost stores, damaged logs and large commits

## A store that comes back empty

An object server restarted on an empty directory for 8 s got 40 commits acknowledged, which were gone when its disk came back. A segment
is a create-if-absent, and that succeeds best in an empty store. Packs and checkpoints had the same fault in a worse form: a checkpoint's
packs could go into the empty store, and its CAS could then trim the real segments in the restored one.

| Option | Cost | Verdict |
|---|---|---|
| Read the header after each write | a second round trip for every commit | rejected without building it |
| Read it beside each write | twice the log's requests, 800 more a second under load | rejected without building it |
| Read it beside a write after any failed write, or if the last read is 50 ms old | 43 to 52 GET/s beside 210 pack PUT/s on a 30 ms store | chosen |

The choice assumes that a store cannot be exchanged within 50 ms without failing a request. The built-in object server does not rely on
that, because it checks the cluster id itself. The write and the read are retried as a pair. With the bucket's own retries, the PUT could
reach the empty store and the GET the restored one.

A store that fails only GETs should not stop commits. The first attempt accepted a write that had succeeded three times. That never
happened, because a repeated create needs a GET to recognize its own bytes. A listing of the header's key is now the fallback.

## A hole and a damaged last segment

The sealer asked only the last segment whether a hole had been durable, and ignored it if it did not decode. It now reads every object
above the hole, and a damaged one counts as proof. The same review found that a header rolled back to version 0 gave an empty log.
The listing that the sealer already has shows the newer checkpoint.

No checksum of the log is taken over a whole envelope, so none is constant. A checksum of the checkpoint in the header was left out:
the checkpoint names its log and number, and that key never has other content.

Salvage was first planned as "end the log at the hole". That discards the later commits of all databases for one lost segment. Following
each database's chain of `previous_lsn` instead keeps them, and also handles a lost header and duplicates without further cases.

## Large commits

The reader joined a commit's fragments in memory. Returning parts needs to know beforehand that the commit is complete, and the index of
release 0.1.0 does not say. A stream is a prefix of what was appended, so only its last commit can be incomplete, and one read of the last run
decides it. That also avoids downloading an incomplete 1 GiB commit.

The decoder matched fragments by their header alone. An attempt id in each fragment would need a new format. Appends are never
withdrawn, so the decoder now requires consecutive batch indexes and reports anything else.
