//! Cached snapshots and write transactions on top of `pagestore-client`, for programs that block on
//! their I/O, such as the SQLite VFS. Pages are opaque bytes here.
//!
//! A [`DatabaseLocator`] opens a [`DatabaseHandle`], which confirms a [`Snapshot`] and fetches its
//! pages. A [`WriteLock`] on that snapshot begins a [`Transaction`], which commits page differences.
//!
//! | Scope | Modules |
//! |---|---|
//! | One transaction | `transaction`, `write_lock`, `name_lock`, `page_difference`, `original_pages`, `temporary_file` |
//! | One database | `database_handle`, `snapshot_holds` |
//! | One process | `process`, `credentials`, `shared_client`, `page_cache`, `runtime`, `event_loop` |

mod credentials;
mod database_handle;
mod error;
mod event_loop;
mod name_lock;
mod original_pages;
mod page_cache;
mod page_difference;
mod process;
mod runtime;
mod shared_client;
mod snapshot_holds;
mod temporary_file;
mod transaction;
mod write_lock;

pub use credentials::{ClusterOptions, Credentials};
pub use database_handle::DatabaseHandle;
pub use error::{Error, Result};
pub use name_lock::NameLock;
pub use page_cache::{History, Page, PageStore, Snapshot};
pub use page_difference::compute_operations;
pub use process::{DatabaseLocator, Process};
pub use runtime::{BackgroundTask, Completion, PendingResult, Runtime};
pub use snapshot_holds::SnapshotHold;
pub use temporary_file::TemporaryFile;
pub use transaction::Transaction;
pub use write_lock::{WaitPolicy, WriteLock};
