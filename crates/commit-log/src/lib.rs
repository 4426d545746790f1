//! The commit log: what makes an LSN durable.
//!
//! Each server process writes one log for all its databases through a [`CommitLog`]. Any process
//! can seal a log and read it through a [`LogRecovery`]. `docs/internals/commit-log.md` describes the
//! protocol and the byte layouts, and `testing/protocol-model` checks the protocol.
//!
//! Terms:
//! - A *stream* is the entries of one generation of one database.
//! - A *run* is consecutive entries of one stream, stored contiguously under one checksum.
//! - A *segment* is one group commit. It contains small runs and refers to large ones.
//! - A *pack* contains runs that a segment or a checkpoint refers to.
//! - A *checkpoint* lists the runs of trimmed segments that no manifest covers yet.
//! - The *tail* is the segments after the checkpoint. They are in object storage, or on an
//!   *ensemble* of three log servers.

mod config;
mod entry;
mod error;
mod fetch;
mod format;
mod garbage;
mod lease;
mod owner;
mod packing;
mod recovery;
mod retry;
mod run_table;

pub use config::{BatchPolicy, LogConfig};
pub use entry::{CommitPart, Coverage, EntrySpan, LogEntry, LogPayload, RecoveredEntry};
pub use error::{LogClosed, LogError};
pub use format::{LogHeader, LogState, ObjectDescription, describe_object, is_log_object};
pub use lease::{LeaseDeadlines, MAX_LEASE_DURATION, MIN_LEASE_DURATION};
pub use owner::{
    CommitLog, DurabilityTicket, IoRuntime, LogRuntimes, LogStatistics, ReplicationServices,
};
pub use recovery::{
    DamagedLog, DamagedObject, EntryReader, LogRecovery, SalvageReport, SalvagedDatabase,
    has_log_position,
};
