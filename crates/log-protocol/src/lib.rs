//! The protocol between a log server and the owner or a sealer of a commit log.
//! `docs/internals/log-replication.md` describes it.

mod connection;
mod messages;
mod server_record;

use std::time::Duration;

use async_trait::async_trait;
pub use pagestore_protocol::control::EnsembleRequest;
use pagestore_protocol::{
    ControllerLink,
    control::{ControllerRequest, LogServerRequest},
};
use pagestore_types::{ApiError, EnsembleMembers};

pub use self::{
    connection::MemberConnection,
    messages::{
        JOURNAL_BLOCK_BYTES, MAX_SEGMENT_BYTES, MemberError, MemberRequest, MemberResponse,
        MemberResult, ReplicaSummary, Standing, estimate_journal_bytes, push_member_result,
    },
    server_record::{LogServerRecord, find_current_address},
};

/// The timeout of a request to one controller.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(1);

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

#[async_trait]
impl EnsembleSource for ControllerLink {
    async fn place_ensemble(
        &self,
        request: EnsembleRequest,
    ) -> Result<Option<EnsembleMembers>, ApiError> {
        let request = LogServerRequest::PlaceEnsemble(request.into());
        self.call(ControllerRequest::LogServer(request), PLACEMENT_TIMEOUT).await
    }
}
