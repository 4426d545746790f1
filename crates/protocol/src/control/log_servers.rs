//! The control messages about log servers and ensembles.

use pagestore_types::{
    EnsembleMembers, Incarnation, LogId, LogMember, ServerId, Timestamp, Zone,
    envelope::FormatLevel,
};
use serde::{Deserialize, Serialize};

/// Each variant names its reply type. None of them needs object storage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum LogServerRequest {
    /// -> [`LogServerHeartbeatReply`]. The first one registers the log server.
    Heartbeat(Box<LogServerHeartbeat>),
    /// -> `Option<`[`LogServerHeartbeat`]`>`. A starting log server compares its disk with it.
    GetLastHeartbeat { server: ServerId },
    /// -> `Option<`[`EnsembleMembers`]`>`. `None` means object storage.
    PlaceEnsemble(Box<EnsembleRequest>),
    /// -> [`LogServerInfo`], once the log server is in no ensemble and holds no segment.
    Drain { server: ServerId },
    /// -> [`LogServerInfo`].
    Activate { server: ServerId },
    /// -> `()`. Forgets a log server that is down.
    Remove { server: ServerId },
}

/// Asks which log servers should replicate a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnsembleRequest {
    pub log_id: LogId,
    /// The members that the stored header names. `None` if the segments go to object storage.
    pub current: Option<EnsembleMembers>,
    /// The log servers that have recently failed the owner's requests or lagged behind.
    pub suspected: Vec<Incarnation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogServerHeartbeat {
    pub member: LogMember,
    pub zone: Option<Zone>,
    /// The value in the last reply, which the log server keeps on its disk for later controllers.
    pub is_draining: bool,
    /// Whether the state on the disk may still differ from `is_draining`.
    #[serde(default)]
    pub has_unstored_drain_state: bool,
    /// False only if a draining log server has found no unsealed log whose header names it.
    #[serde(default)]
    pub may_be_member: bool,
    /// Whether a journal file may still contain a trimmed segment.
    #[serde(default)]
    pub has_unerased_segments: bool,
    pub is_stopping: bool,
    /// Why the log server accepts no appends.
    pub failure: Option<String>,
    pub load: LogServerLoad,
    /// The stored logs whose headers are missing or damaged in object storage.
    #[serde(default)]
    pub headerless_logs: Vec<LogId>,
    /// Present while the log server cannot read log headers.
    #[serde(default)]
    pub store_failure: Option<HeaderReadFailure>,
    /// The logs that a sealer wants fenced, and whose headers the log server has not been able to read.
    #[serde(default)]
    pub pending_fences: Vec<LogId>,
    /// A version that the data directory has reached. One with a lower version is an old copy.
    #[serde(default)]
    pub state_version: u64,
    /// The highest level at which the log server can start. Release 0.2.0 omits it.
    #[serde(default)]
    pub supported_format_level: FormatLevel,
    /// The write time of the sender's sentinel files. `None` if it has none.
    #[serde(default)]
    pub sentinel_file_time: Option<Timestamp>,
}

/// Consecutive failed reads of one log header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderReadFailure {
    pub log_id: LogId,
    pub cause: String,
    /// The failed reads of the process. Each starts after the previous one has ended.
    pub failed_read_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogServerLoad {
    /// The logs of which it holds untrimmed segments.
    pub stored_log_count: usize,
    /// The size of the journal files that are in use.
    pub disk_bytes: u64,
    pub disk_limit_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogServerHeartbeatReply {
    pub interval_ms: u64,
    pub is_draining: bool,
    /// The ensembles that still have this log server although they have been told to drop it.
    pub leaving_log_count: usize,
    /// The version of the catalog head.
    #[serde(default)]
    pub catalog_version: u64,
    /// The `headerless_logs` that the catalog does not need either. The log server erases them.
    #[serde(default)]
    pub abandoned_logs: Vec<LogId>,
    /// The `pending_fences` whose headers are not open in the controller's store. The log server fences them.
    #[serde(default)]
    pub sealing_logs: Vec<LogId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogServerInfo {
    #[serde(flatten)]
    pub member: LogMember,
    pub zone: Option<Zone>,
    pub state: LogServerState,
    pub failure: Option<String>,
    /// It is drained, but `failure` has kept it from erasing all commits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unerased_commits: bool,
    /// The ensembles that have this incarnation as a member.
    pub log_count: usize,
    pub load: LogServerLoad,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogServerState {
    Active,
    Draining,
    Drained,
    /// The process is shutting down.
    Stopping,
    /// Its disk is full or has failed. It still answers sealers.
    Failed,
    /// Its heartbeats are overdue.
    Down,
}

/// The log servers, and how the logs of the running page servers use them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicationInfo {
    pub log_servers: Vec<LogServerInfo>,
    /// Logs whose three members all work.
    pub replicated_log_count: usize,
    /// Logs with a member that is down, failed, restarted or suspected.
    pub degraded_log_count: usize,
    /// Logs whose segments go to object storage.
    pub unreplicated_log_count: usize,
}
