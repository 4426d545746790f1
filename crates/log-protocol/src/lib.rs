//! The protocol between a log server and the owner or a sealer of a commit log.
//! `docs/log-servers.md` describes it.

mod connection;
mod messages;

use async_trait::async_trait;
pub use pagestore_protocol::control::EnsembleRequest;
use pagestore_types::{ApiError, EnsembleMembers};

pub use self::{
    connection::MemberConnection,
    messages::{
        MAX_SEGMENT_BYTES, MemberError, MemberRequest, MemberResponse, MemberResult,
        ReplicaSummary, Standing, push_member_result,
    },
};

/// Decides which log servers replicate a log. In a cluster, that is the controller. Its answers
/// are advice: safety rests on the log header alone.
#[async_trait]
pub trait EnsembleSource: Send + Sync {
    /// Returns the members that the log should have, or `None` if its segments should go to object
    /// storage. After an error the owner keeps what it has.
    async fn place_ensemble(
        &self,
        request: EnsembleRequest,
    ) -> Result<Option<EnsembleMembers>, ApiError>;
}
