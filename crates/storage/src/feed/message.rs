//! The messages of a link. Each direction is delivered in order, or the link ends.

use std::sync::Arc;

use pagestore_manifest::{LayerDescriptor, LayerId, Manifest, RateDebt};
use pagestore_types::{
    Commit, CommitInfo, DatabaseId, DatabaseSettings, FollowerState, Generation, Lsn, PageSize,
    Timestamp, WriterEpochStart,
};
use serde::{Deserialize, Serialize};

use super::receipt::ReceiptKey;

/// From an owner to a follower's server.
#[derive(Clone, Debug, PartialEq)]
pub enum FeedMessage {
    /// A commit that has been admitted. It may never become durable.
    Commit {
        database_id: DatabaseId,
        commit: Arc<Commit>,
        time: Timestamp,
    },
    /// The durable LSNs that have risen.
    Durable(Vec<(DatabaseId, Lsn)>),
    Control(Box<FeedControl>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FeedControl {
    Database(DatabaseId, DatabaseEvent),
    /// Renews the lease of every database that the link has started and not ended.
    LeaseGrant(LeaseGrant),
    /// Is acknowledged once all earlier messages have taken effect.
    Barrier(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DatabaseEvent {
    Start(Box<FeedStart>),
    /// Like a commit, it may never become durable.
    WriterEpoch(WriterEpochStart),
    /// The unflushed entries from before `Start` have been sent. These are their epochs, if all are known.
    BackfillEnd(Option<Vec<WriterEpochStart>>),
    Manifest(Box<ManifestChange>),
    CacheHint(CacheHint),
    /// The attachment has ended. The follower serves until its current lease expires.
    Release {
        /// Whether the follower's server is to attach the database.
        is_successor: bool,
    },
    /// The follower must end at once.
    Stop,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedStart {
    pub(crate) generation: Generation,
    pub(crate) page_size: PageSize,
    pub(crate) branch_lsn: Lsn,
    pub(crate) receipt_key: ReceiptKey,
    /// It adds every layer.
    pub(crate) manifest: ManifestChange,
}

/// What a follower needs of a stored manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManifestChange {
    pub(crate) version: u64,
    pub(crate) flushed: CommitInfo,
    pub(crate) oldest_lsn: Lsn,
    /// The owner may raise `oldest_lsn` to this without a further wait for the follower.
    #[serde(default)]
    pub(crate) expiring_lsn: Lsn,
    pub(crate) settings: DatabaseSettings,
    pub(crate) added: Vec<LayerDescriptor>,
    pub(crate) removed: Vec<LayerDescriptor>,
}

impl ManifestChange {
    pub(crate) fn new<'a>(
        manifest: &Manifest,
        expiring_lsn: Lsn,
        added: impl IntoIterator<Item = &'a LayerDescriptor>,
        removed: impl IntoIterator<Item = &'a LayerDescriptor>,
    ) -> Self {
        let &Manifest { version, flushed, oldest_lsn, .. } = manifest;
        let settings = manifest.settings.get_enforced();
        let added = added.into_iter().cloned().collect();
        let removed = removed.into_iter().cloned().collect();
        Self { version, flushed, oldest_lsn, expiring_lsn, settings, added, removed }
    }
}

/// Tells a follower which layers to keep in its caches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheHint {
    /// Rises with each hint of one attachment.
    pub(crate) number: u64,
    /// The most important first. `None` keeps the previous list.
    pub(crate) layer_ids: Option<Vec<LayerId>>,
    /// Whether the layers that later manifests add are to be loaded too.
    pub(crate) loads_new_layers: bool,
    /// The follower is the destination of a move, so its layers may displace others.
    pub(crate) is_for_move: bool,
    /// The owner's reads of one page.
    pub(crate) page_reads_per_s: f32,
}

/// The clocks of a follower's server when it asked for a lease. The owner only returns them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub(crate) monotonic_time_us: u64,
    pub(crate) wall_time: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseGrant {
    #[serde(flatten)]
    pub(crate) request: LeaseRequest,
    /// Those of `max_reads_per_s`, for the reads of the owner and the reported ones of all followers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) read_debts: Vec<(DatabaseId, RateDebt)>,
}

/// From a follower's server to an owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FollowerReport {
    pub(crate) lease_request: LeaseRequest,
    /// The last barrier that has taken effect.
    pub(crate) barrier_number: u64,
    /// Those that have changed. `None` means that the link feeds no follower of that database.
    pub(crate) statuses: Vec<(DatabaseId, Option<FollowerStatus>)>,
    /// The pages that were served since the previous report.
    pub(crate) served_page_counts: Vec<(DatabaseId, u64)>,
    /// What `max_reads_per_s` has admitted since the previous report.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) read_debts: Vec<(DatabaseId, RateDebt)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FollowerStatus {
    pub state: FollowerState,
    /// The last cache hint whose layers have been loaded.
    pub hint_number: u64,
}
