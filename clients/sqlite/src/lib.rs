//! A loadable SQLite VFS that keeps databases in pagestore. `docs/sqlite.md` describes its use.
//!
//! | Layer | Modules |
//! |---|---|
//! | C interface, with all `unsafe` calls into SQLite | `ffi`, `host`, `vfs`, `io_methods` |
//! | One connection | `database_file`, `transaction`, `write_lock`, `prefetch`, `temporary_file` |
//! | Shared by a process | `process`, `shared_database`, `page_cache`, `runtime` |

mod database_file;
mod error;
mod ffi;
mod host;
mod io_methods;
mod options;
mod page_cache;
mod page_difference;
mod prefetch;
mod process;
mod runtime;
mod shared_database;
mod temporary_file;
mod transaction;
mod vfs;
mod write_lock;
