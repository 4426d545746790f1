//! A file system in one database, on which unmodified engines such as PostgreSQL run.
//! `docs/guides/postgresql.md` describes its use, and `docs/internals/volumes.md` its format.
//!
//! | Module | Job |
//! |---|---|
//! | `file_system` | Files and directories in cached pages. It performs no I/O. |
//! | `storage` | Fetches the file system's missing pages, and stores its commits |
//! | `mount` | Serves FUSE requests, and supervises the command that uses the mount |

mod error;
mod file_system;
mod mount;
mod process_status;
mod storage;

pub use error::{Result, VolumeError};
pub use mount::{RunOptions, run_command, run_guard};
pub use storage::{VolumeOptions, create_volume};
