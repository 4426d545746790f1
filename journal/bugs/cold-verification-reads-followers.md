# A cold verification passed on the cache of a follower

- **Found by** the tester of followers, a model.
- **Symptom:** `db verify --cold` reported success for a version with a corrupt layer object, if the database's reads were divided among its replicas or the owner paused.
- **Cause:** the command evicted the caches of the owner, but its reads were hedged like any others. A move during the command had the same effect, because the destination inherits its follower's caches.
- **Fix:** the verification reads only from the owner, and counts only if the database's generation is the same before the eviction and after the last read. Otherwise it starts again, at most three times.
- **Cost:** two status requests. A move repeats the verification.
- **Test:** `a_cold_verification_takes_no_page_from_the_cache_of_a_follower`.
