# `db verify` refused an SQLite file that ends within a stored page

**Who found it:** the tester of the clients, a model. After a `VACUUM` to smaller pages, `db verify NAME FILE` failed with "not a multiple of page_size" for a local SQLite file.

## Cause

The stored page size is fixed, so the SQLite extension pads the last stored page with zeros. An export has that padding and was accepted. A file that SQLite wrote
locally does not have it, and the comparison required a whole number of stored pages.

## Fix

For a comparison, an SQLite file needs only a whole number of its own pages, and its last stored page is padded with zeros. Any other byte in the database's padding
is a difference. Files without an SQLite header, imports, exports and the hash are unchanged.

## Test

`verify_pads_an_sqlite_file_that_ends_within_a_stored_page` in `crates/cli/tests/process/transfer.rs`.
