//! The state that the connections and tasks of one server share.

use std::{sync::Arc, time::Duration};

use pagestore_platform::{Environment, Executor};
use pagestore_protocol::{
    Authenticator, ChangeSequencer, CompletedCalls, ConnectionLimits, ControllerLink, Principal,
};
use pagestore_storage::{AttachMode, Attachment, StorageEngine};
use pagestore_types::{ApiError, DatabaseId};
use tokio::{sync::watch, time::timeout};

use crate::{
    ServerSettings, failpoint_control::FailpointControl, membership::LoadReport,
    metrics::RequestMetrics, ownership_lease::OwnershipLease, reactor::Reactor,
    reservations::Reservations, resources::FrontEndResources, suspension::SuspensionMonitor,
};

/// How long a request without a timeout of its own waits for its database to attach.
pub(crate) const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_WAIT_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns how long a request with `timeout_ms` may wait for a commit. A client that needs longer
/// repeats the request.
pub(crate) fn get_wait_timeout(timeout_ms: u32) -> Duration {
    Duration::from_millis(timeout_ms.into()).min(MAX_WAIT_TIMEOUT)
}

/// Every request passes this check where it obtains its attachment.
#[inline]
pub(crate) fn check_revocation(
    principal: &Principal,
    attachment: &Attachment,
) -> Result<(), ApiError> {
    principal.check_revocation(|| attachment.get_settings().token_generation)
}

pub(crate) struct ServerState {
    pub settings: ServerSettings,
    pub limits: ConnectionLimits,
    pub environment: Environment,
    pub authenticator: Authenticator,
    pub completed_calls: CompletedCalls,
    pub change_sequencer: Arc<ChangeSequencer>,
    pub engine: Arc<StorageEngine>,
    pub foreground: Executor,
    pub load_reports: watch::Receiver<LoadReport>,
    pub resources: FrontEndResources,
    pub failpoint_control: FailpointControl,
    pub reservations: Reservations,
    pub controllers: ControllerLink,
    /// Notified after the tokens of any database have been revoked.
    pub token_revocations: watch::Sender<()>,
    pub reactors: Vec<Reactor>,
    pub request_metrics: RequestMetrics,
    pub ownership_lease: Arc<OwnershipLease>,
    pub suspension_monitor: Arc<SuspensionMonitor>,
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
}
