//! The storage engine of a page server.
//!
//! [`StorageEngine`] attaches, releases and deletes databases. An [`Attachment`] is one generation
//! of one database on this server: it ingests commits, serves reads, and runs its own flushes and
//! maintenance. `files` moves layer files between object storage, the local disk and the caches of
//! `cache`, which all attachments share.

mod attachment;
mod byte_budget;
mod cache;
mod config;
mod engine;
mod files;
mod memory_pool;
mod prefetch;
mod process;
mod statistics;

pub use attachment::{
    Attachment, ChangeQuery, CommitTicket, PendingEpoch, SigningKeyCheck, TokenPermit,
    TokenValidity, WriterCondition,
};
pub use config::StorageConfig;
pub use engine::{AttachMode, StorageEngine, StorageServices};
pub use pagestore_scheduler::Permit as MemoryReservation;
pub use prefetch::HotSet;
pub use statistics::EngineStatistics;

type Result<T, E = pagestore_types::ApiError> = std::result::Result<T, E>;
