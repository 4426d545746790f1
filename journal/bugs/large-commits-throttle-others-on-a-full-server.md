# On a full server of 256 MiB, one tenant's large commits get those of others throttled (open)

- **Found by** the tester of the repairs of the page server, a model.
- **Symptom:** beside one tenant's commits of 24 MiB, two other tenants' commits of 2 MiB were throttled 140 and 32 times, and waited up to 7.1 s instead of 0.5 s. The load average was 72 to 95.
- **Cause:** commit e1326cfd admits concurrent commits of several parts only within the measured spare memory.
- **Fix:** none was tried. That commit stays, because the server exceeded its memory limit without it.
- **Test:** none yet.
