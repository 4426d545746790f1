# The race tests fail without their protections

## Problem

A race test that passes proves little unless it would fail on the race. For each of R1 to R5 in `docs/reference/guarantees.md`, the protection
was removed from `crates/storage` or `crates/layers` at commit b30fb67, and its tests were run. All of them pass with no change. The
debug-build check of the layer map was turned off, so that the tests had to find the fault through their own assertions.

## Results

| | Change | Test | Failure |
|---|---|---|---|
| R1 | The final freeze neither closes the applied state nor disowns the queue. | `ingest_that_resumes_after_the_final_freeze_acknowledges_nothing` | The late commit is acknowledged. |
| R2 | Inputs leave the layer map in one swap, and outputs enter it in a second. | `each_record_applies_once_at_every_stage_of_a_flush_or_compaction` | Page 0 at LSN 11 is wrong. |
| R2 | Outputs enter in one swap, and inputs leave in a second. | the same, and `reads_during_a_200_file_compaction_are_exact` | The partition's own assertion refuses the duplicate, so the compaction fails. |
| R3 | A layer's name derives from its LSN range. | `a_rerun_never_reuses_a_name_so_a_late_delete_is_harmless` | 6 uploads have 5 names. |
| R4 | Every local copy of a layer has the same path. | `a_late_unlink_leaves_the_next_copy_of_the_layer` | The new copy is gone. |
| R4 | Eviction unlinks by directory listing, and takes the replacement of a layer that is no longer listed. | `evicting_a_replaced_layer_leaves_its_replacement` | The replacement is gone. |
| R5 | A server shuts its databases down one after another. | `stuck_databases_do_not_delay_the_other_shutdowns` | 249 shutdowns have ended instead of 1,998. |
| R5 | The final flush has no timeout. | the same | The shutdown exceeds 30 s. |
| R5 | The wait for the gate has no timeout. | the same | The shutdown exceeds 30 s. |

## What this showed

- `reads_during_a_200_file_compaction_are_exact` passes with the first R2 change. It has no failpoint between the two swaps, and on a
  single thread no read runs there. Only the test that pauses at each stage finds it.
- The second R4 change adds a fault instead of removing a check. Eviction has only a layer's handle, so there is no check to remove.
- With that change `a_late_unlink_leaves_the_next_copy_of_the_layer` is not a valid check, because the change bypasses its failpoint. The
  run that included it hung until it was stopped after 60 s.
