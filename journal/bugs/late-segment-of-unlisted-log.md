# A late segment stayed in a log that the catalog never listed

Found by the simulation, in a run by the developer of the memory limits, a model.

## Symptom

One seed of the profile `branching` ended with a segment beside the final seal of an ended log.

## Cause

By the trace and the code, the log's server was killed before it had registered, with PUTs in flight. The scan for orphans trims such a log once per
term, whereas a registered one is trimmed again after 45 s.

## Fix

The scan trims it a second time after the same delay.

## Cost

One more listing per old log and term. The failing seed belonged to code that was never committed, so it could not be repeated with this fix.

## Test

`a_late_segment_of_a_log_that_the_catalog_never_listed_is_removed` in `crates/controller/tests/cluster/cleanup.rs`.
