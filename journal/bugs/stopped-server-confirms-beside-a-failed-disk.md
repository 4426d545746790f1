# A stopped server confirms an older copy beside a server with a failed disk (open)

- **Found by** the tester of tokens and restores, a model.
- **Symptom:** the owner's disk failed, the other server was killed, and the store was copied 1.5 s later. The owner kept committing. All nodes then confirmed the copy, and the durable LSN fell from 57 to 28.
- **Cause:** a controller lists a server that cannot write its file without a time, and `check_quorum` ignores it. The stopped server stays listed for 3 s, and confirms alone.
- **Not tried yet:** counting such a server as one that does not confirm. Every full stop with a failed disk, and without log servers, would then need `cluster accept-store`.
- **Test:** `a_stopped_server_confirms_no_older_copy_beside_a_server_with_a_failed_disk`, an expected failure.
