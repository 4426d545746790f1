# A copy of the store from the moment of a disk failure

Let a server's disk stop taking writes at time t, and let every other witness stop by then too. Compare two histories:

| History | Store at the next start | Disks |
|---|---|---|
| A: the power fails at t. | As at t | As at t |
| B: the store is copied at t. The server commits c, all nodes stop, and the copy replaces the store. | As at t | As at t |

The nodes start with the same bytes in both. A power loss must need no operator, so they confirm the store in A, and therefore in B. Whatever the server writes after t, it writes to the failed disk or to the store that is replaced.

A design must therefore prevent c. These were considered:

| Option | Result |
|---|---|
| Stop the commits when a write of the sentinel file fails. | A failed cache disk would stop a server, which the guarantees exclude. The commits before that write are still lost. |
| Sync the sentinel file before each acknowledgement. | The same, and every commit waits for the cache disk. |
| List each server with a write time that its file reaches only later. | No disk satisfies the record after a power loss, so A needs an operator. |

The copy is refused once the server has [recorded the failure](bugs/failed-disk-confirmed-older-copy.md) in the store, which takes up to 2 s, or 6 s for a stall. Any other witness that outlives the copy vetoes it.
`a_copy_from_the_time_of_a_disk_failure_is_refused_after_2_s_or_by_any_other_server` checks both, and replaces the expected failure of B.
