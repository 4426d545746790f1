# A hold was lost while its request waited for an attach

- **Found by** the tester of retention, a model.
- **Symptom:** a client renewed its hold in time during a store outage, while the database was released or in the middle of a move. After the outage, the renewal and the read got `lsn_expired`.
- **Cause:** a hold became pending only in an attachment, and the attach of a released manifest expired history in its own CAS. A database with a hold also counted as idle.
- **Fix:**
  - The server records a hold before it waits for the attach, and repeats the attach itself. The new attachment takes the hold over as a pending one, and its CAS expires nothing.
  - The renewal may have reached another process. So an attach that finds a stored hold which has ended, or ends within 10 s, suspends the expiry as after a crash.
  - `database_idle_timeout` releases no database with a hold. A shortage of memory still does, since holds can last for a day.
  - An erasure waits for the end of a suspension. It would otherwise have been late by a whole period.
- **Rejected:** a suspension after every attach. A database that is never attached for 10 s would keep its history forever.
- **Cost:** after such an attach, the expiry and `compact` wait for up to 10 s, once for each ended hold.
- **Tests:** `a_hold_that_has_timed_out_before_the_attach_protects_its_version_after_an_outage`, `a_hold_that_has_ended_during_a_move_can_be_renewed_after_the_attach`, `a_database_with_a_hold_is_not_released_for_being_idle`,
  and `a_hold_that_was_refused_for_another_owner_retains_nothing` for the opposite mistake.
