# A former owner served a purged database without a time limit

- **Found by** an independent check as a documented limit, and shown by the tester of known bugs and the tester of assumptions, both models.
- **Symptom:** a server that was cut off from the store and the controller served a purged database and revoked tokens for as long as the partition lasted. After a
  suspension of its machine it did so without any partition, until its next check of the log.
- **Cause:** reads needed no confirmation. The check after a suspension used `CLOCK_MONOTONIC`, which does not count a suspend.
- **Fix:** a lease of 30 s for reads, which an accepted heartbeat or a check of the log renews. A gap in the wall clock also counts as a suspension, and is
  subtracted from the lease. The wall clock advances during a suspend as `CLOCK_BOOTTIME` does, and the simulation can shift it.
- **Cost:** after 30 s of an outage of the store, the log servers and [one controller](store-outage-stops-cached-reads.md) together, cached pages are refused too. Each read compares two times, and each
  write to a socket reads the wall clock. A forward step of the clock holds responses for one check of the log.
- **Remains:** deletions and revocations [now wait for the lease](../former-owner-leases.md), which they did not at first. A pause that stops both clocks of a guest is not detected.
- **Tests:** `server_refuses_reads_only_while_nobody_has_confirmed_it_for_30_seconds`, `server_answers_after_a_suspension_of_its_machine_only_once_it_is_confirmed`.
