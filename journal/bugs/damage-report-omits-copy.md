# A damage report named a segment instead of its damaged copy

- **Found by** the simulation's profile `damage` on release 0.4.0, seeds 71001091 and 9200461, which models ran.
- **Symptom:** `data_corrupt` said only that a segment "does not exist". No fault had damaged that key.
- **Cause:** the segment's write never arrived, and its copy was stored with other content. That looks like the loss of an acknowledged segment, so the refusal is right.
- **Fix:** the error for a missing segment also names its copy if that is corrupt.
- **Test:** `damaged_copy_of_a_segment_that_never_arrived_is_named`.
