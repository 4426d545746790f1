# The end of a refusal that all servers shared failed over a healthy server

- **Found by** a tester of the failover for refused layers, a model. It was a regression of that fix.
- **Symptom:** when the store accepted large PUTs again, the server with a backlog of 80 MB at 10 MB/s was failed over.
- **Cause:** an idle peer stored its probe at once. The busy server's probe queued behind its layers, and until it ended, the server counted as refused alone.
- **Fix:** the stall counts only up to the start of the last refused probe, so it needs a refusal after a peer's success.
- **Cost:** the failover of a server that is really refused comes up to one probe interval, 2 s, later.
- **Test:** `slow_probe_after_a_refusal_of_all_servers_is_no_stall`.
