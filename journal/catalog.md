# Catalog layout

## Problem

The catalog must hold 200,000 databases, load within 10 s, and take 1,000 creates and 1,000 deletes
a second, each of which records an intent and a completion. A failover changes 2,000 routes at once.
Two controllers may both believe that they are active.

## Options

The figures for the rejected options are estimates at 60 bytes per database; neither was built.

| Option | At 4,000 changes/s | Verdict |
|---|---|---|
| 256 shards, each updated by CAS | 47 KB per write, up to 190 MB/s | Too many bytes. With 4,096 shards the writes are small, but nearly every change is its own PUT. A takeover must also fence every shard. |
| Numbered log objects, written with create-if-absent | About 200 small PUTs/s | Trimming frees a name that a paused leader can then create, so it needs a sealing protocol like the commit log's. |
| One head updated by CAS, with recent changes inline and older ones in immutable chunks | About 200 PUTs/s of at most 30 KB | Chosen. Commit, lease renewal and takeover are the same write, so fencing needs no mechanism of its own. |

The cost is that commits are sequential: one takes 1.5 store round trips on average.

## Measurements

`cargo run --release -p pagestore-controller --example controller_load` against a real controller and
an object server on tmpfs with 5 ms added: 100 simulated servers, 200,000 databases, then 60 s of
1,000 creates/s and 1,000 deletes/s. The databases are never attached, so a delete calls no server.
The 32-core machine was shared with builds, so the tails say little.

| Run | Load average | Restart to ready | Peak RSS | CPU during churn | Create p50 / p99 | Delete p50 / p99 |
|---|---|---|---|---|---|---|
| Snapshots inside the commit | 40 | 0.85 s | 163 MiB | 1.4 to 1.6 cores | 32 ms / 0.4 s | 39 ms / 0.4 s |
| Snapshots in the background | 71 | 0.79 s | 225 MiB | 1.1 to 1.8 cores | 32 ms / 1.1 s | 38 ms / 1.1 s |
| The same | 129 | 0.56 s | 233 MiB | 0.6 to 1.2 cores | 39 ms / 2.3 s | 45 ms / 2.3 s |

The first run's tail was attributed to snapshots, which then blocked commits. Moving them to the
background gave no measurable gain. In the third run the object server's own `/health` took up to
1 s in the same seconds as the worst creates, so that tail is the machine's. The comparison needs
repeating on an idle machine.

CPU use at this churn misses the target of one core. A profile is flat: a third is kernel time,
mostly thread wakeups, and no function of the controller is above 2%. The churn causes about 5,000
object store requests a second, of which the catalog makes 200; the rest are manifests and purge
listings. Updating only the changed indexes made no difference above the noise.

On an otherwise idle machine with 4 vCPUs for the controller, and two threads for its own tasks, the
same churn took 0.72 to 1.02 cores. The p99 was 85, 84 and 1,300 ms for creates in three runs; the
cause of the third was not found.

## Names during an outage

Lookups first continued without a lease for as long as any server was in contact, so that an outage of the store would not
stop new clients. The independent check found the flaw: a leader that is partitioned from the store cannot tell that from an
outage. For about a second after the takeover it resolved a recreated name to the deleted id, which the client then kept.

| Option | Verdict |
|---|---|
| Confirm each lookup by name with a write | No clock is involved, but every HTTP read would wait for the store. |
| Ask the database's server | It may be partitioned too. |
| **Resolve a name only under the lease** | Chosen. Opening by name waits during an outage; routes by id do not. |

The repeated check found a second path: a resignation lets the standby take over at once, so the lease must end before it is sent.

## Listings from a former leader

Listings, the cluster status and lookups with an id still continued without a lease. The independent check saw a former leader
answer for up to 4 s after a takeover. No server verifies a listing or a protection flag, so those were wrong answers, not hints.

| Option | Verdict |
|---|---|
| Confirm each with a write | The status page's polling would add store requests, and a lookup by name would remain the weaker one. |
| Mark the answer as unconfirmed | Every caller would have to check the mark, and the default would stay wrong. |
| **Require the lease** | Chosen. It adds no request. The cost is that listings and the status page are refused during an outage. |

Reading the lease code found a third path to a stale name. The first lease of a term started when the response to the takeover
arrived, not when the write was sent. A controller whose response was delayed past the next takeover therefore began with a valid
lease and an outdated catalog. `a_delayed_response_to_a_takeover_grants_no_lease` reproduces it.

## Route hints

Lookups by id still needed no lease, so that clients find routes during a store outage. A checker then saw a former leader return a database 0.2 s after its
successor had deleted it. The documentation called that answer a hint, but nothing in the answer did.

| Option | Verdict |
|---|---|
| Refuse without the lease | A client that starts during an outage could not read. |
| Confirm with the owner | The owner may be partitioned together with the former leader. |
| A second request type for hints | A client would still take a former leader's hint although the leader is reachable. |
| **Refuse, with the route and page size in the refusal** | Chosen. Every successful answer is current, clients try the other controllers first, and the `requires_lease` flag is gone. |

An open database therefore holds only its id and page size, not a catalog entry. The independent check found 619 outdated answers before, and none in 245,861 after.
