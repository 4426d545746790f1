//! Creates copy-on-write branches.

use pagestore_protocol::control::{
    ControllerRequest, DatabaseInfo, DatabaseSelector, ServerRequest,
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName, ErrorCode, VersionQuery};

use super::Client;
use crate::Database;

impl Database {
    /// Records that the existing database `branch_id` has this one's data, so that a purge names it.
    pub async fn add_branch_id(&self, branch_id: DatabaseId) -> Result<(), ApiError> {
        let timeout = self.get_config().request_timeout;
        match self.call_server(ServerRequest::AddBranchId { branch_id }, timeout).await {
            // A server of release 0.4.0 lacks the request. This one also adds the id, and flushes. It
            // leaves the manifest of an existing database unchanged.
            Err(error) if error.code == ErrorCode::InvalidArgument => {
                let server = self.get_server();
                let request = ServerRequest::CreateBranch { branch_id, version: None, server };
                self.call_server(request, timeout).await
            }
            result => result,
        }
    }
}

impl Client {
    /// Creates the database `name` from the last commit of `parent` at or before `version`, or else from
    /// its latest commit. No page is copied. An LSN that is not durable yet is refused at once.
    pub async fn create_branch(
        &self,
        parent: impl Into<DatabaseSelector>,
        name: DatabaseName,
        version: Option<VersionQuery>,
    ) -> Result<DatabaseInfo, ApiError> {
        self.create_branch_once(parent, name, version, None).await
    }

    /// Like [`Self::create_branch`]. A later call with the same `name` and `request_id` returns the same
    /// branch.
    pub async fn create_branch_once(
        &self,
        parent: impl Into<DatabaseSelector>,
        name: DatabaseName,
        version: Option<VersionQuery>,
        request_id: Option<u64>,
    ) -> Result<DatabaseInfo, ApiError> {
        let (parent, request_id) = (parent.into(), self.ensure_request_id(request_id));
        let request =
            ControllerRequest::CreateBranch { parent: parent.clone(), name, version, request_id };
        let should_retry =
            |error: &ApiError| error.is_retryable() && error.code != ErrorCode::LsnNotDurable;
        let mut retry = self.create_retry(self.0.config.request_timeout);
        match retry.call_controller(&self.0.controller, request, None, should_retry).await {
            Err(error) if error.code == ErrorCode::LsnExpired => {
                // Its error names the earliest version.
                let selection =
                    async { self.open_database(parent).await?.select_version(version).await };
                Err(selection.await.err().filter(|other| other.code == error.code).unwrap_or(error))
            }
            result => result,
        }
    }
}
