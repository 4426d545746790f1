# The change feed denied a rewind

- **Found by** the testers of recorded histories and of the operator's tools, models.
- **Symptom:** after an undelete, a restore or `cluster finalize`, `read_changes` over a rewind had `max_rewind_lsn` 1.
- **Cause:** zero in a manifest meant both "no rewind" and "unknown", and the server reported it as 1.
- **Fix:** zero means only unknown. Every write at level 4 replaces it by the flushed LSN, because a rewind is always flushed. That also corrects the manifests
  of 0.4.0, at their next attach.
- **Rejected:** copying the field, which a source at level 3 does not have.
- **Cost:** In the upgrade, the bound of a database without a rewind rises once. An encrypted SQLite connection that is open across that, and has not seen the
  last flushed commit, takes it for a rewind.
- **Test:** `rewind_bounds.rs` and `a_restored_database_does_not_deny_a_rewind` in `crates/controller/tests/cluster`.
