# A database with a long replay never attached

Found by the simulation, in seed 7002264 of the profile `backups` at commit 4f8a056.

**Symptom.** After a crash, each attach replayed a large commit for 90 s, failed with "LIST failed: timeout after 94.2s", deleted its work and started again.

**Cause.** The listing of the layers starts beside the read of the manifest, and was polled again only after the replay. If it needed another step by then, such as a
second page or a retry, its timeout and its retry period had passed.

**Wrong guess.** The trace was full of timeouts, which suggested a fault that had not ended. Those came from killed processes, whose tasks the simulation only disconnects.

**Fix.** The listing is polled throughout the attempt. It costs nothing.

**Test.** `ownership_races::a_long_replay_does_not_time_out_the_listing_of_its_attach`.
