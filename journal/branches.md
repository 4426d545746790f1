# Who may delete a shared layer

A branch lists layers that another database has written. Parent and branch can be compacted, moved, deleted or crash in any order, and
a layer must be removed exactly when neither needs it.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Reference counts per layer | A count and a manifest cannot change in one write, so a crash in between either leaks or loses a layer. |
| The parent's manifest lists the layers that each branch pins | 1,000 branches of a database with 1,000 layers would put a million names into every flush. |
| One pin object per branch and ancestor | A chain 100 deep needs 100 writes per branch, and a lost pin would read as "not needed". |
| One collector in the controller | It cannot tell an upload in progress, or a layer that a reader still holds, from garbage. |
| The parent lists only the ids of its branches, and reads their manifests before it deletes | Chosen. It adds no kind of object, and a missing manifest stops deletions. It costs one read per descendant, at most 20 per second, and delays a parent's deletions by 15 s. |

A delta that continues past the branch point is shared with a lower `end_lsn`. Rewriting it would have made a branch cost as much as its
newest files. The block cache keys a page "after its last change in a file" by the layer id, which would have given a branch its parent's later page, so a
truncated layer uses its `end_lsn` in that key.

## Related decisions

- **Undelete** creates a new id from the tombstone. Reviving the old id would have broken the rule that a tombstone fences every late writer.
- **Rewind** is a streamed commit that the client computes. Remapping LSNs in the layer map would take constant time, but would add a case to every
  search, merge and retention rule. A branch and two renames give the constant-time restore.
- **Rename** raises a counter in the manifest. Storing the name there would let a late request restore an old name; a counter only rises.

## What failed

- The retention policy took the whole inherited history for garbage, because it lies below `oldest_lsn`. Each new branch would have copied its parent. So a
  branch plans no job until its first flush. That rule was too wide: in `workloads/branches.toml` each link of the chain added one run, and the link that
  reached 48 was throttled for 30 s, waiting for a compaction that was never planned. A branch now compacts whenever its depth throttles it.
- The controller first searched the descendants of each purged ancestor separately. A purged chain of 100 then cost 5,050 reads per round, and its layers
  stayed for over 120 s. One pass over the live descendants now shows which ancestors need a search; for that chain it is one read.
- Branching seed 702, one of about 740, leaked a manifest copy whose upload outlasted a move.
- The damage sweep found that `cluster recover` looked for inherited layers under the branch's own prefix, and so reported an intact branch as lost.
