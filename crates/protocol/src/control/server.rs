//! Control messages that a page server handles. The frame carries the database id.

use pagestore_platform::FailpointAction;
use pagestore_types::{
    ChangeSet, CommitHeader, DatabaseId, FollowerCandidate, LimitsUpdate, LogId, Lsn,
    ReservationOutcome, RetentionCondition, ServerAddress, StreamId, StreamState, VersionQuery,
    WriterEpoch, WriterToken,
};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Access, DatabaseGrant, Permission};

/// An operation on one database. All of them are idempotent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ServerRequest {
    /// Makes this server the owner.
    Attach,
    /// Starts an `Attach` while the controller seals `log_id`, the log of the failed owner. It returns
    /// as soon as requests wait for that attach. It needs format level 4.
    Claim {
        log_id: LogId,
    },
    /// Downloads what `PrepareMove` reported, before a move to this server.
    Prefetch {
        hot_set: serde_json::Value,
        /// Downloads stop after this long, so that they do not compete with the move itself.
        #[serde(default)]
        timeout_ms: Option<u32>,
    },
    /// Starts a follower on the destination of a move, and waits up to `timeout_ms` for its caches.
    /// Result: whether the destination has a follower.
    WarmFollower {
        destination: FollowerCandidate,
        timeout_ms: u32,
    },
    /// Flushes early for a move. Result: the hot set, an opaque JSON value.
    PrepareMove,
    /// Shuts the attachment down and releases the database.
    Release {
        successor: Option<ServerAddress>,
        /// Responds once `successor` can attach, and serves reads at or below the durable LSN until
        /// `FinishRelease` or a timeout.
        #[serde(default)]
        has_read_period: bool,
    },
    /// Ends the prefetches and the read period of a release, if any, and waits for the end of the shutdown.
    FinishRelease,
    /// Shuts the attachment down and writes the tombstone. Result: null, or the sealed logs of the former
    /// owners that may still serve reads.
    Delete,
    /// Removes the objects of a purged database without branches. Any server can do it.
    Purge,
    /// Erases from this server's log the entries that the manifest covers. It attaches nothing.
    EraseLogEntries,
    /// Stores the first manifest of `branch_id`, for `server` to attach, unless it has one.
    CreateBranch {
        branch_id: DatabaseId,
        version: Option<VersionQuery>,
        server: ServerAddress,
    },
    /// Precedes a rename, so that no client opens the database by its cached name afterwards.
    RaiseNameVersion {
        name_version: u64,
    },
    Flush,
    /// Compacts and collects garbage.
    Compact,
    /// Drops the local copies of the layers.
    Evict,
    /// Fails with `data_corrupt` if the server's store has lost or corrupted the manifest or a layer list,
    /// or lacks the listed layer `layer_key`.
    VerifyObjects {
        layer_key: Option<String>,
    },
    SetRetention {
        retention_s: Option<u64>,
    },
    /// Like `SetRetention`, but it is refused unless `condition` holds.
    SetRetentionIf {
        retention_s: Option<u64>,
        condition: RetentionCondition,
    },
    /// Result: the `DatabaseLimits` in force.
    UpdateLimits {
        update: LimitsUpdate,
    },
    /// Attaches nothing, and ignores the database of the frame. Result: for each id a `DatabaseUsage`,
    /// or null if the database is not attached here.
    ListUsage {
        database_ids: Vec<DatabaseId>,
    },
    /// Records that an existing database has this one's data, so that a purge names it.
    AddBranchId {
        branch_id: DatabaseId,
    },
    /// Refuses the tokens of generations below `token_generation` from now on, and ends what they began.
    /// Result: null, or with `defers_wait` the milliseconds for which a former owner may still serve them.
    RevokeTokens {
        token_generation: u64,
        /// The caller waits for that time, so that one wait serves many databases.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        defers_wait: bool,
    },
    /// Result: `CommitInfo`.
    FindVersion {
        query: VersionQuery,
    },
    /// Attaches nothing. Result: `FollowerList`, or null if the database is not attached here.
    ListFollowers,
    /// Result: `DatabaseDiagnostics`.
    Describe {
        /// Skips the confirmation that the server still owns the database, so that it works during
        /// an outage and a shutdown. The LSNs may then be those of a former owner.
        #[serde(default)]
        may_lag: bool,
    },
    /// Like the `OpenWriter` frame, but it fences nobody unless the database is in the expected
    /// state. Another epoch gives `writer_fenced`, and another LSN `lsn_conflict`.
    /// Result: `WriterState`.
    OpenWriter {
        token: WriterToken,
        #[serde(default)]
        expected_epoch: Option<WriterEpoch>,
        #[serde(default)]
        expected_lsn: Option<Lsn>,
    },
    /// Waits up to `timeout_ms` for a commit above `after_lsn`. Result: `ChangeSet`.
    ReadChanges {
        after_lsn: Lsn,
        /// The `writer_epoch` that was reported with `after_lsn`. Another epoch also ends the wait.
        /// Unless that version is known to be in the database's history, the result has no page
        /// list, and its `lsn` may be at or below `after_lsn`.
        ///
        /// For a SQLite database the field must be present, and `null` for no epoch.
        #[serde(default, deserialize_with = "deserialize_some")]
        #[serde(skip_serializing_if = "Option::is_none")]
        after_epoch: Option<Option<WriterEpoch>>,
        timeout_ms: u32,
        /// Skips the object store request that confirms that the server still owns the database.
        /// The result may then lack acknowledged commits.
        #[serde(default)]
        may_lag: bool,
    },
    /// Keeps `lsn` readable for `duration_s`, across moves and restarts. A later message with the
    /// same `hold_id` replaces the hold, so a `duration_s` of 0 ends it.
    HoldVersion {
        hold_id: u64,
        lsn: Lsn,
        duration_s: u64,
    },
    /// Flushes, and raises `oldest_lsn` to the last commit at or before `lsn`, whatever the
    /// retention. It is refused while an earlier version is held.
    ExpireVersions {
        lsn: Lsn,
    },
    /// Begins a commit whose records follow in `StreamPart` frames. Result: `StreamState`.
    BeginStream {
        stream_id: StreamId,
        epoch: WriterEpoch,
        #[serde(flatten)]
        header: CommitHeader,
        /// The hash of the `CommitDigest` of an earlier attempt. If the stored commit has it, no part
        /// has to be sent again.
        #[serde(default)]
        digest: Option<u64>,
        /// Whether every attempt has the same records. Otherwise they need only have the same effect.
        #[serde(default)]
        has_stable_records: bool,
        /// The version that this commit restores, if it is a rewind.
        #[serde(default)]
        rewind_target_lsn: Option<Lsn>,
    },
    /// Commits a stream. It is repeated while its result, a `StreamState`, is `open`.
    FinishStream {
        stream_id: StreamId,
        part_count: u64,
    },
    /// Result: `WrittenPages`.
    ListWrittenPages {
        first_page: u64,
        lsn: Lsn,
    },
    /// Result: for each of `lsns`, the number of pages that its commit has changed, or `null`.
    CountChangedPages {
        lsns: Vec<Lsn>,
    },
    /// Result: [`ReservationReply`].
    ReserveCommit(ReservationRequest),
    /// Lets the commit after the durable LSN `previous_lsn`, which deletes data, have `page_count` pages
    /// although they exceed `max_size_bytes`.
    AllowGrowth {
        previous_lsn: Lsn,
        page_count: u64,
    },
    /// Waits until the server has room for these commits. Result: [`CommitCredit`](super::CommitCredit).
    RequestCredit(super::CreditRequest),
    /// Gives this server the reservation of a database that is about to move to it.
    AdoptReservation {
        holder_id: u64,
        previous_lsn: Lsn,
        duration_ms: u32,
        /// The database token with which the reservation ends.
        #[serde(default)]
        grant: Option<DatabaseGrant>,
        /// Identifies the admin token with which it ends instead.
        #[serde(default)]
        admin_key_id: Option<u32>,
        /// The release also stores the reservation, so only a server that cannot read that needs this request.
        #[serde(default)]
        is_in_manifest: bool,
    },
    /// Only writes the audit line of a rewind, which otherwise consists of a writer's requests.
    AnnounceRewind {
        target_lsn: Lsn,
    },
    /// Ignores the database of the frame. Result: the id of the admin token that the server presents.
    GetSigningKeyId,
    /// Requires a server with `enable_failpoints`. Result: how often the failpoint was reached.
    Failpoint(FailpointRequest),
}

/// Distinguishes a field that is `null` from an omitted one.
fn deserialize_some<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// Takes or renews an advisory lock on the commit after `previous_lsn`. It ends with that commit or
/// after `duration_ms`, so 0 releases it, and also ends the holder's wait.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReservationRequest {
    pub holder_id: u64,
    pub previous_lsn: Lsn,
    pub duration_ms: u32,
    #[serde(default)]
    pub transaction: Option<TransactionStart>,
}

impl ReservationRequest {
    pub fn accepts_lsn(&self, durable_lsn: Lsn) -> bool {
        durable_lsn == self.previous_lsn
            || self.transaction.is_some_and(|transaction| transaction.accepts_later_lsn)
    }
}

/// Asks for all that a write transaction needs before its commit, in the same round trip.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransactionStart {
    /// The `after_epoch` of the reported changes.
    pub previous_epoch: Option<WriterEpoch>,
    /// Reserves the next commit even if the durable LSN is not `previous_lsn`.
    pub accepts_later_lsn: bool,
    /// How long to wait for the holder and for earlier requests.
    pub wait_ms: u32,
    /// Unless this is the current epoch, a grant opens one with `writer_token`.
    pub owned_epoch: Option<WriterEpoch>,
    pub writer_token: WriterToken,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReservationReply {
    #[serde(flatten)]
    pub outcome: ReservationOutcome,
    /// For a request with `transaction`, what changed after `previous_lsn`.
    pub changes: Option<ChangeSet>,
    pub opened_epoch: Option<WriterEpoch>,
}

/// How a server sends the results of `ReadChanges` and `ReserveCommit`, with which transactions start.
#[derive(Serialize, Deserialize)]
pub struct WithNameVersion<T> {
    #[serde(flatten)]
    pub result: T,
    pub name_version: u64,
}

/// The result of `FinishStream`.
#[derive(Serialize, Deserialize)]
pub struct StreamProgress {
    #[serde(flatten)]
    pub state: StreamState,
    /// Present while the stream's merge waits for those of others. It changes whenever one succeeds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub merge_queue_progress: Option<u64>,
}

/// Controls the failpoint `name` for the frame's database, or for [`Self::ANY_DATABASE`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailpointRequest {
    pub name: String,
    pub command: FailpointCommand,
}

impl FailpointRequest {
    pub const ANY_DATABASE: DatabaseId = DatabaseId(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailpointCommand {
    Arm {
        action: FailpointAction,
    },
    /// Waits up to `timeout_ms` for the failpoint to be reached.
    Wait {
        timeout_ms: u32,
    },
    Release,
    /// Sets the offset of the server's wall clock. The name and the database are ignored.
    ShiftClock {
        offset_ms: i64,
    },
}

impl ServerRequest {
    pub fn create_retention_change(
        retention_s: Option<u64>,
        condition: Option<RetentionCondition>,
    ) -> Self {
        match condition.filter(|condition| condition.may_refuse_change(retention_s)) {
            Some(condition) => Self::SetRetentionIf { retention_s, condition },
            None => Self::SetRetention { retention_s },
        }
    }

    /// Returns the `type` of the message.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Attach => "attach",
            Self::Claim { .. } => "claim",
            Self::Prefetch { .. } => "prefetch",
            Self::WarmFollower { .. } => "warm_follower",
            Self::PrepareMove => "prepare_move",
            Self::Release { .. } => "release",
            Self::FinishRelease => "finish_release",
            Self::Delete => "delete",
            Self::Purge => "purge",
            Self::EraseLogEntries => "erase_log_entries",
            Self::CreateBranch { .. } => "create_branch",
            Self::RaiseNameVersion { .. } => "raise_name_version",
            Self::Flush => "flush",
            Self::Compact => "compact",
            Self::Evict => "evict",
            Self::VerifyObjects { .. } => "verify_objects",
            Self::SetRetention { .. } | Self::SetRetentionIf { .. } => "set_retention",
            Self::UpdateLimits { .. } => "update_limits",
            Self::ListUsage { .. } => "list_usage",
            Self::AddBranchId { .. } => "add_branch_id",
            Self::RevokeTokens { .. } => "revoke_tokens",
            Self::FindVersion { .. } => "find_version",
            Self::ListFollowers => "list_followers",
            Self::Describe { .. } => "describe",
            Self::OpenWriter { .. } => "open_writer",
            Self::ReadChanges { .. } => "read_changes",
            Self::HoldVersion { .. } => "hold_version",
            Self::ExpireVersions { .. } => "expire_versions",
            Self::BeginStream { .. } => "begin_stream",
            Self::FinishStream { .. } => "finish_stream",
            Self::CountChangedPages { .. } => "count_changed_pages",
            Self::ListWrittenPages { .. } => "list_written_pages",
            Self::ReserveCommit { .. } => "reserve_commit",
            Self::AllowGrowth { .. } => "allow_growth",
            Self::RequestCredit(_) => "request_credit",
            Self::AdoptReservation { .. } => "adopt_reservation",
            Self::AnnounceRewind { .. } => "announce_rewind",
            Self::GetSigningKeyId => "get_signing_key_id",
            Self::Failpoint(_) => "failpoint",
        }
    }

    pub fn get_required_permission(&self, database_id: DatabaseId) -> Permission {
        match self {
            Self::FindVersion { .. }
            | Self::ListFollowers
            | Self::ReadChanges { .. }
            | Self::HoldVersion { .. }
            | Self::ListWrittenPages { .. } => Permission::Database(database_id, Access::Read),
            Self::ReserveCommit { .. }
            | Self::AllowGrowth { .. }
            | Self::RequestCredit(_)
            | Self::OpenWriter { .. }
            | Self::BeginStream { .. }
            | Self::FinishStream { .. } => Permission::Database(database_id, Access::Write),
            _ => Permission::Admin,
        }
    }
}
