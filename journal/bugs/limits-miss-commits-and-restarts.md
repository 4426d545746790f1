# The size limit missed commits in progress, and default limits were lost at a restart

- **Found by** the stress tester and the tester of known bugs, both models.
- **Causes:** a stream was checked only when it began, and a commit against the durable page count instead of the admitted one. A server learned the default limits
  only from heartbeats.
- **Fix:** a stream is checked again before its CAS, and both checks use the admitted page count. A server stores the defaults in `servers/<id>~limits` by CAS, and reads
  them before it serves without a controller. They have their own object, because an earlier release compares the content of `servers/<id>` with its configuration.
- **Remains:** defaults that change while the server is down apply only from its first heartbeat. A controller of an earlier release sweeps that object.
  [The controller now stores them](limits-were-multiplied-and-forgotten.md), which has ended both.
- **Cost:** one more read at start-up, and one write per change of the defaults.
- **Tests:** `the_size_limit_applies_to_commits_in_progress`, `server_that_restarts_without_a_controller_enforces_the_default_limits`.
