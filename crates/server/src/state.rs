//! The state that the connections and tasks of one server share.

use std::{pin::pin, sync::Arc, time::Duration};

use pagestore_platform::{Environment, Executor};
use pagestore_protocol::{
    Authenticator, ChangeSequencer, CompletedCalls, ConnectionLimits, Permission, Principal,
};
use pagestore_storage::{AttachMode, Attachment, StorageEngine};
use pagestore_types::{ApiError, DatabaseId};
use tokio::{sync::watch, time::timeout};

use crate::{
    ServerSettings,
    admission::FrontEndResources,
    failpoint_control::FailpointControl,
    membership::{LoadReport, OwnershipLease},
    metrics::RequestMetrics,
    reactor::Reactor,
    reservations::Reservations,
    token_lifetime::{check_revocation, limit_to_token_lifetime},
};

/// How long a request without a timeout of its own waits for its database to attach.
pub(crate) const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct ServerState {
    pub settings: ServerSettings,
    pub limits: ConnectionLimits,
    pub environment: Environment,
    pub authenticator: Authenticator,
    /// See [`crate::commit_credit`].
    pub commit_credit: pagestore_scheduler::Resource,
    pub completed_calls: CompletedCalls,
    pub change_sequencer: Arc<ChangeSequencer>,
    pub engine: Arc<StorageEngine>,
    pub controller_link: pagestore_protocol::ControllerLink,
    pub foreground: Executor,
    pub load_reports: watch::Receiver<LoadReport>,
    pub resources: FrontEndResources,
    pub failpoint_control: FailpointControl,
    pub reservations: Arc<Reservations>,
    /// Notified after the tokens of any database have been revoked.
    pub token_revocations: watch::Sender<()>,
    pub reactors: Vec<Reactor>,
    pub request_metrics: RequestMetrics,
    pub lease: Arc<OwnershipLease>,
}

impl ServerState {
    /// Returns the attachment of a database, attaching it if its manifest names this server. The
    /// attach continues after `attach_timeout`. It fails if the token of `principal` is revoked.
    pub async fn wait_for_attachment(
        &self,
        principal: Principal,
        database_id: DatabaseId,
        attach_timeout: Duration,
    ) -> Result<Arc<Attachment>, ApiError> {
        self.attach_within(principal, database_id, AttachMode::OnDemand, attach_timeout).await
    }

    pub async fn attach_within(
        &self,
        principal: Principal,
        database_id: DatabaseId,
        mode: AttachMode,
        attach_timeout: Duration,
    ) -> Result<Arc<Attachment>, ApiError> {
        let attach = self.engine.attach(database_id, mode);
        let attachment = timeout(attach_timeout, attach).await.unwrap_or_else(|_| {
            Err(ApiError::unavailable(format!(
                "database {database_id} is still attaching after {attach_timeout:?}"
            )))
        })?;
        check_revocation(&principal, &attachment).map(|()| attachment)
    }

    /// Runs `operation`, and returns its result only if the token of `principal` is still valid then. A
    /// token therefore never reveals what was committed after it expired or was revoked.
    pub async fn run_while_token_is_valid<T>(
        &self,
        principal: Principal,
        operation: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let mut operation = pin!(operation);
        let Principal::Database(grant) = &principal else { return operation.await };
        let mut revocations = self.token_revocations.subscribe();
        let check_validity = || {
            principal.authorize(Permission::Authenticated, &self.environment)?;
            let attachment = self.engine.get_attachment(grant.database_id);
            attachment.map_or(Ok(()), |attachment| check_revocation(&principal, &attachment))
        };
        check_validity()?;
        loop {
            let lifetime = limit_to_token_lifetime(Duration::MAX, principal, &self.environment);
            let follower_revocation =
                self.engine.wait_for_follower_revocation(grant.database_id, grant.token_generation);
            let outcome = tokio::select! {
                biased;
                generation = follower_revocation => {
                    principal.check_revocation(|| generation)?;
                    None
                }
                outcome = timeout(lifetime, &mut operation) => outcome.ok(),
                _ = revocations.changed() => None,
            };
            check_validity()?;
            if let Some(result) = outcome {
                return result;
            }
        }
    }
}
