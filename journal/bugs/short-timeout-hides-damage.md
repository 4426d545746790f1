# A caller with a short timeout never learned that its operation was blocked by damage

- **Found by** the simulation's profile `damage`, in 3 of 20,000 seeds.
- **Symptom:** a purge whose manifest or log header was damaged timed out for ever, with a retryable error that named no object. All three seeds had a client timeout of 1 s.
- **Cause:** the controller looked for damage only after a request had waited for 1 s, and each retry began that wait again. The wait has a purpose: after a repair, the
  next attempt comes within it.
- **Fix:** the controller looks every 250 ms, and answers as soon as an attempt has failed since the request arrived.
- **Cost:** four times the polls of a waiting request. A timeout below 250 ms still gets no such answer; `cluster status` shows the error.
- **Later:** that test failed in 3 of 8 runs, with the old error after the repair. The wait of 1 s was no longer than the delay between attempts, and also ended during one. It is 2 s, and lasts while an attempt runs.
- **Test:** `a_caller_with_a_short_timeout_learns_of_the_damage_but_not_after_its_repair`.
