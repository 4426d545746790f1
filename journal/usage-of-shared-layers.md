# Which database a shared layer counts for

**Problem.** A layer counted only for the database that wrote it. After a branch and a purge of its parent, 16 MiB of pages had a `stored_bytes` of 0. The same happened while the
parent was in its grace period, and once a live parent had dropped a layer.

| Option | Result |
|---|---|
| Count every listed layer | A template would count once per branch. |
| Divide a layer among its branches | Every listing needs every branch, and each new branch changes the figures of all others. |
| Store the assignment in a manifest | The purge of one branch would have to write another's manifest, and so attach it. |
| Use the purger's last search | It knows only purged parents, lags by 30 s or more, and is lost with the leader. |
| **Compute it in the listing** | The writer gets a layer while it lists it, and otherwise the live branch with the lowest id. Nothing is stored. |

**Cost.** None for a database that is no branch. A branch costs a read of its manifest and layer lists, and each ancestor one per page. If an ancestor has dropped a shared layer,
each page with such a branch reads all of that ancestor's descendants. Stopping at the first branch that lists the layer would be cheaper, but an undeleted parent is a descendant
too, and must win. This was not measured on large families.

**Test.** `each_stored_layer_counts_for_exactly_one_live_database` compares the sum with the bucket after a deletion, an undelete, a compaction and three purges.
