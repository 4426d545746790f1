# A restart on a broken disk created a log at each attempt

- **Symptom:** a fenced server whose cache directory was unreadable created 45 logs in 48 s. The controller seals such logs, but their headers stay, and lengthen every listing of the logs.
- **Cause:** the server repeats a failed restart every second, and created its log before it first read the directory.
- **Fix:** it reads the directory first.
- **Rejected:** a backoff, which would slow the growth without ending it, and delay the return of a repaired server.
- **Test:** `restart_of_a_fenced_server_outlasts_a_failure_of_its_cache_disk`.
