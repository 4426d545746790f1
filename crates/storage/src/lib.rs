//! The storage engine of a page server.
//!
//! Each module depends only on those below it in this table.
//!
//! | Module | Job |
//! |---|---|
//! | `engine`, `prefetch` | [`StorageEngine`] attaches, moves, releases and deletes databases. |
//! | `attachment` | An [`Attachment`] builds the components of one owned database, and shuts them down. |
//! | `maintenance` | Compaction, erasure, garbage collection and eviction |
//! | `history`, `revocation` | Version queries, retention, holds and branches; the revocation of tokens |
//! | `ingest` | From the admission of a commit to its layer file |
//! | `metadata` | The manifest, and the settings and limits in it |
//! | `context`, `tasks` | The handles that all components get, and the supervision of their tasks |
//! | `view`, `services` | A [`DatabaseView`] serves reads; what all attachments share |

mod attachment;
mod context;
mod engine;
mod history;
mod ingest;
mod maintenance;
mod metadata;
mod prefetch;
mod revocation;
mod services;
mod tasks;
mod view;

pub use attachment::Attachment;
pub use engine::{AttachMode, DatabaseLoads, StorageEngine, StorageServices};
pub use history::{
    branch::Branches,
    page_listing::PageListings,
    retention::Retention,
    versions::{ChangeQuery, VersionQueries},
};
pub use ingest::{
    backpressure::Backpressure,
    commit_stream::CommitStreams,
    flush::Flusher,
    queue::{admission::PendingEpoch, commit_ticket::CommitTicket},
    writer::{CommitWriter, WriterCondition},
};
pub use maintenance::scheduler::Maintenance;
pub use metadata::{limits::LimitEnforcer, settings::Settings, tokens::TokenValidity};
pub use pagestore_layer_store::{EngineStatistics, StorageConfig, prepare_cache_directory};
pub use pagestore_scheduler::Permit as MemoryReservation;
pub use prefetch::HotSet;
pub use revocation::{TokenPermit, TokenRevocations};
pub use services::SigningKeyCheck;
pub use view::DatabaseView;

type Result<T, E = pagestore_types::ApiError> = std::result::Result<T, E>;
