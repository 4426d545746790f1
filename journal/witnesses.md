# A store is used only once it is confirmed

## Problem

Release 0.3.0 served from any store of its cluster until a node objected, and created a cluster in any empty bucket. Four scripts showed it, each by a durable LSN that
fell or by a commit to an empty database:

- an older copy of the object server's directory at the same path;
- a copy from after the log servers had stopped, with an empty page server;
- a copy made in key order, with current sentinels and older data;
- an empty bucket with empty disks.

Earlier fixes had each added a detector: refusal objects, a wait for renewals, a 10-minute confirmation period, a hash of the directory's location, and a location
record per server. None could finish the job, because a deliberate restore and an accident left the same disks and messages. Only an operator can tell them apart.

## Decision

Invert the default. A node waits until a running node, the witnesses or an operator confirms the store, and any sentinel file can veto it.
`docs/internals/store-identity.md` has the rules.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who counts the witnesses? | Any waiting node, from one listing of empty objects | Only the controller, over the network: a single page server could not restart without it, and two waiting controllers behind a load balancer would split the votes. One readable object per node: a GET per pair of nodes. |
| How does a running node confirm another? | The existing handshake, and an answer in the store | Only the store: each restart would wait for a poll, and nodes of 0.3.0 would not answer. Only the handshake: a controller that starts after page servers with new addresses would never find one. |
| How do running nodes learn of a veto? | Controllers poll. Other nodes poll only while no controller accepts their heartbeats. | Every node polls each second, which adds requests to idle nodes. |
| How long does a veto last? | Until an operator decides, or its node finds the writes | While its node runs: a crash of that node would count as evidence for the store. |
| Does every veto stop running nodes? | Not one from a node that knows the current run | Always: a disk from a restore test, or one lost log header, would stop a cluster that has checked its store without a pause. |
| What exposes an old disk? | The controller lists the write time that each node's files have reached. | A comparison of catalog versions, which needs slack that depends on the load. |
| Does a change of the run id confirm a waiting node? | No, only its own compare-and-swap does. | Yes, which would be faster: but a restore that is still copying objects changes it too. |
| What does an empty list confirm? | Nothing | Everything: a copy from just after `cluster init` would be an empty cluster again. For the same reason, a repeated `cluster init` overrules no file. |

## Wrong guesses

- **"A majority of the listed log servers, while the log names an ensemble" is not enough.** The model found this in 16 steps: two log servers are restarting when the list is
  stored, so it has only the third. That one stops, the other two carry the commits, and the third later confirms the copy alone. Two members of each open log's ensemble must confirm too.
- **The list does not name every log.** A page server that restarts while no controller runs has an unlisted log, which needs no log server. Its process marker names it, so the check reads those too.
  That is a request per page server, so page servers leave this check to controllers and log servers.
- **The new rule is not less code.** Without tests, the files of these checks had 1,442 lines and now have about 2,300. The checks of running nodes had to stay, and the list, the exchange of verdicts
  and the acceptance are new. What went is three of five HTTP headers, and every rule that depended on a period or a path.
- **Recovery depended on log servers that start unconfirmed.** After the loss of the log bucket they veto the store, no controller may run, and they hold the last commits.
  `cluster recover --accept-store` confirms the store for them.
- **Harnesses started one node after another, and waited for each to be healthy.** With two witnesses, the first never is. That is an upgrade step.
- **`pagestore dev --port 0` changes the endpoints at every start.** A local cluster knows that no further node will start, so it accepts the store unless one of its nodes objects.
- The model with three writes and two lost disks did not finish in several minutes in a debug build. Two writes and one disk find every mutation.

## Measurements

Debug builds, on a machine that other jobs loaded to many times its CPUs:

| Check | Result |
|---|---|
| 96 simultaneous kills of all nodes and the store under commits, a third of them during a start; object server and MinIO, with and without log servers | No command was needed, no node vetoed, and no LSN repeated. Commits resumed 1.1 to 1.7 s after the last start in the median of each setup, and after 11.3 s at most. |
| 300 simulated servers that start at once after a power loss | With three log servers, 8,185 requests for verdicts and the record, or 27 per server. None in 10 idle seconds afterwards |

## Not done

The pairing of a log bucket with its main bucket stays a separate record. An operator who accepts a copy of the main bucket for a test must still be kept from sealing the live logs.
