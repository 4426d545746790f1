# A server with a failed disk confirmed an older copy

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** without a controller, the only server's disk became read-only. The store was copied 4 s later, and the server committed for 8 s more. All nodes
  then confirmed the copy, and the durable LSN fell from 60 to 21.
- **Cause:** a later sentinel satisfies an earlier file, and only a controller could take a witness off the list.
- **Fix:** a node whose write fails or is stuck raises its own write time in the witness record, above that of its file. It then abstains in every later copy,
  and the other servers cannot confirm without it. A successful write ends that by itself.
- **Rejected:** taking the node off the list, which lets a server that has stopped earlier confirm the copy alone. Refusing a sentinel that is several renewals
  later would not cover the object server.
- **Cost:** A full stop during such a fault needs `cluster accept-store`.
- **Remains:** a copy from the 2 s after a failure, or the 6 s after the start of a stall. [No fix exists](../limit-copy-at-a-disk-failure.md) for that.
- **Test:** `a_server_that_cannot_write_its_file_confirms_no_older_copy`, `a_failed_disk_needs_no_operator_once_it_has_recovered`.
