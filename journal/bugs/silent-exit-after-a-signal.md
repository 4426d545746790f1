# An object server ended without a log line

- **Found by** a model, once, while two other clusters on the same machine lost their service too ([record](../slow-machines.md)).
- **Cause:** an object server logged nothing after SIGTERM or SIGINT, and neither did a log server or a controller. That a signal ended it then is likely, but its exit status was not recorded.
- **Tried:** six signals and three resource limits on an object server. It also ends silently on SIGKILL, and on SIGXFSZ under a limit on the file size; the exit status shows both.
  It logs a failed allocation, and outlasts SIGHUP, SIGPIPE and a lack of descriptors.
- **Fix:** all three log "shutting down", as a page server does.
- **Test:** `every_node_logs_its_shutdown`.
