# The finalization ignored log servers of the previous release

Found by the tester of the operator's tools, a model.

**Symptom.** The upgrade steps did not mention log servers, and `cluster finalize` succeeded beside those of 0.2.0. At their next start they exited, and
the databases of unsealed logs were unavailable.

**Cause.** A log server's heartbeat had no format level.

**Fix.** It has one, and the finalization names each running log server below the new level. The manual has the step. A log server that is down cannot be asked,
and says at its start which release it needs.

**Cost.** In the first 2 s of a controller's term, the finalization waits for the heartbeats.

**Test.** `finalization_is_refused_until_the_last_old_log_server_is_down`.
