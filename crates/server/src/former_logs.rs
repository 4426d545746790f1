//! The last step of a requested compaction: the erasure of the logs of the database's former owners.

use std::time::Duration;

use pagestore_protocol::control::ControllerRequest;
use pagestore_storage::Attachment;
use pagestore_types::{ApiError, ErrorCode};

use crate::state::ServerState;

/// Those logs are erased without a request within this time of the attach: in 20 s if their owner runs, and
/// otherwise in 45 s.
const BACKGROUND_ERASURE_DURATION: Duration = Duration::from_secs(60);
const ERASURE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) async fn erase_former_logs(
    server: &ServerState,
    attachment: &Attachment,
) -> Result<(), ApiError> {
    if server.settings.controller_addresses.is_empty()
        || attachment.get_start_time().elapsed() >= BACKGROUND_ERASURE_DURATION
        || !attachment.may_have_expired_data_in_former_log()?
    {
        return Ok(());
    }
    let (database_id, owner_log_id) = (attachment.get_id(), server.engine.get_log_id());
    let request = ControllerRequest::EraseFormerLogs { database_id, owner_log_id };
    match server.controller_link.call(request, ERASURE_TIMEOUT).await {
        // A controller of release 0.4.0 lacks the request.
        Err(error) if error.code == ErrorCode::InvalidArgument => Ok(()),
        result => result.map_err(|error| {
            ApiError::unavailable(format!(
                "the commit log of a former owner may keep expired data: {}",
                error.message
            ))
        }),
    }
}
