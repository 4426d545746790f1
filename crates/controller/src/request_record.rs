//! Reports each control message to the metrics and, if it changes something, to the audit log.

use pagestore_protocol::{
    Principal,
    control::{ControllerRequest, LogServerRequest},
};
use tokio::time::Instant;

use crate::metrics::Metrics;

/// Reports a request when it is dropped, so that one whose client disconnects is reported too.
pub(crate) struct RequestRecord<'a> {
    metrics: &'a Metrics,
    principal: Principal,
    kind: &'static str,
    /// The JSON of a request that changes something. No request contains a secret.
    audit_text: Option<String>,
    start_time: Instant,
    /// `ok`, `disconnected` or an error code.
    pub outcome: &'static str,
}

impl<'a> RequestRecord<'a> {
    pub fn new(metrics: &'a Metrics, principal: Principal, request: &ControllerRequest) -> Self {
        use ControllerRequest::*;
        let (kind, is_audited) = match request {
            CreateDatabase { .. } => ("create_database", true),
            GetDatabase { .. } => ("get_database", false),
            ListDatabases { .. } => ("list_databases", false),
            MoveDatabase { .. } => ("move_database", true),
            DeleteDatabase { .. } => ("delete_database", true),
            CreateBranch { .. } => ("create_branch", true),
            ListDeletedDatabases { .. } => ("list_deleted_databases", false),
            LockName { .. } => ("lock_name", false),
            UndeleteDatabase { .. } => ("undelete_database", true),
            UpdateDatabase { update, .. } => ("update_database", !update.is_dry_run),
            IssueToken { .. } => ("issue_token", true),
            RevokeTokens { .. } => ("revoke_tokens", true),
            ExchangeToken { .. } => ("exchange_token", false),
            PrefixToken(_) => ("prefix_token", true),
            ListFollowerCandidates => ("list_follower_candidates", false),
            ListServers => ("list_servers", false),
            DrainServer { .. } => ("drain_server", true),
            ActivateServer { .. } => ("activate_server", true),
            RemoveServer { .. } => ("remove_server", true),
            HasLogServer { .. } => ("has_log_server", false),
            EraseFormerLogs { .. } => ("erase_former_logs", false),
            FindBranchDamage { .. } => ("find_branch_damage", false),
            GetCluster => ("get_cluster", false),
            SetRebalancePaused { .. } => ("set_rebalance_paused", true),
            UpdateDefaults { .. } => ("update_defaults", true),
            ListUsage { .. } => ("list_usage", false),
            FinalizeCluster => ("finalize_cluster", true),
            InitializeCluster => ("initialize_cluster", true),
            AcceptStore { state_id } => ("accept_store", state_id.is_some()),
            Heartbeat(_) => ("heartbeat", false),
            ConfirmLog { .. } => ("confirm_log", false),
            PrepareShutdown { .. } => ("prepare_shutdown", true),
            LogServer(
                LogServerRequest::Heartbeat(_) | LogServerRequest::GetLastHeartbeat { .. },
            ) => ("log_server_heartbeat", false),
            LogServer(LogServerRequest::PlaceEnsemble(_)) => ("place_ensemble", false),
            LogServer(_) => ("update_log_server", true),
        };
        let audit_text =
            is_audited.then(|| serde_json::to_string(request).expect("requests are serializable"));
        Self {
            metrics,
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
        self.metrics.observe_request(self.kind, self.outcome, duration);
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
