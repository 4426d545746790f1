//! Dispatches control messages to the leader, with a timeout, metrics and the audit log.

use std::time::Duration;

use pagestore_protocol::{
    Access, Authenticator, DatabaseGrant, Principal, Request, Response,
    control::{ControllerRequest, DatabaseSelector, IssuedToken},
};
use pagestore_types::{ApiError, Timestamp};
use serde::Serialize;
use tokio::time::{Instant, timeout};

use crate::{leader::Leader, node::Node};

/// An operation that has been recorded continues after this, and a repeated request joins it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const LEASE_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_TOKEN_TTL_S: u64 = 10 * 366 * 86_400;

impl Node {
    pub async fn handle_request(
        &self,
        principal: Principal,
        request: Request,
    ) -> Result<Response, ApiError> {
        let Request::Controller(request) = request else {
            return Err(ApiError::invalid_argument("this node is a controller, not a page server"));
        };
        let leader = self.get_leader()?;
        let mut record = RequestRecord::new(self, principal, &request);
        let dispatch = timeout(REQUEST_TIMEOUT, self.dispatch(&leader, principal, *request));
        let result = match leader.term_ended.run_until_cancelled(Box::pin(dispatch)).await {
            Some(Ok(result)) => result,
            Some(Err(_)) => Err(ApiError::unavailable(format!(
                "the request has not finished within {REQUEST_TIMEOUT:?}"
            ))),
            None => Err(ApiError::unavailable("this controller is no longer the active one")),
        };
        record.outcome = result.as_ref().map_or_else(|error| error.code.as_str(), |_| "ok");
        result
    }

    async fn dispatch(
        &self,
        leader: &Leader,
        principal: Principal,
        request: ControllerRequest,
    ) -> Result<Response, ApiError> {
        fn encode(result: Result<impl Serialize, ApiError>) -> Result<Response, ApiError> {
            result.map(|value| Response::encode_json(&value))
        }
        use ControllerRequest::*;
        match request {
            Heartbeat(_) => {}
            // A client keeps the id of a name forever, so only a leader may resolve one.
            GetDatabase { ref database } if database.id.is_none() => leader.check_lease().await?,
            // Routes stay available during an object store outage. A controller that is merely
            // cut off from the store loses its servers to the standby, and then refuses too.
            GetDatabase { .. } | ListDatabases { .. } | ListServers | GetCluster => {
                let result = leader.check_lease().await;
                if !leader.health.lock().is_any_server_in_contact() {
                    result?;
                }
            }
            _ => leader.check_lease().await?,
        }
        match request {
            CreateDatabase { name, options } => {
                encode(leader.create_database(&name, &options).await)
            }
            GetDatabase { database } => {
                let info = leader.get_database(&database).await?;
                encode(principal.authorize_lookup(info.id).map(|()| info))
            }
            ListDatabases { cursor, limit, include_importing } => {
                encode(leader.list_databases(cursor, limit, include_importing))
            }
            MoveDatabase { database, server } => {
                encode(leader.move_database(&database, &server).await)
            }
            DeleteDatabase { database } => encode(leader.delete_database(&database).await),
            UpdateDatabase { database, update } => {
                encode(leader.update_database(&database, &update).await)
            }
            IssueToken { database, access, ttl_s } => {
                encode(leader.issue_token(&self.authenticator, &database, access, ttl_s).await)
            }
            ListServers => encode(Ok(leader.list_servers())),
            DrainServer { server } => encode(leader.drain_server(&server).await),
            ActivateServer { server } => encode(leader.activate_server(&server).await),
            RemoveServer { server } => encode(leader.remove_server(&server).await),
            GetCluster => encode(Ok(leader.describe_cluster())),
            SetRebalancePaused { is_paused } => {
                encode(leader.set_rebalance_paused(is_paused).await)
            }
            Heartbeat(heartbeat) => encode(leader.handle_heartbeat(heartbeat).await),
            PrepareShutdown { server, log_id } => {
                encode(leader.prepare_shutdown(&server, log_id).await)
            }
        }
    }
}

impl Leader {
    /// Fails unless the lease is valid or is renewed shortly, as it is after a pause.
    pub async fn check_lease(&self) -> Result<(), ApiError> {
        timeout(LEASE_TIMEOUT, self.catalog.wait_for_lease()).await.map_err(|_| {
            ApiError::unavailable("the controller cannot write its catalog to object storage")
        })
    }

    async fn issue_token(
        &self,
        authenticator: &Authenticator,
        selector: &DatabaseSelector,
        access: Access,
        ttl_s: u64,
    ) -> Result<IssuedToken, ApiError> {
        if !(1..=MAX_TOKEN_TTL_S).contains(&ttl_s) {
            let message = format!("ttl_s {ttl_s} must be from 1 to {MAX_TOKEN_TTL_S}");
            return Err(ApiError::invalid_argument(message));
        }
        let database_id = self.resolve_database(selector).await?;
        let expires_at = Timestamp(self.environment.get_wall_time().0 + ttl_s * 1_000_000);
        let grant = DatabaseGrant { database_id, access, expires_at };
        Ok(IssuedToken { token: authenticator.issue_token(grant), grant })
    }
}

/// Reports a request when it is dropped, so that one whose client disconnects is reported too.
struct RequestRecord<'a> {
    node: &'a Node,
    principal: Principal,
    kind: &'static str,
    /// The JSON of a request that changes something. No request contains a secret.
    audit_text: Option<String>,
    start_time: Instant,
    /// `ok`, `disconnected` or an error code.
    outcome: &'static str,
}

impl<'a> RequestRecord<'a> {
    fn new(node: &'a Node, principal: Principal, request: &ControllerRequest) -> Self {
        use ControllerRequest::*;
        let (kind, is_audited) = match request {
            CreateDatabase { .. } => ("create_database", true),
            GetDatabase { .. } => ("get_database", false),
            ListDatabases { .. } => ("list_databases", false),
            MoveDatabase { .. } => ("move_database", true),
            DeleteDatabase { .. } => ("delete_database", true),
            UpdateDatabase { .. } => ("update_database", true),
            IssueToken { .. } => ("issue_token", true),
            ListServers => ("list_servers", false),
            DrainServer { .. } => ("drain_server", true),
            ActivateServer { .. } => ("activate_server", true),
            RemoveServer { .. } => ("remove_server", true),
            GetCluster => ("get_cluster", false),
            SetRebalancePaused { .. } => ("set_rebalance_paused", true),
            Heartbeat(_) => ("heartbeat", false),
            PrepareShutdown { .. } => ("prepare_shutdown", true),
        };
        let audit_text =
            is_audited.then(|| serde_json::to_string(request).expect("requests are serializable"));
        Self {
            node,
            principal,
            kind,
            audit_text,
            start_time: Instant::now(),
            outcome: "disconnected",
        }
    }
}

impl Drop for RequestRecord<'_> {
    fn drop(&mut self) {
        let duration = self.start_time.elapsed();
        self.node.metrics.observe_request(self.kind, self.outcome, duration);
        if let Some(request) = &self.audit_text {
            tracing::info!(
                target: "audit",
                principal = %self.principal,
                %request,
                outcome = self.outcome,
                duration_ms = duration.as_millis() as u64,
            );
        }
    }
}
