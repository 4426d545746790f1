# A store that failed or delayed only deletes stopped the attaches of a full server

- **Found by** the tester of the recorded load, a model.
- **Symptom:** with 3,600 databases at 256 MiB, 901 of 1,500 reads of released databases got no page within 10 s while DELETE failed. A DELETE of 1.2 s did the same.
- **Cause:** the [probe before an eviction](eviction-in-unnoticed-outage.md) also waited for the deletion of its object, and counted from its start. It had thus expired when it ended, and each eviction waited for its own.
- **Fix:** the probe counts from its end, and a separate task deletes its object. That alone did not pass the test: each attach deletes the former copy of its manifest, and that failing cleanup protected the attachment for 30 s.
  A deletion of unused objects now protects it for only 3 s against waiting requests. A deferred sweep repeats it.
- **Test:** `deletes_that_fail_or_stall_delay_no_attach`.
