//! The last step of a requested compaction: the erasure of the logs of the database's former owners.

use std::time::Duration;

use pagestore_protocol::control::ControllerRequest;
use pagestore_storage::Attachment;
use pagestore_types::ApiError;

use crate::state::ServerState;

const ERASURE_TIMEOUT: Duration = Duration::from_secs(60);
/// How a controller of release 0.4.0 refuses the request. The error's code may be that of another controller.
const UNKNOWN_REQUEST_TEXT: &str = "unknown variant `erase_former_logs`";

pub(crate) async fn erase_former_logs(
    server: &ServerState,
    attachment: &Attachment,
) -> Result<(), ApiError> {
    if server.settings.controller_addresses.is_empty()
        || !attachment.may_have_expired_data_in_former_log()?
    {
        return Ok(());
    }
    let (database_id, owner_log_id) = (attachment.get_id(), server.engine.get_log_id());
    let request = ControllerRequest::EraseFormerLogs { database_id, owner_log_id };
    let cause = match server.controller_link.call(request, ERASURE_TIMEOUT).await {
        Ok(None) => return Ok(()),
        Err(error) if error.message.contains(UNKNOWN_REQUEST_TEXT) => return Ok(()),
        Ok(Some(cause)) | Err(ApiError { message: cause, .. }) => cause,
    };
    Err(ApiError::unavailable(format!(
        "the commit log of a former owner may keep expired data: {cause}"
    )))
}
