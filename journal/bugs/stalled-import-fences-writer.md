# A stalled import fenced the application's writer

Found by the tester of the clients, a model.

## Symptom

An import was suspended before it had opened its writer. A second one finished, and the application opened a writer. The first then fenced it, and
printed "nothing was changed".

## Cause

The loader opened its writer unconditionally, and checked only afterwards whether the database was still hidden.

## Fix

It reads the writer epoch, checks that the database is hidden, and opens its writer only if that epoch is still current.

## Rejected

A check before an unconditional open only shortens the window.

## Cost

Two more requests per import. A server of 0.1.0 has no conditional open, so the window remains on it.

## Test

`a_stalled_import_does_not_fence_the_writer_of_the_published_database` in `crates/controller/tests/cluster/imports.rs`.
