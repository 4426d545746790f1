//! Keeps the refusal of a call with a `request_id` or an idempotency key in the catalog, so that a delayed
//! attempt cannot take effect once the cause of the refusal has ended.

use pagestore_protocol::{
    CallHeader, compute_call_digest, compute_exact_call_digest, control::ControllerRequest,
};
use pagestore_types::{ApiError, ErrorCode};

use crate::{catalog::Change, leader::Leader};

/// Returns whether `error` is the final result of its call. An operation that reports damage continues, and
/// `unauthenticated` is a server's answer to this controller's token.
fn is_refusal(error: &ApiError) -> bool {
    !error.is_retryable()
        && !matches!(error.code, ErrorCode::DataCorrupt | ErrorCode::Unauthenticated)
}

impl Leader {
    /// Returns the digests under which this release and 0.4.0 record the refusal of a call, if they do.
    pub fn find_refusal_digests(
        header: Option<CallHeader>,
        request: &ControllerRequest,
    ) -> Option<[u128; 2]> {
        use ControllerRequest::*;
        let request_id = match request {
            CreateBranch { request_id, .. } | UndeleteDatabase { request_id, .. } => {
                Some(*request_id)
            }
            UpdateDatabase { update, .. } => update.request_id.filter(|_| !update.is_dry_run),
            _ => None,
        };
        let key = header.filter(|header| header.is_idempotency_key).map(|header| header.call_id);
        let call_id = request_id.or(key)?;
        Some([compute_call_digest(call_id, request), compute_exact_call_digest(call_id, request)])
    }

    /// Runs `attempt` unless the call with `digests` has been refused. A refusal is durable before it is returned.
    pub async fn run_unless_refused<T>(
        &self,
        digests: Option<[u128; 2]>,
        attempt: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let Some(digests @ [digest, _]) = digests else { return attempt.await };
        // Otherwise a concurrent attempt could take effect between a refusal and its record.
        let _guard = self.call_locks.lock_key(digest).await;
        // The record of an attempt whose client has disconnected may not be committed yet.
        let calls = self.catalog.get_staged_state().refused_calls;
        if let Some((_, error)) = calls.iter().find(|(digest, _)| digests.contains(digest)) {
            return self.catalog.transact(|_| Err(error.clone())).await;
        }
        match attempt.await {
            Err(error) if is_refusal(&error) => {
                let change = Change::PutRefusedCall(digest, error.code, error.message.clone());
                let record = self.catalog.transact(|transaction| {
                    transaction.push(change);
                    Err(error)
                });
                record.await
            }
            result => result,
        }
    }
}
