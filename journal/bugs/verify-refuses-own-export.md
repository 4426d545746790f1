# `db verify` refused a database's own export

Found by the tester of the operator's tools, a model.

## Symptom

If SQLite's page size differed from the stored one, `db verify NAME FILE` failed on the file that `db export` had just written.

## Cause

The comparison opened the file as an import does, which takes the page size from the SQLite header.

## Fix

It opens the file with the database's page size, and uses the header only to detect truncation.

## Cost

None.

## Test

`verify_accepts_an_export_whose_sqlite_page_size_differs_from_the_stored_one` in `crates/cli/tests/process/transfer.rs`.
