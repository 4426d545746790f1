//! A loadable SQLite VFS that keeps databases in pagestore. `docs/guides/sqlite.md` describes its use.
//!
//! | Layer | Modules |
//! |---|---|
//! | C interface, with all `unsafe` calls into SQLite | `interface`, `virtual_file` |
//! | One connection | `open_request`, `connection_state`, `sql_text` |
//! | One file | `database_file`, `write_prediction`, `deletion_detector`, `prefetch`, `header`, `schema_hash`, `btree` |
//! | Local files | `journal`, `vacuum_output` |
//! | Tests | `failpoint` |
//!
//! `pagestore-session` has the page cache, the write lock, commits and all network I/O.

mod btree;
mod connection_state;
mod database_file;
mod deletion_detector;
mod error;
mod failpoint;
mod header;
mod interface;
mod journal;
mod open_request;
mod options;
mod prefetch;
mod schema_hash;
mod sql_text;
mod vacuum_output;
mod virtual_file;
mod write_prediction;
