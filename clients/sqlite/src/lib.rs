//! A loadable SQLite VFS that keeps databases in pagestore. `docs/guides/sqlite.md` describes its use.
//!
//! | Layer | Modules |
//! |---|---|
//! | C interface, with all `unsafe` calls into SQLite | `interface`, `virtual_file` |
//! | One connection | `open_request`, `connection_state` |
//! | One file | `database_file`, `transaction`, `write_lock`, `write_prediction`, `prefetch`, `header`, `schema_hash` |
//! | Local files | `journal`, `temporary_file`, `vacuum_output` |
//! | Shared by a process | `process`, `database_handle`, `snapshot_holds`, `page_cache`, `runtime`, `event_loop` |

mod connection_state;
mod database_file;
mod database_handle;
mod error;
mod event_loop;
mod header;
mod interface;
mod journal;
mod open_request;
mod options;
mod page_cache;
mod page_difference;
mod prefetch;
mod process;
mod runtime;
mod shared_client;
mod snapshot_holds;
mod temporary_file;
mod transaction;
mod vacuum_output;
mod virtual_file;
mod write_lock;
mod write_prediction;
