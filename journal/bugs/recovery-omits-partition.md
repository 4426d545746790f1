# A recovery without a manifest copy omitted a partition

- **Found by** the second tester of the operator's tools, a model.
- **Symptom:** half of the pages read as zeros, and the intact image of the second partition was then deleted.
- **Cause:** the deltas of the first partition have the commit tables, so they looked like a whole history once the deltas of the second had been collected.
- **First fix:** the rebuild was refused if an image lacked page 0, or if no selected layer or the newest merge lacked the last page. A readable copy that lists a
  second partition or a later commit refuses it too. Omitted layers are copied to `replaced/`.
- **Why that failed:** a file of version 1 does not state whether it is a flush or a merge. If the files of the second partition are lost, and an early delta has the
  last page, the objects equal those of a database whose later commits wrote only its first pages. The absence of other files was still taken for proof.
- **Fix:** each selected delta needs a proof of its own: it is a whole flush, or it has the last page, or the database is too small for any server to have split it.
  The last depends on `target_layer_size`, which no object records, so the operator can state a lower bound. The default is the smallest valid value.
- **Rejected, from reading:** taking an image of the first partition for evidence of a split, because it can be lost too; and gaps in the layers' sequence numbers,
  because all databases of a process share that counter.
- **Cost:** without `--min-target-layer-size`, most databases that have no copy and have merged layers or layers of version 1 are refused. The controller now stores
  the [missing copies](manifest-without-copy.md), which makes that case rare.
- **Tests:** `version_1_layers_without_their_second_partition_serve_no_outdated_page`, `no_set_of_lost_layers_gives_a_wrong_page`, which tries every subset at each
  format level, `the_deltas_of_a_first_partition_are_not_taken_for_the_whole_database` and `a_rebuild_does_not_end_below_its_copy`.
