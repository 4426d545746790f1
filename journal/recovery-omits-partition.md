# A recovery without a manifest copy omitted a partition

- **Found by** the second tester of the operator's tools, a model.
- **Symptom:** half of the pages read as zeros, and the intact image of the second partition was then deleted.
- **Cause:** the deltas of the first partition have the commit tables, so they looked like a whole history once the deltas of the second had been collected.
- **Fix:** the rebuild is refused if an image lacks page 0, if the base image lacks the last page, or if no selected layer has that page and one is not a whole
  flush. Omitted layers are copied to `replaced/`.
  A readable copy now refuses it like a readable manifest: if it lists a second partition or a later commit, also when a layer list is damaged.
  So does a newest merge without the last page.
- **Remains:** a file of version 1 does not state whether it is a flush or a merge. If the image of the second partition is lost too, and an early delta has the last
  page, the objects equal those of a database whose later commits wrote only its first pages. Only refusing nearly every database of version 1 would exclude that.
- **Cost:** a sparse database without a copy may be refused although its history is whole.
- **Test:** `the_deltas_of_a_first_partition_are_not_taken_for_the_whole_database` and `a_rebuild_does_not_end_below_its_copy`.
