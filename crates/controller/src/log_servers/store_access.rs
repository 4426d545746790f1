//! Reads the log headers that a log server cannot read.
//!
//! That tells a log server without access to the store from an outage, during which commits need it most.
//! It also lets such a log server accept a fence.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream};
use pagestore_commit_log::{LogError, LogRecovery, LogState};
use pagestore_protocol::control::LogServerHeartbeat;
use pagestore_types::LogId;
use tokio::time::timeout;

const READ_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_READS: usize = 32;

/// For each header that the store has answered for, whether a seal has begun.
pub(super) type HeaderReads = BTreeMap<LogId, bool>;

pub(super) async fn read_headers(
    recovery: &LogRecovery,
    log_ids: impl IntoIterator<Item = LogId>,
) -> HeaderReads {
    let read_header = async |log_id| match timeout(READ_TIMEOUT, recovery.get_header(log_id)).await
    {
        Ok(Ok(header)) => Some((log_id, header.state != LogState::Open)),
        Ok(Err(LogError::Corrupt { .. })) => Some((log_id, false)),
        _ => None,
    };
    let reads = stream::iter(log_ids).map(read_header).buffer_unordered(MAX_CONCURRENT_READS);
    reads.filter_map(std::future::ready).collect().await
}

/// What the controller's reads say about the `store_failure` of one process.
#[derive(Clone, Copy, Default)]
pub(super) enum StoreAccess {
    #[default]
    Undisputed,
    /// The controller's reads have succeeded since the log server had this `failed_read_count`.
    Suspected(u64),
    /// It lasts until a read of the log server succeeds.
    Lost,
}

impl StoreAccess {
    pub fn apply_reads(self, heartbeat: &LogServerHeartbeat, reads: &HeaderReads) -> Self {
        let Some(failure) = &heartbeat.store_failure else { return Self::Undisputed };
        match self {
            Self::Lost => self,
            _ if !reads.contains_key(&failure.log_id) => Self::Undisputed,
            Self::Undisputed => Self::Suspected(failure.failed_read_count),
            // The first further read may have begun in an outage that has ended since.
            Self::Suspected(count) if failure.failed_read_count >= count + 2 => Self::Lost,
            Self::Suspected(_) => self,
        }
    }
}
