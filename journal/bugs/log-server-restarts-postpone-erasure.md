# Restarts of a log server postponed its erasures

- **Found by** a model that compared the documented limits with the promise of an erasure within a minute of the trim.
- **Cause:** the time of a trim is not stored, and a restart assumed that it had just happened. Restarts every 30 s therefore stopped erasure.
- **Fix:** a restart assumes that it is old. A recovered file is erased as soon as all its segments are trimmed. Otherwise they are copied after 5 s, which leaves time for a normal trim.
- **Cost:** those writes start earlier after a restart. They still take at most a fifth of the disk's time.
- **Test:** `repeated_restarts_do_not_postpone_an_erasure`.
