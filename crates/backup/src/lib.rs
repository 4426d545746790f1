//! Backups of a running cluster in another bucket. `docs/operations/backups.md` is the guide.
//!
//! A backup has one manifest version of each database, and the layer files that it lists. All work
//! happens in the calling process, which needs the admin token and credentials for both buckets.
//! Dropping the future of an operation interrupts it, and repeating the call resumes it.

mod catalog;
mod config;
mod create;
mod delete;
mod index;
mod job;
mod layers;
mod report;
mod restore;
mod store;
mod verify;

pub use catalog::{BackupId, BackupInfo, BackupState};
pub use config::BackupBucketConfig;
pub use delete::{DeletionReport, DeletionScope};
pub use index::BackedUpDatabase;
pub use job::{Job, Progress};
pub use report::{BackupReport, DatabaseFailure};
pub use restore::RestoreOptions;
pub use store::{BackupStore, Cluster};
