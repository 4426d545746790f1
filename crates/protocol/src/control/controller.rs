//! The control messages that the controller answers. Each variant names its reply type.

use pagestore_types::{
    ApiError, DatabaseDefaults, DatabaseId, DatabaseLimits, DatabaseName, DatabaseStatus,
    DatabaseUsage, LimitsUpdate, LogId, Lsn, PageSize, ProcessId, ResourceShortage,
    RetentionCondition, Secret, ServerAddress, ServerId, Timestamp, VersionQuery, Zone,
    deserialize_present, envelope::FormatLevel,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::Value;

use super::{DeletionMode, LogServerRequest, ReplicationInfo};
use crate::{Access, DatabaseGrant, Permission};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "`Request` boxes the whole message")]
pub enum ControllerRequest {
    /// -> [`DatabaseInfo`]. Idempotent.
    CreateDatabase { name: DatabaseName, options: CreateOptions },
    /// -> [`DatabaseInfo`]. A controller without the lease refuses it. If `database` has an id, the
    /// refusal can have the last known `owner` and the `page_size`, which suffice to reach it.
    GetDatabase {
        database: DatabaseSelector,
        /// The server of the client's route, if the client has no connection to it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        unreachable_server: Option<ServerId>,
        /// Needs the admin token. The lookup does not wait for a usable route, and a name also selects
        /// an unfinished import.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_catalog_only: bool,
    },
    /// -> [`DatabaseList`], in name order.
    ListDatabases {
        cursor: Option<DatabaseName>,
        limit: Option<usize>,
        #[serde(default)]
        include_importing: bool,
        /// A random number. All pages with the same one come from the catalog of the first.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        snapshot_id: Option<u64>,
    },
    /// -> [`DatabaseInfo`], once `server` serves the database.
    MoveDatabase { database: DatabaseSelector, server: ServerId },
    /// -> [`DatabaseInfo`] of a copy-on-write branch at `version`, or else at the latest commit. A
    /// repeated `request_id` returns the same database.
    CreateBranch {
        parent: DatabaseSelector,
        name: DatabaseName,
        version: Option<VersionQuery>,
        request_id: u64,
    },
    /// -> [`DeletionResult`](super::DeletionResult), once the tombstone is durable. Without `mode`, the
    /// deletion is recoverable and the reply is `()`. A purge needs the id.
    DeleteDatabase {
        database: DatabaseSelector,
        #[serde(default)]
        mode: Option<DeletionMode>,
    },
    /// -> [`DeletedDatabaseList`](super::DeletedDatabaseList), in id order.
    ListDeletedDatabases { cursor: Option<DatabaseId> },
    /// -> [`NameLockOutcome`]. Takes or renews an advisory lock, which blocks no other request. A zero
    /// `duration_ms` releases it.
    LockName { name: DatabaseName, holder_id: u64, duration_ms: u16 },
    /// -> [`DatabaseInfo`] with a new id. A name alone selects its most recently deleted database. A
    /// repeated `request_id` returns the same database.
    UndeleteDatabase {
        name: DatabaseName,
        id: Option<DatabaseId>,
        new_name: Option<DatabaseName>,
        request_id: u64,
    },
    /// -> [`UpdatedDatabase`].
    UpdateDatabase { database: DatabaseSelector, update: DatabaseUpdate },
    /// -> [`IssuedToken`], bound to the database's id.
    IssueToken {
        database: DatabaseSelector,
        access: Access,
        ttl_s: u64,
        #[serde(default)]
        oldest_lsn: Lsn,
    },
    /// -> `()`. Raises the generation of new tokens, and refuses lookups with earlier ones. The
    /// caller then sends the same generation to the owner.
    RevokeTokens { database_id: DatabaseId, token_generation: u64 },
    /// -> [`IssuedToken`] with the access and the expiry of the sender's prefix token.
    ExchangeToken { database_id: DatabaseId },
    /// Each variant names its reply type.
    PrefixToken(super::PrefixTokenRequest),
    /// -> `Vec<`[`ServerInfo`]`>`.
    ListServers,
    /// -> [`ServerInfo`], once the server has no database. It gets none until `ActivateServer`.
    DrainServer { server: ServerId },
    /// -> [`ServerInfo`].
    ActivateServer { server: ServerId },
    /// -> `()`. Forgets a server that is down and has no database.
    RemoveServer { server: ServerId },
    /// -> `bool`. Unlike [`ClusterInfo`], it covers a log server that has been down since this leader's start.
    HasLogServer { server: ServerId },
    /// -> [`ClusterInfo`].
    GetCluster,
    /// -> [`ClusterInfo`].
    SetRebalancePaused { is_paused: bool },
    /// -> [`ClusterInfo`].
    UpdateDefaults { update: DefaultsUpdate },
    /// -> [`UsageList`], in name order.
    ListUsage { cursor: Option<DatabaseName>, limit: Option<usize> },
    /// -> [`FinalizationResult`], once every server writes the latest formats. Idempotent.
    FinalizeCluster,
    /// -> [`InitializationResult`](super::InitializationResult). Creates the cluster if the bucket is
    /// empty. Any controller answers it.
    InitializeCluster,
    /// -> [`StoreAcceptance`](super::StoreAcceptance). Confirms the controller's object store, whatever it
    /// lacks. Any controller answers it.
    AcceptStore {
        /// The `state_id` of an earlier reply. The request has an effect only if that is still current, so
        /// a delayed one cannot accept another store.
        #[serde(default)]
        state_id: Option<ProcessId>,
    },
    /// -> `Option<String>`, the damage that keeps a search of the database's descendants from ending. Only
    /// the catalog tells a lost manifest from a pending creation.
    FindBranchDamage { database_id: DatabaseId },
    /// -> `Option<String>`, the cause of a failure, which another controller's answer must not hide. Erases the
    /// entries of the database's ended generations from every log but its owner's.
    EraseFormerLogs { database_id: DatabaseId, owner_log_id: LogId },
    /// -> [`HeartbeatReply`]. The first one registers the server.
    Heartbeat(Heartbeat),
    /// -> `Vec<`[`FollowerCandidate`](pagestore_types::FollowerCandidate)`>`.
    ListFollowerCandidates,
    /// -> `()`, once the databases have moved away, or at once if no other server can take them.
    /// The server is active again when it registers with another log.
    PrepareShutdown { server: ServerId, log_id: LogId },
    /// -> `bool`: whether the process is registered, and a read that began after this request found its log
    /// open. It is for a server that cannot check its log itself.
    ConfirmLog { server: ServerId, log_id: LogId },
    /// Each [`LogServerRequest`] names its reply type.
    LogServer(LogServerRequest),
}

impl ControllerRequest {
    pub fn create_lookup(database: impl Into<DatabaseSelector>) -> Self {
        let database = database.into();
        Self::GetDatabase { database, unreachable_server: None, is_catalog_only: false }
    }

    pub fn create_catalog_lookup(database: impl Into<DatabaseSelector>) -> Self {
        let database = database.into();
        Self::GetDatabase { database, unreachable_server: None, is_catalog_only: true }
    }

    pub fn create_deletion(id: DatabaseId, mode: Option<DeletionMode>) -> Self {
        Self::DeleteDatabase { database: id.into(), mode }
    }

    /// The handler of `GetDatabase` must also check [`Principal::authorize_lookup`].
    ///
    /// [`Principal::authorize_lookup`]: crate::Principal::authorize_lookup
    pub fn get_required_permission(&self) -> Permission {
        match self {
            Self::GetDatabase { database, is_catalog_only: false, .. } => match database.id {
                Some(id) => Permission::Database(id, Access::Read),
                None => Permission::Authenticated,
            },
            _ => Permission::Admin,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameLockOutcome {
    pub is_granted: bool,
    pub has_database: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedToken {
    pub token: Secret,
    #[serde(flatten)]
    pub grant: DatabaseGrant,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, remote = "Self")]
pub struct CreateOptions {
    pub page_size: Option<PageSize>,
    /// `None` selects the cluster default, unless `is_retention_unlimited` is set.
    pub retention_s: Option<u64>,
    pub is_retention_unlimited: bool,
    pub server: Option<ServerId>,
    pub is_protected: bool,
    /// Hides the database from lookups by name and from lists until it is published. The key
    /// identifies the source: a create with the same key returns the same database.
    pub import_key: Option<String>,
    /// Needs `import_key`. It applies only to an import whose manifest has never changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restored_settings: Option<RestoredSettings>,
    /// Encoded as a null `retention_s` without `is_retention_unlimited`. A new database then keeps all
    /// history, and the retention of an existing one is not compared.
    #[serde(skip)]
    pub ignores_default_retention: bool,
}

/// The settings with which a restore from a backup starts its import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredSettings {
    /// `None` is unlimited.
    pub retention_s: Option<u64>,
    pub limits: DatabaseLimits,
}

impl Serialize for CreateOptions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields =
            Self::serialize(self, serde_json::value::Serializer).map_err(ser::Error::custom)?;
        if let Some(fields) = fields.as_object_mut().filter(|_| self.ignores_default_retention) {
            fields.remove("is_retention_unlimited");
        }
        fields.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for CreateOptions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let fields = Value::deserialize(deserializer)?;
        let ignores_default_retention = fields.get("retention_s") == Some(&Value::Null)
            && fields.get("is_retention_unlimited").is_none();
        let options = Self::deserialize(fields).map_err(de::Error::custom)?;
        Ok(Self { ignores_default_retention, ..options })
    }
}

/// Selects a database by name, by id, or by a name that must still be bound to the id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseSelector {
    pub name: Option<DatabaseName>,
    pub id: Option<DatabaseId>,
}

impl From<DatabaseName> for DatabaseSelector {
    fn from(name: DatabaseName) -> Self {
        Self { name: Some(name), id: None }
    }
}

impl From<DatabaseId> for DatabaseSelector {
    fn from(id: DatabaseId) -> Self {
        Self { name: None, id: Some(id) }
    }
}

impl DatabaseSelector {
    pub fn to_not_found_error(&self) -> ApiError {
        ApiError::database_not_found(match (&self.name, self.id) {
            (Some(name), Some(id)) => format!("name {name} is not bound to database id {id}"),
            (Some(name), None) => format!("database {name} does not exist"),
            (None, Some(id)) => format!("database id {id} does not exist"),
            (None, None) => "the request has neither a database name nor an id".to_owned(),
        })
    }
}

/// Changes to the settings that the catalog holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DatabaseUpdate {
    /// Renames the database. Its id, its tokens and its open handles stay valid.
    pub name: Option<DatabaseName>,
    /// A protected database cannot be deleted.
    pub is_protected: Option<bool>,
    /// Rebalancing does not move a pinned database.
    pub is_pinned: Option<bool>,
    /// Makes an importing database visible. It implies `if_importing`.
    pub publish: bool,
    /// Refuses the update of an import whose manifest no restore has replaced in the controller's store.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub if_restored: bool,
    /// Identifies a rename. Once it has taken effect, the same `request_id` and `name` select the
    /// renamed database, and change nothing.
    pub request_id: Option<u64>,
    /// Returns the selected database or the refusal, and changes nothing.
    pub is_dry_run: bool,
    /// Leaves `is_protected` and `is_pinned` of a published database unchanged.
    pub if_importing: bool,
    /// Needs `name`. They are applied once nothing can refuse the rename, and before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub owner_settings: Option<OwnerSettingsUpdate>,
}

/// Changes to the settings that the manifest holds. `None` keeps a setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct OwnerSettingsUpdate {
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub retention_s: Option<Option<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention_condition: Option<RetentionCondition>,
    pub limits: LimitsUpdate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdatedDatabase {
    #[serde(flatten)]
    pub info: DatabaseInfo,
    /// Present if the controller has applied `owner_settings`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<DatabaseStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseInfo {
    pub id: DatabaseId,
    pub name: DatabaseName,
    pub state: DatabaseState,
    pub server: ServerAddress,
    pub page_size: PageSize,
    pub is_protected: bool,
    pub is_pinned: bool,
    /// While the owner reports the same value, `name` is still bound to `id`.
    pub name_version: u64,
    /// Tokens of a lower generation are revoked.
    pub token_generation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DatabaseState {
    Active,
    Importing,
    Moving,
    Deleting,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseList {
    pub databases: Vec<DatabaseInfo>,
    pub next_cursor: Option<DatabaseName>,
    /// The controller no longer has the catalog of `snapshot_id`, so this is the first page again.
    pub is_restarted: bool,
}

/// Changes to [`DatabaseDefaults`]. `None` keeps a default, and `Some(None)` clears it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DefaultsUpdate {
    /// It applies to the databases that are created afterwards, so it never expires existing history.
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub retention_s: Option<Option<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention_condition: Option<RetentionCondition>,
    /// They apply within about a second to every database that has no limit of its own.
    pub limits: LimitsUpdate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageList {
    pub databases: Vec<UsageEntry>,
    pub next_cursor: Option<DatabaseName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageEntry {
    pub id: DatabaseId,
    pub name: DatabaseName,
    /// `None` if neither the owner nor object storage could report it.
    #[serde(flatten)]
    pub usage: Option<DatabaseUsage>,
    /// Why `usage` is absent, or is that of the last manifest although an owner may have counted more.
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerInfo {
    pub id: ServerId,
    pub address: String,
    pub zone: Option<Zone>,
    pub state: ServerState,
    pub database_count: usize,
    pub log_id: LogId,
    /// From the latest heartbeat.
    pub load: ServerLoad,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    Active,
    Draining,
    Drained,
    /// The process is shutting down.
    Stopping,
    /// Its heartbeats are overdue, its address does not answer or its commit log is stalled, but it
    /// has not been failed over.
    Unreachable,
    /// Its log is sealed or about to be.
    Down,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterInfo {
    pub database_count: usize,
    pub servers: Vec<ServerInfo>,
    pub rebalance_state: RebalanceState,
    pub operation_count: usize,
    /// The oldest operations in progress, at most 100.
    pub operations: Vec<OperationInfo>,
    /// Deleted databases whose objects may still exist.
    pub pending_purge_count: usize,
    /// Logs of ended processes that are not fully trimmed.
    pub retired_log_count: usize,
    /// The stored formats that may be written.
    pub format_level: FormatLevel,
    pub replication: ReplicationInfo,
    pub defaults: DatabaseDefaults,
    /// Rises with every call that sets `defaults.retention_s`.
    pub default_retention_version: u64,
    /// The 10 databases with the most reads and the 10 with the most ingest, ordered by reads.
    pub busiest_databases: Vec<DatabaseRates>,
    /// The id of the controller's process marker, which is in the cluster's bucket.
    pub process_id: Option<ProcessId>,
    /// A checksum of the controller's endpoints and bucket names. A cluster on a copy has another.
    pub location_checksum: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalizationResult {
    pub previous_format_level: FormatLevel,
    pub format_level: FormatLevel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RebalanceState {
    Disabled,
    Paused,
    Running,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationInfo {
    pub database: DatabaseName,
    /// `create`, `branch`, `undelete`, `delete`, `move`, `drain`, `shutdown`, `recovery`, `refill` or `rebalance`.
    pub kind: String,
    pub server: ServerId,
    pub destination: Option<ServerId>,
    pub elapsed_ms: u64,
    /// Why the latest attempt failed.
    pub last_error: Option<String>,
}

/// Its size does not depend on the server's database count. Sending it needs no object storage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub server: ServerAddress,
    pub log_id: LogId,
    /// The log of an earlier process that the sender knows to have exited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exited_log_id: Option<LogId>,
    #[serde(flatten)]
    pub health: HealthReport,
    /// The duration of the previous heartbeat, if a controller accepted it.
    #[serde(default)]
    pub round_trip_ms: Option<u64>,
    /// The databases that had a read or a commit during the last second.
    #[serde(default)]
    pub active_database_count: usize,
    #[serde(default)]
    pub zone: Option<Zone>,
    /// The highest level whose formats the server reads.
    #[serde(default)]
    pub supported_format_level: FormatLevel,
    /// The level whose formats the server writes.
    #[serde(default)]
    pub format_level: FormatLevel,
    /// The write time of the sender's sentinel files. `None` if it has none.
    #[serde(default)]
    pub sentinel_file_time: Option<Timestamp>,
    pub load: ServerLoad,
    /// What the server was short of during the last second.
    #[serde(default)]
    pub shortages: Vec<ResourceShortage>,
    /// The busiest databases by reads, by ingest and by stored bytes, at most
    /// [`Self::MAX_DATABASE_COUNT`]. `None` keeps the previous list.
    pub busiest_databases: Option<Vec<(DatabaseId, LoadRates)>>,
    /// The server's databases that have recently dropped an inherited layer. `None` if any may have.
    #[serde(default)]
    pub sharing_changes: Option<Vec<DatabaseId>>,
}

/// What a server has measured of its access to object storage and its commit log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HealthReport {
    /// How long the commit log has had pending work without any successful object store request.
    pub storage_stall_ms: u64,
    /// The longest time for which reads from one endpoint of one bucket have had no success.
    pub store_read_stall_ms: u64,
    /// The time since the last successful write to the storage of the commit log.
    pub log_write_age_ms: u64,
    #[serde(default, skip_serializing_if = "WriteSizes::is_empty")]
    pub write_sizes: WriteSizes,
    /// The sequence of the latest [`StoredHeartbeat`](super::StoredHeartbeat) whose write has begun.
    pub stored_heartbeat_sequence: u64,
    /// The duration of the latest read of a key that all servers probe.
    pub store_probe_latency_ms: Option<u64>,
    /// TLS handshakes are waiting for a CPU, so connections reach the server although some of them fail.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_handshake_backlog: bool,
}

/// Shows whether the object store is full for all servers or for one. 0 means no such write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct WriteSizes {
    /// The largest recent write of the commit log that was refused for lack of space, or a refused probe
    /// of the size of a refused layer.
    pub refused_bytes: u64,
    /// A recent probe that every store has accepted, of the size that another server was refused.
    pub accepted_bytes: u64,
}

impl WriteSizes {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Heartbeat {
    pub const MAX_DATABASE_COUNT: usize = 96;

    /// Returns the heartbeat of an idle, healthy server of this release.
    pub fn new(server: ServerAddress, log_id: LogId) -> Self {
        Self {
            server,
            log_id,
            exited_log_id: None,
            health: HealthReport::default(),
            round_trip_ms: None,
            active_database_count: 0,
            zone: None,
            supported_format_level: FormatLevel::LATEST,
            format_level: FormatLevel::V1,
            load: ServerLoad::default(),
            shortages: Vec::new(),
            sentinel_file_time: None,
            busiest_databases: None,
            sharing_changes: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatabaseRates {
    /// `None` from a controller of release 0.4.0 or earlier.
    #[serde(default)]
    pub id: Option<DatabaseId>,
    pub name: DatabaseName,
    pub server: ServerId,
    pub load: LoadRates,
}

/// Rates over about the last second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadRates {
    pub reads_per_s: u64,
    /// The part of `reads_per_s` that followers serve: those of the database, or those on the server.
    #[serde(default)]
    pub follower_reads_per_s: u64,
    pub ingested_bytes_per_s: u64,
    pub stored_bytes: u64,
}

impl LoadRates {
    pub fn has_traffic(&self) -> bool {
        self.reads_per_s > 0 || self.ingested_bytes_per_s > 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ServerLoad {
    /// What the server itself serves and stores, for attached and followed databases.
    pub total: LoadRates,
    pub attached_database_count: usize,
    /// The databases of other servers that have a follower on this one.
    pub followed_database_count: usize,
    pub memory_bytes: u64,
    pub memory_limit_bytes: u64,
    pub local_disk_bytes: u64,
    pub local_disk_limit_bytes: u64,
    pub read_p99_us: u64,
    pub commit_p99_us: u64,
    /// The bytes sent to and received from object storage, for any purpose.
    pub store_bytes_per_s: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The delay until the next heartbeat, and a suitable timeout for it is four times that.
    pub interval_ms: u64,
    /// The log is sealed or about to be.
    pub is_fenced: bool,
    /// Another server's log is stalled, so this one must show whether it can write.
    #[serde(default)]
    pub needs_write_probe: bool,
    /// The largest refusal of any server, and the largest probe that half of the servers have stored.
    #[serde(default, skip_serializing_if = "WriteSizes::is_empty")]
    pub write_sizes: WriteSizes,
    /// The memory that this server's share of the databases would need if another server failed.
    #[serde(default)]
    pub takeover_memory_bytes: u64,
    #[serde(default)]
    pub default_limits: DatabaseLimits,
    /// Changes with the result of `ListFollowerCandidates`.
    #[serde(default)]
    pub follower_candidate_checksum: Option<u64>,
    /// The catalog's head has at least this version.
    #[serde(default)]
    pub catalog_version: u64,
    /// The controller's wall clock.
    #[serde(default)]
    pub time: Option<Timestamp>,
    /// The level that the cluster marker has at least.
    #[serde(default)]
    pub format_level: FormatLevel,
    /// The databases that have recently dropped an inherited layer or been purged. `None` if any may have.
    #[serde(default)]
    pub sharing_changes: Option<Vec<DatabaseId>>,
}
