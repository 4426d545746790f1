# A copy's crash recovery removes a directory of the original's tablespace

- **Found by** the tester of connectors, a model. It is open.
- **Symptom:** after `CREATE TABLESPACE`, `DROP TABLESPACE`, a branch and a new tablespace in the same local directory, the branch's start removed the original's empty `PG_15_*`. The original could then create no table there. No file is lost.
- **Cause:** the copy has no link for the dropped tablespace, so the replay creates one with the logged path, and its replay of the drop follows that link.
- **Considered, not built:** a link to a directory on the volume instead. But the replay first creates `PG_15_*` under the logged path, without a link and so without a request to the volume.
  Only the replayed drop removes it again. If it stayed, the original's next `CREATE TABLESPACE` there would fail. A private mount namespace would hide the path, but the path is known only during the replay.
- **Test:** `copy_that_replays_a_dropped_tablespace_does_not_change_its_location`, an expected failure.
