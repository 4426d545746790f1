//! Keeps the calls with an idempotency key in the catalog, so that a delayed attempt of one that has
//! succeeded changes nothing on a later leader either.
//!
//! A call is recorded after its change and before its reply. If the leader fails in between, the caller
//! has no result yet, and repeats the call.

use pagestore_protocol::{
    CallHeader, Response, compute_call_digest,
    control::{ControllerRequest, DatabaseInfo, LogServerRequest},
};
use pagestore_types::{ApiError, DatabaseId};

use crate::{catalog::Change, leader::Leader};

/// Returns `None` for a call that is not recorded. An update has a `request_id` instead, and a deletion an
/// id, whose lookup is recorded. A second finalization changes nothing.
pub(crate) fn find_call_digest(header: CallHeader, request: &ControllerRequest) -> Option<u128> {
    use ControllerRequest::*;
    (header.is_idempotency_key
        && !matches!(request, UpdateDatabase { .. } | DeleteDatabase { .. } | FinalizeCluster))
    .then(|| compute_call_digest(header.call_id, request))
}

/// Returns whether the repetition of a completed call must get the current state instead of its first
/// response, because the caller continues with the database or token in that.
pub(crate) fn needs_current_state(header: CallHeader, request: &ControllerRequest) -> bool {
    use ControllerRequest::*;
    header.is_idempotency_key && matches!(request, CreateDatabase { .. } | PrefixToken(_))
}

impl Leader {
    pub async fn record_completed_call(
        &self,
        digest: u128,
        response: &Response,
    ) -> Result<(), ApiError> {
        let id = response.clone().decode_json::<DatabaseInfo>().ok().map(|info| info.id);
        let record = self.catalog.transact(|transaction| {
            transaction.push(Change::PutCompletedCall(digest, id));
            Ok(())
        });
        record.await
    }

    /// Answers the repetition of a completed call with the current state. `database_id` is the database
    /// that the call has returned, whose name may belong to another by now.
    pub async fn answer_completed_call(
        &self,
        request: ControllerRequest,
        database_id: Option<DatabaseId>,
    ) -> Result<Response, ApiError> {
        use ControllerRequest::*;
        self.term.check_lease().await?;
        if let Some(id) = database_id {
            let info = match request {
                GetDatabase { .. } => self.get_catalog_entry(&id.into()).await,
                _ => self.get_database(&id.into(), None).await,
            };
            return Ok(Response::encode_json(&info?));
        }
        Ok(match request {
            DrainServer { server } | ActivateServer { server } => {
                Response::encode_json(&self.servers.get_server(&server)?)
            }
            SetRebalancePaused { .. } | UpdateDefaults { .. } => {
                Response::encode_json(&self.servers.describe_cluster())
            }
            LogServer(
                LogServerRequest::Drain { server } | LogServerRequest::Activate { server },
            ) => Response::encode_json(&self.log_servers.describe_server(&server)?),
            // The removal of a server and a revocation have no result.
            _ => Response::encode_json(&()),
        })
    }
}
