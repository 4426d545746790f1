//! An answer that depends on where the log ends is wrong if this server has lost the database, so
//! it is first confirmed with the commit log (I2).

use pagestore_commit_log::CommitLog;
use pagestore_types::ApiError;

use crate::{
    Result,
    view::{DatabaseView, durable_state::DurableState},
};

/// Returns the durable state, having confirmed that no other attachment had taken over when
/// this call began: the log was unsealed and this attachment active at some later time.
pub(crate) async fn confirm_durable_state(
    view: &DatabaseView,
    log: &CommitLog,
) -> Result<DurableState> {
    view.ensure_active()?;
    tokio::select! {
        biased;
        () = view.get_request_scope().cancelled() => {}
        outcome = log.confirm_ownership() => outcome.map_err(|error| {
            ApiError::unavailable(format!("cannot confirm the durable LSN: {error}"))
        })?,
    }
    let state = view.get_durable_state();
    view.ensure_active().map(|()| state)
}
