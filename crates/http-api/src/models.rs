//! The JSON forms of results. `pagestore --json` prints the same ones.

use std::time::Duration;

use chrono::{DateTime, SecondsFormat};
use pagestore_client::Client;
pub use pagestore_client::parse_time;
use pagestore_protocol::Access;
use pagestore_protocol::control::{
    ClusterInfo, CreateOptions, DatabaseInfo, DatabaseList, DatabaseState, DeletedDatabaseList,
    DeletionResult, IssuedToken, ServerInfo, ServerLoad, ServerState,
};
use pagestore_types::{
    ApiError, CommitInfo, DatabaseDefaults, DatabaseId, DatabaseLimits, DatabaseName,
    DatabaseStatus, ErrorCode, Secret, ServerId, Timestamp, Zone,
};
use serde::Serialize;
use utoipa::ToSchema;

/// What the catalog holds about a database.
#[derive(Debug, Serialize, ToSchema)]
pub struct DatabaseSummary {
    /// Unlike the name, it is never reused.
    #[schema(value_type = String)]
    pub id: DatabaseId,
    #[schema(value_type = String)]
    pub name: DatabaseName,
    /// `active`, `importing`, `moving` or `deleting`.
    #[schema(value_type = String)]
    pub state: DatabaseState,
    #[schema(value_type = String)]
    pub server: ServerId,
    pub page_size: u64,
    /// A protected database cannot be deleted.
    pub is_protected: bool,
    /// Rebalancing does not move a pinned database.
    pub is_pinned: bool,
}

impl From<DatabaseInfo> for DatabaseSummary {
    fn from(info: DatabaseInfo) -> Self {
        Self {
            id: info.id,
            name: info.name,
            state: info.state,
            server: info.server.id,
            page_size: info.page_size.into(),
            is_protected: info.is_protected,
            is_pinned: info.is_pinned,
        }
    }
}

/// A database, with the state that its owner confirmed after the request arrived.
#[derive(Debug, Serialize, ToSchema)]
pub struct DatabaseDetails {
    #[serde(flatten)]
    pub summary: DatabaseSummary,
    /// Increases whenever a server attaches the database.
    pub generation: u64,
    /// The page count at `durable_lsn`.
    pub page_count: u64,
    pub durable_lsn: u64,
    /// The lowest LSN that can be read.
    pub oldest_lsn: u64,
    /// Null keeps all history.
    pub retention_s: Option<u64>,
    /// Rises with every call that sets `retention_s`.
    pub retention_version: u64,
    /// This and the next two are the limits in force. Null is no limit.
    pub max_size_bytes: Option<u64>,
    pub max_reads_per_s: Option<u64>,
    pub max_ingest_bytes_per_s: Option<u64>,
    /// The other servers that can answer reads while there is traffic.
    #[serde(default)]
    pub follower_count: u64,
    pub writer_epoch: u64,
    /// In a branch: the id of the database from which it was made.
    #[schema(value_type = Option<String>)]
    pub parent_id: Option<DatabaseId>,
    /// In a branch: the LSN of the parent's commit at which it starts.
    pub branch_lsn: Option<u64>,
}

/// How often a create is repeated if its database is deleted before it has reported its state.
const MAX_CREATE_ATTEMPT_COUNT: u64 = 4;

impl DatabaseDetails {
    /// Creates a database, or finds the existing one, and fetches its details.
    pub async fn create_database(
        client: &Client,
        name: DatabaseName,
        options: CreateOptions,
    ) -> Result<Self, ApiError> {
        for attempt in 1..=MAX_CREATE_ATTEMPT_COUNT {
            let info = client.create_database(name.clone(), options.clone()).await?;
            let id = info.id;
            match Self::fetch(client, info).await {
                Err(error) if error.code == ErrorCode::DatabaseNotFound => {
                    // A lookup by id makes the catalog follow a tombstone that it does not know of.
                    _ = client.get_database(id).await;
                    tokio::time::sleep(Duration::from_millis(100 * attempt)).await;
                }
                result => return result,
            }
        }
        Err(ApiError::unavailable(format!("database {name} was deleted during its creation")))
    }

    pub async fn fetch(client: &Client, info: DatabaseInfo) -> Result<Self, ApiError> {
        let database = client.open_database_from_info(info.clone());
        let status = database.get_status().await?;
        // The database may have moved since the lookup.
        let info = DatabaseInfo { server: database.get_server(), ..info };
        Ok(Self::new(info, &status))
    }

    pub(crate) fn new(info: DatabaseInfo, status: &DatabaseStatus) -> Self {
        Self {
            summary: info.into(),
            generation: status.generation.0,
            page_count: status.page_count,
            durable_lsn: status.durable_lsn.0,
            oldest_lsn: status.oldest_lsn.0,
            retention_s: status.retention_s,
            retention_version: status.retention_version,
            max_size_bytes: status.limits.max_size_bytes,
            max_reads_per_s: status.limits.max_reads_per_s,
            max_ingest_bytes_per_s: status.limits.max_ingest_bytes_per_s,
            follower_count: status.limits.get_follower_count(),
            writer_epoch: status.writer_epoch.0,
            parent_id: status.branch_point.map(|point| point.parent_id),
            branch_lsn: status.branch_point.map(|point| point.lsn.0),
        }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct DatabaseListing {
    /// In name order.
    pub databases: Vec<DatabaseSummary>,
    /// The `cursor` of the next page; null on the last page.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<DatabaseName>,
}

impl From<DatabaseList> for DatabaseListing {
    fn from(list: DatabaseList) -> Self {
        let databases = list.databases.into_iter().map(Into::into).collect();
        Self { databases, next_cursor: list.next_cursor }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Deletion {
    /// The end of the grace period. It is absent after a purge.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = DateTime)]
    pub purge_time: Option<String>,
    /// After a purge: the branches that still have data of the database, if any.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub remaining_branches: Vec<DatabaseName>,
}

impl From<DeletionResult> for Deletion {
    fn from(DeletionResult { purge_time, remaining_branches }: DeletionResult) -> Self {
        Self { purge_time: purge_time.map(format_time), remaining_branches }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct DeletedDatabase {
    #[schema(value_type = String)]
    pub id: DatabaseId,
    #[schema(value_type = String)]
    pub name: DatabaseName,
    #[schema(format = DateTime)]
    pub deletion_time: String,
    /// The end of the grace period.
    #[schema(format = DateTime)]
    pub purge_time: String,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct DeletedDatabaseListing {
    pub databases: Vec<DeletedDatabase>,
    /// The `cursor` of the next page; null on the last page.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<DatabaseId>,
}

impl From<DeletedDatabaseList> for DeletedDatabaseListing {
    fn from(list: DeletedDatabaseList) -> Self {
        let databases = list.databases.into_iter().map(|database| DeletedDatabase {
            id: database.id,
            name: database.name,
            deletion_time: format_time(database.deletion_time),
            purge_time: format_time(database.purge_time),
        });
        Self { databases: databases.collect(), next_cursor: list.next_cursor }
    }
}

/// The retention of new databases, and the limits of those that have none of their own. Null is unlimited.
#[derive(Debug, Serialize, ToSchema)]
pub struct Defaults {
    pub retention_s: Option<u64>,
    /// Rises with every call that sets `retention_s`.
    pub retention_version: u64,
    pub max_size_bytes: Option<u64>,
    pub max_reads_per_s: Option<u64>,
    pub max_ingest_bytes_per_s: Option<u64>,
    /// The other servers that can answer reads while there is traffic.
    #[serde(default)]
    pub follower_count: u64,
}

impl From<ClusterInfo> for Defaults {
    fn from(cluster: ClusterInfo) -> Self {
        let DatabaseDefaults { retention_s, limits } = cluster.defaults;
        let retention_version = cluster.default_retention_version;
        let DatabaseLimits { max_size_bytes, max_reads_per_s, max_ingest_bytes_per_s, .. } = limits;
        Self {
            retention_s,
            retention_version,
            max_size_bytes,
            max_reads_per_s,
            max_ingest_bytes_per_s,
            follower_count: limits.get_follower_count(),
        }
    }
}

/// One commit of a database.
#[derive(Debug, Serialize, ToSchema)]
pub struct Version {
    pub lsn: u64,
    #[schema(format = DateTime)]
    pub time: String,
    pub page_count: u64,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct CommitList {
    /// The newest is first.
    pub commits: Vec<ListedCommit>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct ListedCommit {
    #[serde(flatten)]
    pub version: Version,
    /// The size of the database after the commit.
    pub size_bytes: u64,
    /// The number of pages that the commit has changed. It is null without the admin token, and if the
    /// server would have to read more than 256 MiB for it.
    pub changed_page_count: Option<u64>,
}

impl CommitList {
    pub async fn fetch(
        database: &pagestore_client::Database,
        end: Option<pagestore_types::VersionQuery>,
        limit: usize,
    ) -> Result<Self, ApiError> {
        let commits = database.list_commits(end, limit).await?;
        let page_counts = database.count_changed_pages(&commits).await?;
        let page_size = u64::from(database.get_page_size());
        let describe_commit = |(commit, changed_page_count): (CommitInfo, _)| ListedCommit {
            size_bytes: commit.page_count.saturating_mul(page_size),
            changed_page_count,
            version: commit.into(),
        };
        Ok(Self { commits: commits.into_iter().zip(page_counts).map(describe_commit).collect() })
    }
}

impl From<CommitInfo> for Version {
    fn from(commit: CommitInfo) -> Self {
        Self { lsn: commit.lsn.0, time: format_time(commit.time), page_count: commit.page_count }
    }
}

/// A token for one database.
#[derive(Debug, Serialize, ToSchema)]
pub struct Token {
    #[schema(value_type = String)]
    pub token: Secret,
    #[schema(value_type = String)]
    pub database_id: DatabaseId,
    /// `read` or `write`.
    #[schema(value_type = String)]
    pub access: Access,
    #[schema(format = DateTime)]
    pub expires_at: String,
    /// The token gives no access to versions below this LSN.
    pub oldest_lsn: u64,
}

#[derive(Serialize, ToSchema)]
pub struct PrefixToken {
    pub id: u64,
    /// Only the call that issues the token returns it.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<Secret>,
    pub prefix: String,
    /// `read`, `write` or null.
    #[schema(value_type = Option<String>)]
    pub access: Option<Access>,
    pub can_create: bool,
    pub can_issue: bool,
    #[schema(format = DateTime)]
    pub expires_at: String,
    /// A revocation has not finished, and must be repeated.
    pub is_revoking: bool,
}

impl PrefixToken {
    pub fn new(info: pagestore_client::PrefixTokenInfo, token: Option<Secret>) -> Self {
        let pagestore_client::PrefixRights { access, can_create, can_issue } = info.rights;
        let (prefix, expires_at) = (info.prefix.to_string(), format_time(info.expires_at));
        let (id, is_revoking) = (info.id, info.is_revoking);
        Self { id, token, prefix, access, can_create, can_issue, expires_at, is_revoking }
    }
}

impl From<IssuedToken> for Token {
    fn from(IssuedToken { token, grant }: IssuedToken) -> Self {
        let expires_at = format_time(grant.expires_at);
        Self {
            token,
            database_id: grant.database_id,
            access: grant.access,
            expires_at,
            oldest_lsn: grant.oldest_lsn.0,
        }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Server {
    #[schema(value_type = String)]
    pub id: ServerId,
    /// `active`, `draining`, `drained`, `stopping`, `unreachable` or `down`.
    #[schema(value_type = String)]
    pub state: ServerState,
    pub database_count: usize,
    pub address: String,
    /// The failure domain, if the server was started with one.
    #[schema(value_type = Option<String>)]
    pub zone: Option<Zone>,
    /// Rates, resource use and latency from the latest heartbeat.
    #[schema(value_type = Object)]
    pub load: ServerLoad,
}

impl From<ServerInfo> for Server {
    fn from(info: ServerInfo) -> Self {
        let ServerInfo { id, state, database_count, address, zone, load, .. } = info;
        Self { id, state, database_count, address, zone, load }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct ServerListing {
    pub servers: Vec<Server>,
}

impl From<Vec<ServerInfo>> for ServerListing {
    fn from(servers: Vec<ServerInfo>) -> Self {
        Self { servers: servers.into_iter().map(Into::into).collect() }
    }
}

/// Formats `time` in RFC 3339, with the precision at which commits record it.
fn format_time(time: Timestamp) -> String {
    let time = i64::try_from(time.0).ok().and_then(DateTime::from_timestamp_micros);
    time.unwrap_or(DateTime::<chrono::Utc>::MAX_UTC).to_rfc3339_opts(SecondsFormat::Micros, true)
}

/// Parses an RFC 3339 time with any offset.
#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_round_trips_with_microsecond_precision() {
        let time = parse_time("2027-01-06T10:30:00.000123+02:00").unwrap();
        assert_eq!(format_time(time), "2027-01-06T08:30:00.000123Z");
        assert!(parse_time("2027-01-06T10:30:00").is_err());
    }
}
