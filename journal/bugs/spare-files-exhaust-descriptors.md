# The object server's spare files exhausted its descriptors, and delayed its start

- **Found by** CI, once, in `burst_of_connections_does_not_exhaust_the_descriptors_of_the_object_server`, and by the reproducers of other bugs.
- **Symptom:** with a limit of 512 descriptors, an upload failed with "Too many open files". And a start took 230 ms instead of 83, so that a `cluster init` just after it was refused in 2 of 6 runs.
- **Cause:** since [the fix for power losses](power-loss-without-a-journal.md), a batch of 64 spare files is open at once, which the limit on connections did not count. The start also synced 256 new files before it listened.
- **Fix:** the limit on connections leaves room for a batch. The reserve of new files starts empty, and grows with their use; an upload that finds none creates its own.
- **What failed:** creating all 256 in the background. With dozens of starts on one disk, as in the tests, the first requests waited behind those syncs for over 4 s.
- **Cost:** 10 fewer connections, if the descriptor limit determines their number.
- **Test:** `connections_leave_descriptors_for_the_removal_of_spare_files`. For the start, `the_reserve_grows_with_its_use`.
