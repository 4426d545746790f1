# The simulation expected a purge before the end of the grace period

- **Found by** a long run of the simulation: `upgrade` seed 93001180 and `branching` seed 93003087, at commit 3f3ef061.
- **Symptom:** "database is not purged", 150 s after the last deletion, with a grace period of 3 s.
- **Cause:** the check was wrong. Each clock jump shifts a host by up to 60 s for good, and the controllers of these runs had 6 and 15 of them. A controller has only its own clock and the store's, and either may be the wrong one.
  So a grace period starts by the later and ends by the earlier, as the manual says. The databases were purged at 201 s and 185 s, and the check had ended at 179 s.
- **Fix:** the 150 s start again while such a purge is all that is missing, and the slowest controller's clock is before its stored `purge_time`. That time must be at most one grace period after the start of the check, plus the furthest that a controller's clock has been ahead.
  A first version bounded it by the sum of all hosts' jumps, which a review found too loose.
- **Rejected:** ending the grace period by the monotonic clock, which no successor of a leader could continue.
- **Test:** both seeds pass, with the same events up to that check.
