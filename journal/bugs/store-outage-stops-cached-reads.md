# An outage of the store ended all reads after 30 s

Found by the tester of the SQLite and resend fixes, a model.

## Symptom

Without log servers, every read got `unavailable` from 32 s into an outage of the store, although the controller ran. Release 0.2.0 kept serving
cached pages.

## Cause

The [lease for reads](former-owner-serves-indefinitely.md) was renewed by an accepted heartbeat or a check of the log. A controller that cannot write
its catalog refuses heartbeats, so both failed together. The lease's test had a mock controller that always accepted them.

## Fix

A lease that is still valid is also renewed if every configured controller answers, and none is active: nothing can fail over then. A server keeps a
connection to each standby, because a first handshake needs the store.

## Rejected

Letting the refusal of the leader alone renew the lease would keep a server that is cut off together with a former leader serving without a limit.

## Cost

One idle connection per server and standby. If a configured controller is down during the outage, reads still end after 30 s, since it may be leading
on the other side of a partition. No narrower rule is safe: a refused connection can come from a firewall, a majority of the controllers excludes no leader because one CAS elects it, and an error from the store can come from the
server's own gateway.

## A controller that the server does not know

A tester of this fix, a model, partitioned a server with its only configured controller and purged its database through a replacement controller. The server
kept serving reads. Now each standby announces itself to the servers, at its start and every 20 s, for which it reads the catalog. A server that has heard of a
controller outside its configuration does not renew its lease in this way. It forgets that controller after a minute of accepted heartbeats without it.

No fix exists for a replacement that has never reached the server. The server and its controller then see exactly what they see in an outage of the store, so
they stop reads in both cases or in neither. The other side could only refuse every failover and purge until the lost nodes answer.
`reads_end_on_a_server_that_a_replacement_controller_has_never_reached` expects that failure.

## Test

`cached_pages_stay_readable_throughout_a_long_outage_of_the_store`, `reads_end_on_a_server_that_is_cut_off_with_its_only_configured_controller` and `a_former_leader_does_not_extend_the_reads_of_a_server_that_is_cut_off_with_it`
in `crates/controller/tests/cluster/standby.rs`.
