# One damaged database on a drained server stopped every fill

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** a new server stayed empty while a drained one kept a database whose manifest was lost.
- **Cause:** a fill waits for a drain, and that drain could not end before the repair.
- **Fix:** a fill does not wait for a database whose operation has failed.
- **Cost:** none measured.
- **Test:** `a_fill_does_not_wait_for_a_damaged_database`.

The wait was added because `drains_during_mass_deletion_fill_the_new_servers` failed in about half of its runs. Its result varied because `#[tokio::test]` does not seed tokio's own
generator, which orders the receivers of a `watch` channel. The fleet scenarios now seed it, as [the simulation](../simulation.md) does.
