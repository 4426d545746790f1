# A tenant above its size limit could not delete from FTS5 or with a trigger

Found by a tester of growth, a model, after a public report on another page server.

**Symptom.** `DELETE` failed with `SQLITE_FULL`, although the manual says that a tenant can always delete.

**Cause.** FTS5 writes a segment of delete markers, and a trigger can insert anything. The server sees only a higher page count.

**Fix.** Before such a commit, the extension sends `allow_growth`. The server stores an allowance for that one commit in the manifest, with a bound of four times the limit, or four times the size if that is larger.
A later allowance can only lower the bound, so a tenant that lies, or causes moves, gains that factor once. A trigger that inserts beyond the bound is still refused; no bounded limit can admit it.

The extension attributes each page's first write to the journal to the running statements. A transaction counts as a deletion only if all of them delete, so an insertion is still refused at the limit.
That alone failed its test: an insertion after a large deletion changes only journaled and new pages. The run counts of the prepared statements and the last inserted rowid show it.
A finalized `UPDATE`, or an insertion into a plain table beside a virtual one, can still go unseen if it changes no other page or the journal is in memory, and then uses the allowance.

| Rejected | Reason |
|---|---|
| Room above the limit for every commit | Insertions would fill it, and the deletion would fail there. |
| A multiple of the limit as the bound, which needs no state | It does not help a database whose limit was lowered far below its size. It is used before the finalization, when the field cannot be stored. |
| Count the rows of the changed pages on the server. | A trigger can keep that count, and an encrypted page shows nothing. |
| Ask after the refusal. | `too_large` ends the writer's epoch and releases the lock. The reply to a reservation has the limit instead, which also tells that the server knows the request. |

**What a tester of this fix, a model, found.**

| Find | Repair |
|---|---|
| Insertions filled the pages that deletions had added, until plain use reached the bound. | The extension refuses any other commit that raises the used pages above the size before the allowances. It cannot count them in an encrypted database. |
| A contentless table needed 2.4 times its size, and the factor was 2. | It is 4: the markers can double the index, and a merge copies both. |
| With `journal_mode=MEMORY`, every replaced FTS5 row passed as a deletion. | The run counts of the module's own insertions show it, unless the journal has shown them to be a trigger's. |
| A `DELETE` of 644 KB was parsed for each of 25,000 pages, which took 6 s. | Only its first 256 bytes are compared. `a_size_limit_does_not_multiply_the_length_of_a_deletion_by_its_page_count` compares the CPU time with and without a limit. |

**Cost.** A deletion that grows a database beyond its limit takes one more round trip and one manifest write, so it waits in a store outage. With a size limit, each write transaction lists the connection's statements once more,
and a deletion does so for each changed page. Not timed. The manifest has a new tagged field. A rollback to 0.4.0 drops it, which only renews the bound.
The request is tested with simulated nodes through a failover, but the random simulation does not send it.

**Tests.** `size_limit::*`, `an_allowance_admits_one_commit_and_its_bound_survives_a_failover`.
