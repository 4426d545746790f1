# A failover revived a reservation that had ended on another server

- **Found by** the tester of the core, a model.
- **Symptom:** a database with a reservation was released, drained to another server, and failed back. Other writers were refused for the rest of the old duration, although the holder had ended it.
- **Cause:** a release leaves the holder in memory, in case it fails. Only the attach of a released manifest replaced it.
- **Fix:** an attach that follows another process drops it too.
- **Test:** `a_failover_revives_no_reservation_that_has_ended_on_another_server`.
