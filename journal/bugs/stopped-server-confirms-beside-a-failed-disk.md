# A stopped server confirmed an older copy beside a server with a failed disk

- **Found by** the tester of tokens and restores, a model.
- **Symptom:** the owner's disk failed, the other server was killed, and the store was copied 1.5 s later. The owner kept committing. All nodes then confirmed the copy, and the durable LSN fell from 57 to 28.
- **Cause:** a controller listed a server that cannot write its file without a time, and the quorum ignored it. The stopped server stays listed for 3 s, and confirmed alone.
- **Fix:** such a server reports a write time that its file has not reached, with or without a controller. It therefore abstains, and the page servers have no quorum while it is listed.
- **Rejected:** counting every server without a time as an abstention. Servers of release 0.3.0 send none, so a full stop during that upgrade would need an operator.
- **Cost:** without log servers, a full stop while a running server's disk has failed needs `cluster accept-store`. No rule can avoid that: the copy and the disks equal those after a power loss at the time of the copy.
- **Test:** `a_stopped_server_confirms_no_older_copy_beside_a_server_with_a_failed_disk`. Two tests named `a_failed_disk_needs_no_operator_…` replace one that had demanded the unsafe confirmation.
