# A move dropped a reservation, or revived one

- **Found by** the tester who checked recorded requests against the promises, and the tester of the core, each a model.
- **Symptom:** two holders got one reservation after the move of a released database, and after a move between servers whose link was cut. After a failed attempt of a move, a reservation that its holder had ended blocked writers on the destination.
- **Cause:** the reservation travelled in a message of its own, before the release. The controller moves a released database without that message, the message can fail, and the release can fail after it.
- **Fix:** the release stores the reservation in the manifest, and the next attach takes it from there. It thus moves exactly if the ownership does.
- **Rejected:** keeping a database with a reservation attached. Renewals could then occupy all memory for attachments, and the other two triggers would remain.
- **Left open:** the message still decides below format level 4, and if the source or the destination runs 0.4.0, which ignores the field.
- **Cost:** a new optional field, which needs no format level because the lock is advisory.
- **What that missed,** found by the tester of the core, a model: the destination took the reservation only after its attach had succeeded, although a failed one can have removed it from the manifest.
  It takes it before that CAS (`a_reservation_outlasts_an_attach_that_fails_after_its_manifest_write`).
- **Tests:** `crates/controller/tests/cluster/reservations.rs`.
