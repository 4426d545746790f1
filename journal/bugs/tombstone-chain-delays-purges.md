# A chain of tombstones delayed other purges, and a restored family made each purge read all siblings

- **Found by** the tester who adapted public failure reports, a model. The restored family was found in a review of the code, by a model.
- **Symptom:** 300 replacements of a database by its branch caused 71,537 manifest reads, and the layer of an unrelated database was deleted 8 s after its purge instead of within 2 s.
  The purges of 100 restored branches read manifests in proportion to the square of that count.
- **Causes:**
  1. Each purge walked up the whole chain, and searched all descendants again for every ancestor that had no layer left. `db compact` did the same.
  2. A round of purges ended only with its slowest one.
  3. All members of a restored family are branches of its origin, so the list of remaining branches came from reading them all. On a third-party store, the deletion of the origin's layers read them again.
- **Fix:**
  1. A controller keeps the tombstones of purged databases with branches for its term, and searches from each such ancestor once. Only `cluster recover` changes them, and it needs stopped controllers.
     A purge lists the objects first, and reads no descendant if there is none.
  2. A purge continues beyond its round.
  3. The controller remembers the parent of each member, which never changes. The search for names omits a member that descends from an ancestor of the purged database but not through it.
     No search that deletes omits anything. The origin's layers are left alone while their known holders list them all.
- **What failed:** the first version had one map of parents for all families. A tester of the fixes, a model, restored a family whose branch named the former id of its undeleted parent. The edges from before the restore
  made it look unrelated, and the parent's purge did not name it. Each family now has its own edges. The test is `a_purge_names_the_restored_branches_of_an_id_that_the_same_term_has_purged`.
- **Rejected:** shortening the stored chain, which a recovery follows. A cache in a server that outlasts one request: a server can outlive the acceptance of an older store, in which a purged database is live again.
- **Cost:** up to 32 MiB of tombstones in the controller. A purge no longer notices damage to a tombstone that its term has already read; it gives the right names instead of `data_corrupt`.
  `a_purge_names_an_indirect_branch_or_fails` therefore restarts the controller after the damage. A new leader reads a chain once, one round trip per tombstone.
- **Tests:** `repeated_replacements_by_a_branch_cause_linear_reads_and_do_not_slow_the_purge_of_the_root`, `a_purge_that_waits_for_a_manifest_delays_no_other_purge`,
  `the_compaction_of_a_branch_reads_each_purged_ancestor_once` and `the_purge_of_a_restored_branch_seldom_reads_its_siblings_and_names_its_own_branches`.
  As an expected failure, the first had ended before its checks that the last branch is readable and that all layers are removed. They run now.
