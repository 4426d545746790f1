//! What a page server reports about a database.

use serde::{Deserialize, Serialize};

use crate::{
    DatabaseId, DatabaseLimits, FollowerInfo, Generation, Lsn, PageSize, RecordBatch, Timestamp,
    WriterEpoch,
};

/// The state of a database, confirmed to be current after the request arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseStatus {
    pub id: DatabaseId,
    pub generation: Generation,
    pub page_size: PageSize,
    /// The page count at `durable_lsn`.
    pub page_count: u64,
    pub durable_lsn: Lsn,
    pub oldest_lsn: Lsn,
    pub retention_s: Option<u64>,
    /// Rises with every call that sets `retention_s`.
    pub retention_version: u64,
    /// The limits in force: those of the database, or else the cluster defaults.
    pub limits: DatabaseLimits,
    pub writer_epoch: WriterEpoch,
    pub branch_point: Option<BranchPoint>,
    /// The ids that an undeleted database had before its deletions, in no particular order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_ids: Vec<DatabaseId>,
    /// Rises before each rename.
    pub name_version: u64,
}

/// The commit of its parent at which a branch starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchPoint {
    pub parent_id: DatabaseId,
    pub lsn: Lsn,
    pub time: Timestamp,
}

/// Selects the last commit at or before an LSN or a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VersionQuery {
    Lsn(Lsn),
    Time(Timestamp),
}

/// Load counters of one attachment. All but `stored_bytes` count from the start of the attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseLoad {
    pub read_count: u64,
    /// The pages that its followers have served.
    #[serde(default)]
    pub follower_read_count: u64,
    pub ingested_bytes: u64,
    pub stored_bytes: u64,
}

/// The time in the server of the successful requests of the last one to two minutes. A percentile is
/// rounded up by at most half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50_us: u64,
    pub p99_us: u64,
}

/// Explains a slow or stuck database. It is local state that needs no object store request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseDiagnostics {
    pub status: DatabaseStatus,
    /// `active`, `throttled`, `stopping` or `stopped`.
    pub state: String,
    /// `None` without a recent request.
    pub read_latency: Option<LatencySummary>,
    pub commit_latency: Option<LatencySummary>,
    /// The end of the log, including commits that are not durable yet.
    pub admitted_lsn: Lsn,
    pub flushed_lsn: Lsn,
    pub unflushed_bytes: u64,
    pub stored_bytes: u64,
    pub local_bytes: u64,
    /// The most delta files that a read of the latest version may have to search.
    pub read_depth: usize,
    pub last_error: Option<String>,
    /// The tasks and operations inside the gate, each with its count.
    pub gate_holders: Vec<(String, usize)>,
    pub layer_count: usize,
    /// The newest layers, at most [`Self::MAX_LAYER_COUNT`], ordered by `end_lsn`.
    pub layers: Vec<LayerDiagnostics>,
    /// What the database's server was short of during the last second.
    pub server_shortages: Vec<ResourceShortage>,
    #[serde(default)]
    pub followers: Vec<FollowerInfo>,
}

/// A resource for which work was refused, or was waiting nearly all the time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceShortage {
    pub resource: String,
    /// The part of the time in which any work waited.
    pub saturation_percent: u8,
    pub refusals_per_s: u64,
    /// The few databases that hold and request the most, largest first.
    pub heaviest_databases: Vec<DatabaseId>,
}

impl DatabaseDiagnostics {
    pub const MAX_LAYER_COUNT: usize = 1000;
}

/// One rectangle of the layer map: pages `first_page..=last_page`, LSNs above `start_lsn` through
/// `end_lsn`. An image has equal LSNs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerDiagnostics {
    pub name: String,
    /// `open`, `frozen`, `delta` or `image`.
    pub kind: String,
    pub first_page: u64,
    pub last_page: u64,
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    pub byte_count: u64,
    pub is_local: bool,
}

/// What changed in a database after one LSN through another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    /// The end of the reported range: the durable LSN.
    pub lsn: Lsn,
    /// The page count at `lsn`.
    pub page_count: u64,
    /// Any page at or above this number may have changed, because of a shrink.
    pub min_page_count: u64,
    /// A sorted superset of the pages that records changed. `None` means that any page may have
    /// changed: the list is too long, or the range starts in expired or discarded history.
    pub pages: Option<Vec<u64>>,
    /// All records of the range in order, if they are few and recent and no commit of the range
    /// lowered the page count. A cache can apply them instead of dropping `pages`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub records: Option<RecordBatch>,
    /// The version that the request named is known not to be in the database's history.
    pub is_diverged: bool,
    /// The server cannot confirm that version: it has diverged, or its epoch is no longer remembered.
    pub is_start_unknown: bool,
    /// The current epoch. With `lsn` it identifies this version, even if the bucket is later
    /// restored and the LSN reused.
    pub writer_epoch: WriterEpoch,
    /// No rewind has a higher LSN. A rewind that has begun counts.
    #[serde(default)]
    pub max_rewind_lsn: Lsn,
}

/// The pages of one version that may have content, from a requested page up to `end_page`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenPages {
    /// Ascending and disjoint. Every other page below `end_page` is zeros.
    pub ranges: Vec<std::ops::Range<u64>>,
    /// The first page of the next request. It may exceed the page count, and so may `ranges`.
    pub end_page: u64,
}

/// The answer to a request to reserve a database's next commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationOutcome {
    pub is_granted: bool,
    pub durable_lsn: Lsn,
    pub writer_epoch: WriterEpoch,
    /// The server's limit for the encoded records of one commit.
    pub max_commit_bytes: u64,
    /// The same limit for a streamed commit.
    pub max_streamed_commit_bytes: u64,
    /// The database's size limit. Only a server that knows `allow_growth` sends it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_size_bytes: Option<u64>,
    /// After `allow_growth`, the size that other commits may fill. The next deletion needs the rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_content_bytes: Option<u64>,
}
