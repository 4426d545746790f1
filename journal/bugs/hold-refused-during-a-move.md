# A hold that arrived during the release of a move protected nothing

- **Found by** the tester of the recorded load, a model.
- **Symptom:** a release waited 3.8 s for the store, with a retention of 3 s. A hold that was sent in time, and repeated after each refusal, got `lsn_expired` from the destination.
- **Cause:** the manifest of the release was already in flight, so the source could not store the hold. The destination's attach expired the version before the client arrived.
- **Fix:** a release to another server stores `handover_time`. The destination expires history by that time, for 1 s plus the duration of the handover, and at most for 10 s. A second release stores the rest of that delay as a suspension.
- **A first fix** took that time when it built the manifest. The tester of that change, a model, stalled the upload of the final flush instead, and lost the hold again. It is now the start of the shutdown.
- **Rejected:** the suspension of 10 s after every move, which would delay each `db compact` by as much, and stop the expiry of a database that moves more often. A second write of the released manifest by the source, which races the attach and does not survive a crash.
- **Cost:** after a move, `db compact` of a database with a retention waits for about a second. The field is optional: a source of 0.4.0, or a cluster below format level 4, gives the former behavior.
- **Test:** `a_hold_that_the_source_of_a_slow_move_has_refused_can_be_resent_to_the_destination`, `a_compaction_after_a_quick_move_waits_for_about_a_second`.
