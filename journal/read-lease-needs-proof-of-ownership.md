# The read lease is renewed only by a proof of ownership

## Problem

A page server and its controller lose the store. A replacement controller that cannot reach that server fails its databases over and purges one. The server
still returned a page of it 45 s later, and would have for as long as the partition lasted. Release 0.3.0 [renewed the lease](bugs/store-outage-stops-cached-reads.md)
while every known controller answered that it was not active. That takes the absence of a known leader for the absence of any leader.

## Options

| Option | Result |
|---|---|
| Standbys announce themselves to the servers (0.3.0) | It fails if the announcement is lost in the same partition. It also needed rules for restarted standbys and for controllers on copies, one of which stayed a known issue. |
| A purge waits until the former owner acknowledges it | A destroyed machine never does, so every purge after a lost server would need an operator. Revocations and deletes would have to wait too. |
| A new controller must be known to all servers before it leads | The same: one lost server blocks the replacement of a controller. |
| Renew while a majority of the page servers report the outage | One CAS elects a leader, so the minority can have one. Forbidding its failovers would end those of two-server clusters and of a lost zone. |
| A longer lease, or an option | It moves the bound on the leak by as much as it gains. |
| Renew only by an accepted heartbeat or a check of the log | Chosen |

Only the first and the last were built. The server observes the same in an outage and in this partition, so any rule that keeps its reads must block the other side.

## Cost

Without log servers, cached reads end about 30 s into an outage of the store: in the simulated cluster a read succeeds after 29 s and is refused after 32 s. They resume
without a restart. Commits and status requests, and so every transaction that starts at the latest LSN, already stopped at once there.

With log servers nothing is lost, because two of them confirm the log. Reads continued for the 200 s of the test, half of it without a controller and one log server.

## Consequences

Deletions and revocations later began to [wait for the lease](former-owner-leases.md), and heartbeats then stopped renewing it.

- The announcements, the idle connection to each standby and the lease's own renewal loop are gone. The check of the log that runs every 2 s renews the lease.
- The lease and the detection of suspensions are one type. They keep two deadlines: one refuses reads, and the other holds back all output for one check.
  A single deadline of 0.5 s would refuse reads whenever a store request is slow.
- A `read_changes` with `may_lag` was checked only on arrival, and could answer after a wait of up to 300 s. It is now checked after its wait too.
