# Concurrent updates of several settings of one database run one at a time

Open. Nothing was built; these options were rejected from reading the code.

- **Symptom:** 16 concurrent `PATCH` calls that each change a retention and a flag take at least 16 writes of the catalog in sequence.
- **Cause:** each reserves the database in the catalog, changes the owner's settings, and then sets the flags, all under the lock of the name. The reservation keeps a deletion or rename from refusing a call that has already changed a setting.
- **One reservation for all waiting calls:** a later call would supersede the flag of an earlier one when it begins. If its condition on the retention then fails, the earlier call has succeeded without its flag.
  Two calls could also leave the retention of one and the flag of the other.
- **No reservation if the name stays:** after a takeover, a deletion could refuse the retry of a call that has already shortened the retention, as in [an earlier bug](refused-update-erased-history.md).
- **Handing the reservation to the next call** keeps the order, but that call would act on the owner without a catalog write that confirms the term. The owner's manifest writes would stay serial too.
- **Test:** the expected failure in `testing/known-issues/catalog/test_concurrent_updates.py`.
