# The schema cookie offsets of two SQLite connections cancelled

Found by the protocol tester, a model.

**Symptom.** After two rewinds to LSN 0, `DELETE FROM sessions` on an idle connection deleted the rows of `orders`.

**Cause.** A connection forced a reload of its schema by adding 2^24 to the offset between the stored cookie and the one that SQLite sees. In an empty
database, and for `PRAGMA schema_version = N`, SQLite writes an absolute cookie, which is stored minus the writer's offset. The stored cookie could thus fall
by exactly 2^24, and the idle connection's SQLite saw the value that it had parsed.

**Fix.** The offset is chosen so that the visible cookie rises, whatever is stored. The step is random, from 1 to 2^24: SQLite does not look at every version,
and a fixed step could return to an earlier visible cookie.

**Cost.** None in requests or formats. The new cookie always differs from the last visible one. It equals a given earlier one with a probability of at most 2^-24,
and only if the visible cookie has wrapped around in between.

**Tests.** In `versions`: `an_idle_connection_sees_a_schema_that_was_created_with_another_cookie_offset` and
`an_idle_connection_sees_a_schema_with_any_assigned_cookie`, which fail without the fix, and
`commits_without_a_rewind_keep_the_stored_schema_cookie_visible`.
