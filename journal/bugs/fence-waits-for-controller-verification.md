# Log servers without the store blocked the failover of a restarted controller

- **Found by** the author of [the previous fix](log-servers-without-store-access.md), a model.
- **Symptom:** two log servers lost their access to the store, and the page server crashed. If the controller restarted too, the databases were unavailable until the access returned.
- **Cause:** such a log server takes a fence from a heartbeat reply. It connects only to a controller whose process marker it has read in the store.
- **Fix:** while its header reads and its heartbeats fail, it also sends a heartbeat over a link on which only the controller checks the marker. It takes nothing but the fences from that reply.
- **Rejected:** a fence on the word of any sealer. A cluster on a copy of the bucket finds the members in the copied headers, and could stop the commits during an outage. Its controller would have to take a configured address.
- **Cost:** a controller at such an address, on a copy that has the log server's marker, can fence a log during an outage. The page server then restarts, and loses no commit.
- **Limit:** a log server that restarts without the store cannot confirm that store, and does not start. Two of them are [two failures in one ensemble](../limit-two-log-server-failures.md), for which the sealer must wait.
- **Test:** `log_servers_without_store_access_do_not_block_the_failover_of_a_restarted_controller`.
