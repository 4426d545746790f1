# Two tests that raised the descriptor limit at once failed with `EMFILE`

- **Found by** a CI run, in which a test of extreme inputs failed at its start with "Too many open files".
- **Cause:** `raise_descriptor_limit` grows the descriptor table by opening the highest descriptor. Two tests of one process did that at once, and the second found it in use. That takes a limit of at most 65,536. A node calls it only once.
- **Fix:** that error is accepted, since the table has then grown already.
- **Test:** `the_limit_is_raised_while_another_thread_holds_the_highest_descriptor`.
