//! The Rust client of pagestore.
//!
//! ```no_run
#![doc = include_str!("../examples/quickstart.rs")]
//! ```
//!
//! Every call retries through moves, restarts and failovers. A call returns a retryable error only
//! when its timeout has elapsed; a write may then still take effect. The exception is overload, in
//! which excess reads end with `throttled` at once. Tasks run on the runtime that first needs them,
//! so a thread-per-core program creates one [`Client`] per thread.

mod backlog_limit;
mod client;
mod commit_credit;
mod commit_queue;
mod commit_sender;
mod commit_stream;
mod config;
mod controller_call;
mod database;
mod endpoint_pool;
mod followers;
mod hedging;
mod holds;
mod known_databases;
mod limits;
mod overflow;
mod read;
mod read_pacer;
mod retry;
mod rewind;
mod route;
mod servers;
mod tokens;
mod version;
#[doc(hidden)]
pub mod volume_instance;
mod writer;

pub use client::Client;
pub use commit_queue::CommitAcknowledgement;
pub use config::ClientConfig;
pub use database::{ChangeQuery, Database, SavedRoute, WriterCondition};
pub use holds::select_renewal_delay;
pub use pagestore_protocol::{
    Access, DatabaseGrant, MAX_PAGES_PER_READ, Pages, WriterState,
    control::{
        ClusterInfo, CreateOptions, DatabaseInfo, DatabaseList, DatabaseSelector, DatabaseState,
        DatabaseUpdate, DefaultsUpdate, DeletedDatabase, DeletedDatabaseList, DeletionMode,
        DeletionResult, IssuedPrefixToken, IssuedToken, LogServerInfo, LogServerState,
        NameLockOutcome, PrefixRights, PrefixTokenInfo, ReplicationInfo, ReservationReply,
        ReservationRequest, RestoredSettings, ServerInfo, ServerState, TransactionStart,
        UsageEntry, UsageList,
    },
    is_database_token,
};
pub use pagestore_types::{
    ApiError, BranchPoint, ChangeSet, Commit, CommitHeader, CommitInfo, DatabaseDefaults,
    DatabaseId, DatabaseLimits, DatabaseName, DatabaseStatus, DatabaseUsage, ErrorCode,
    FollowerInfo, FollowerState, LimitsUpdate, Lsn, Operation, PageSize, Record, RecordBatch,
    RecordBatchBuilder, ReservationOutcome, Secret, ServerId, Timestamp, VersionQuery, WriterEpoch,
    WriterToken, WrittenPages,
};
pub use read::ReadOptions;
pub use version::{MAX_LISTED_COMMIT_COUNT, parse_time};
pub use writer::Writer;
