# A server that alone could not read or list the objects of databases kept them

- **Found by** the tester who records clients' requests, a model.
- **Symptom:** one server's gateway failed GETs below `databases/`, or listings. Its databases stayed unreadable, and all servers stayed `active`.
- **Cause:** the only probe of reads was a GET outside that prefix.
- **Fix:** that probe is below `databases/`. After a failed listing, a server probes listings too until one succeeds, and they count like its reads. The other servers do so while any has a stall, so a shared fault causes no failover.
- **Rejected:** probing listings at all times, since each costs as much as a PUT.
- **Cost:** two listings a second per server and endpoint while any server has a stall.
- **Tests:** `server_is_failed_over_if_it_alone_cannot_read_or_list_the_objects_of_databases`, `healthy_servers_probe_no_listing`. Two tests in `destinations.rs` need a server that passes its probes but cannot attach, and now fail the keys of one database for that.
