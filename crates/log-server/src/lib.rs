//! The log server: it syncs the segments of many commit logs to its disk, and keeps them until
//! they are in object storage. `docs/internals/log-replication.md` describes the design.
//!
//! It never interprets a segment and never talks to another log server. The log header in its own
//! object store is its only authority for fencing a log or deleting a segment.
//!
//! | Role | Modules |
//! |---|---|
//! | The state, without I/O | `replicas`, `file_table` |
//! | The disk | `sectors`, `format`, `disk`, `recovery`, `journal`, `state_writer`, `maintenance` |
//! | The network | `connection`, `heartbeats`, `metrics` |
//! | Object storage | `headers`, `publication` |
//! | Start and stop | `node`, `server`, `process` |

mod connection;
mod disk;
mod drain;
mod error;
mod file_table;
mod format;
mod headers;
mod heartbeats;
mod journal;
mod maintenance;
mod metrics;
mod node;
mod process;
mod publication;
mod recovery;
mod replicas;
mod sectors;
mod server;
mod state_writer;

pub use disk::{JournalDisk, SimulatedJournalDisk, SystemJournalDisk};
pub use error::LogServerError;
pub use format::JOURNAL_FILE_BYTES;
pub use node::LogServerSettings;
pub use process::{LogServerConfig, run};
pub use server::{LogServer, LogServerServices};
