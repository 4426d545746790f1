//! The credit that a throttled writer obtains before it sends further commits.

use std::time::Duration;

use pagestore_types::Lsn;
use serde::{Deserialize, Serialize};

/// Describes the commits after `previous_lsn` through `lsn`, which have not been sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditRequest {
    pub previous_lsn: Lsn,
    pub lsn: Lsn,
    pub byte_count: u64,
}

impl CreditRequest {
    /// A server waits at least this long for room before it answers `throttled`.
    pub const MIN_WAIT: Duration = Duration::from_secs(2);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitCredit {
    /// Whether the server was short of room, so that later commits should ask too.
    pub has_waited: bool,
}
