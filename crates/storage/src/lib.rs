//! The storage engine of a page server.
//!
//! [`StorageEngine`] attaches, releases and deletes databases. An [`Attachment`] is one generation
//! of one database on this server: it ingests commits, serves reads, and runs its own flushes and
//! maintenance. `pagestore_layer_store` moves layer files between object storage, the local disk and
//! the caches, which all attachments share.

mod attachment;
mod engine;
mod history;
mod ingest;
mod maintenance;
mod metadata;
mod prefetch;
mod view;

pub use attachment::{
    Attachment, ChangeQuery, CommitTicket, PendingEpoch, SigningKeyCheck, TokenPermit,
    TokenValidity, WriterCondition,
};
pub use engine::{AttachMode, DatabaseLoads, StorageEngine, StorageServices};
pub use pagestore_layer_store::{EngineStatistics, StorageConfig};
pub use pagestore_scheduler::Permit as MemoryReservation;
pub use prefetch::HotSet;

type Result<T, E = pagestore_types::ApiError> = std::result::Result<T, E>;
