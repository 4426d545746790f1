//! The stored form of the catalog.

mod legacy;

use std::sync::Arc;

#[cfg(test)]
pub(super) use legacy::convert_to_version_1;
use pagestore_manifest::RecoverableDeletion;
use pagestore_protocol::control::{PrefixTokenInfo, RestoredSettings};
use pagestore_types::{
    ApiError, ClusterId, DatabaseDefaults, DatabaseId, DatabaseName, ErrorCode, LogId, PageSize,
    ServerId, Timestamp, VersionQuery, Zone,
    envelope::{FormatError, FormatLevel, StoredFormat},
    implement_tagged_format,
};
use serde::{Deserialize, Serialize, Serializer};

use super::NamingRequest;

pub(crate) const HEAD_KEY: &str = "catalog/head";
pub(crate) const CHUNK_PREFIX: &str = "catalog/chunks/";
pub(crate) const BACKUP_PREFIX: &str = "catalog-backup/";
pub(crate) const BACKUP_HEAD_PREFIX: &str = "catalog-backup/heads/";
const BACKUP_CHUNK_PREFIX: &str = "catalog-backup/chunks/";

/// The only mutable object of the catalog. The catalog is the result of applying the changes of
/// every chunk in order, and then `tail`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    /// `None` in format version 1.
    pub cluster_id: Option<ClusterId>,
    /// Increases with every write.
    pub version: u64,
    /// Increases with every takeover.
    pub term: u64,
    /// `None` after a controller has resigned.
    pub leader: Option<LeaderIdentity>,
    pub chunks: Vec<ChunkReference>,
    pub tail: Vec<Change>,
    /// The level of the catalog. The envelope states it, so an older controller cannot read it.
    pub required_level: FormatLevel,
}

impl Head {
    pub fn get_backup_key(&self) -> String {
        format!("{BACKUP_HEAD_PREFIX}{:016x}", self.version)
    }
}

/// The inverse of [`Head::get_backup_key`].
pub(crate) fn parse_backup_version(key: &str) -> Option<u64> {
    u64::from_str_radix(key.strip_prefix(BACKUP_HEAD_PREFIX)?, 16).ok()
}

implement_tagged_format!(Head, b"PSCH", version: 4, level: required_level);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaderIdentity {
    pub address: String,
    /// The low half is random, so that two candidates never write identical bytes. Since release 0.3.0,
    /// the high half identifies the host.
    pub process_id: u64,
}

/// Never reused, and ordered by creation time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChunkName {
    pub term: u64,
    pub sequence: u64,
}

impl ChunkName {
    /// Returns a key that sorts in creation order.
    pub fn get_key(self) -> String {
        format!("{CHUNK_PREFIX}{:016x}-{:016x}", self.term, self.sequence)
    }

    pub fn get_backup_key(self) -> String {
        format!("{BACKUP_CHUNK_PREFIX}{:016x}-{:016x}", self.term, self.sequence)
    }

    /// Parses the key of a chunk or of its backup.
    pub fn parse(key: &str) -> Option<Self> {
        let name = key.strip_prefix(CHUNK_PREFIX).or(key.strip_prefix(BACKUP_CHUNK_PREFIX))?;
        let (term, sequence) = name.split_once('-')?;
        let parse_number = |text| u64::from_str_radix(text, 16).ok();
        Some(Self { term: parse_number(term)?, sequence: parse_number(sequence)? })
    }
}

/// The checksum with which a chunk's envelope ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChunkChecksum([u8; 4]);

impl ChunkChecksum {
    pub fn extract(envelope: &[u8]) -> Self {
        Self(*envelope.last_chunk().expect("a valid envelope ends with a checksum"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChunkReference {
    pub name: ChunkName,
    /// `None` in format version 1.
    pub checksum: Option<ChunkChecksum>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChunkIdentity {
    pub cluster_id: ClusterId,
    pub name: ChunkName,
}

/// An immutable list of changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// Selects the encoder.
    pub format_level: FormatLevel,
    /// `None` in format version 1.
    pub identity: Option<ChunkIdentity>,
    pub changes: Vec<Change>,
}

implement_tagged_format!(Chunk, b"PSCC", version: 3, level: format_level);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    PutDatabase(Arc<DatabaseRecord>),
    /// The tombstone is durable: unbinds the name, or ends the grace period, and schedules the purge.
    RemoveDatabase(DatabaseId),
    FinishPurge(DatabaseId),
    PutServer(ServerRecord),
    RemoveServer(ServerId),
    PutEndedLog(LogId, EndedLogState),
    SetRebalancePaused(bool),
    /// Excludes every node that does not support this level.
    RequireFormatLevel(FormatLevel),
    /// Sets whether a new server still has to get its share of the databases.
    SetServerFilling(ServerId, bool),
    /// The recoverable tombstone is durable: unbinds the name and starts the grace period.
    PutDeletedDatabase(Arc<DeletedRecord>),
    /// Removes a branch or an undeleted database that cannot be created, and states the error.
    AbandonCreation(DatabaseId, ErrorCode, String),
    SetDefaults(DatabaseDefaults),
    /// The request has bound its name to this database.
    PutNamingRequest(NamingRequest, DatabaseId),
    /// The first database, whose purge is pending, has been undeleted as the second.
    PutUndeletedId(DatabaseId, DatabaseId),
    SetServerZone(ServerId, Option<Zone>),
    /// When a database was rebalanced; `None` once that no longer matters.
    SetRebalanceTime(DatabaseId, Option<Timestamp>),
    /// The name that an unfinished update of the database has reserved.
    SetReservedName(DatabaseId, Option<DatabaseName>),
    /// It rises with every call that sets the default retention.
    SetDefaultRetentionVersion(u64),
    /// The digest of a call with an idempotency key that has succeeded, and the
    /// database that it has returned. With `REMOVAL_ID`, it is that of any call that has made a removal.
    PutCompletedCall(#[serde(serialize_with = "serialize_digest")] u128, Option<DatabaseId>),
    /// The digest of a call with a `request_id` or an idempotency key, and its error.
    PutRefusedCall(#[serde(serialize_with = "serialize_digest")] u128, ErrorCode, String),
    PutPrefixToken(PrefixTokenInfo),
    RemovePrefixToken(u64),
}

/// A JSON value has no 128-bit integers.
fn serialize_digest<S: Serializer>(digest: &u128, serializer: S) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => serializer.collect_str(&format_args!("{digest:032x}")),
        false => serializer.serialize_u128(*digest),
    }
}

/// Copies of the manifest's counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DatabaseCounters {
    pub name_version: u64,
    pub token_generation: u64,
}

/// A database in its grace period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeletedRecord {
    pub id: DatabaseId,
    pub page_size: PageSize,
    pub deletion: RecoverableDeletion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DatabaseRecord {
    pub id: DatabaseId,
    pub name: DatabaseName,
    pub page_size: PageSize,
    /// The route. The manifest overrides it.
    pub server: ServerId,
    /// The server that the database left in a drain or failover, and to which it will return. During a
    /// deletion it is the destination of the move that the deletion has replaced.
    pub home_server: Option<ServerId>,
    pub operation: Option<Operation>,
    pub is_protected: bool,
    pub is_pinned: bool,
    pub is_importing: bool,
    /// Identifies the import, or the request, that has created the database.
    pub import_key: Option<String>,
    pub counters: DatabaseCounters,
    /// The settings that a pending `Create` puts into the first manifest. Level 3 did not store them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_settings: Option<Box<RestoredSettings>>,
}

impl DatabaseRecord {
    pub fn new(id: DatabaseId, name: DatabaseName, page_size: PageSize, server: ServerId) -> Self {
        Self {
            id,
            name,
            page_size,
            server,
            home_server: None,
            operation: None,
            is_protected: false,
            is_pinned: false,
            is_importing: false,
            import_key: None,
            counters: DatabaseCounters::default(),
            restored_settings: None,
        }
    }

    pub fn get_destination(&self) -> Option<&ServerId> {
        match &self.operation {
            Some(Operation::Move { destination, .. }) => Some(destination),
            _ => None,
        }
    }

    /// Returns the server on which the pending move, or the one that a deletion has replaced, may prefetch.
    pub fn get_prefetching_server(&self) -> Option<&ServerId> {
        match &self.operation {
            Some(Operation::Move { reason: MoveReason::Recovery, .. }) => None,
            _ if self.is_being_deleted() => self.home_server.as_ref(),
            _ => self.get_destination(),
        }
    }

    /// Returns whether the manifest is known to exist.
    pub fn is_created(&self) -> bool {
        !self.operation.as_ref().is_some_and(Operation::is_creation)
    }

    pub fn ensure_not_being_deleted(&self) -> Result<(), ApiError> {
        match self.is_being_deleted() {
            true => Err(ApiError::database_not_found(format!(
                "database {} is being deleted",
                self.name
            ))),
            false => Ok(()),
        }
    }

    pub fn is_being_deleted(&self) -> bool {
        self.operation.as_ref().is_some_and(Operation::is_deletion)
    }
}

/// An intent. It is durable before its first step, and every step is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Operation {
    Create {
        retention_s: Option<u64>,
    },
    Move {
        destination: ServerId,
        reason: MoveReason,
    },
    /// Purges the database.
    Delete,
    RecoverableDelete {
        grace_period_s: u64,
    },
    Branch {
        parent_id: DatabaseId,
        version: Option<VersionQuery>,
    },
    Undelete {
        deleted_id: DatabaseId,
    },
}

impl Operation {
    pub fn is_creation(&self) -> bool {
        matches!(self, Self::Create { .. } | Self::Branch { .. } | Self::Undelete { .. })
    }

    pub fn is_deletion(&self) -> bool {
        matches!(self, Self::Delete | Self::RecoverableDelete { .. })
    }

    /// Returns whether the operation decides if the database has its name.
    pub fn affects_name(&self) -> bool {
        self.is_creation() || self.is_deletion()
    }

    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Create { .. } => "create",
            Self::Delete | Self::RecoverableDelete { .. } => "delete",
            Self::Branch { .. } => "branch",
            Self::Undelete { .. } => "undelete",
            Self::Move { reason, .. } => match reason {
                MoveReason::Request => "move",
                MoveReason::Drain => "drain",
                MoveReason::Shutdown => "shutdown",
                MoveReason::Recovery => "recovery",
                MoveReason::Refill => "refill",
                MoveReason::Rebalance => "rebalance",
            },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum MoveReason {
    Request,
    Drain,
    Shutdown,
    /// The owner has failed, or the manifest disagrees with the route.
    Recovery,
    Refill,
    Rebalance,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServerRecord {
    pub id: ServerId,
    pub address: String,
    /// The log of the most recently registered process.
    pub log_id: LogId,
    pub process_state: ProcessState,
    /// Set by an operator. Unlike `process_state`, it outlasts a restart.
    pub is_drained: bool,
}

impl ServerRecord {
    /// Returns whether the server may be given databases.
    pub fn is_schedulable(&self) -> bool {
        self.process_state == ProcessState::Running && !self.is_drained
    }

    pub fn is_down(&self) -> bool {
        self.process_state == ProcessState::Down
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ProcessState {
    Running,
    Stopping,
    Down,
}

/// The progress on the log of a process that has exited or been declared failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EndedLogState {
    /// To be sealed and trimmed.
    Retired,
    Trimmed,
}

/// Decodes a catalog object for display. Returns `None` if `content` is of another format.
pub fn describe_catalog_object(content: &[u8]) -> Option<Result<serde_json::Value, FormatError>> {
    fn describe<T: StoredFormat>(content: &[u8]) -> Option<Result<serde_json::Value, FormatError>> {
        let to_json = |value| serde_json::to_value(value).expect("catalog types have no map keys");
        content.starts_with(&T::MAGIC).then(|| T::decode(content).map(to_json))
    }
    describe::<Head>(content).or_else(|| describe::<Chunk>(content))
}
