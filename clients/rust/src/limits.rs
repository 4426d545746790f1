//! Limits, their cluster defaults, and usage. All calls need the admin token.

use pagestore_protocol::control::{
    ClusterInfo, ControllerRequest, DefaultsUpdate, ServerRequest, UsageEntry, UsageList,
};
use pagestore_types::{ApiError, DatabaseDefaults, DatabaseLimits, DatabaseName, LimitsUpdate};

use crate::{Client, Database};

impl Database {
    /// Changes the database's own limits, and returns those that are then in force. Clearing a limit
    /// selects the cluster default.
    pub async fn update_limits(&self, update: LimitsUpdate) -> Result<DatabaseLimits, ApiError> {
        let request = ServerRequest::UpdateLimits { update };
        self.call_server(request, self.get_config().request_timeout).await
    }
}

impl Client {
    pub async fn update_defaults(
        &self,
        update: DefaultsUpdate,
    ) -> Result<DatabaseDefaults, ApiError> {
        let request = ControllerRequest::UpdateDefaults { update };
        Ok(self.call_controller::<ClusterInfo>(request).await?.defaults)
    }

    /// Returns the usage of up to `limit` databases whose names follow `cursor`.
    pub async fn list_usage(
        &self,
        cursor: Option<DatabaseName>,
        limit: Option<usize>,
    ) -> Result<UsageList, ApiError> {
        self.call_controller(ControllerRequest::ListUsage { cursor, limit }).await
    }

    /// Returns the usage of all databases, in name order.
    pub async fn list_all_usage(&self) -> Result<Vec<UsageEntry>, ApiError> {
        let mut list = self.list_usage(None, None).await?;
        while list.next_cursor.is_some() {
            let mut page = self.list_usage(list.next_cursor, None).await?;
            list.databases.append(&mut page.databases);
            list.next_cursor = page.next_cursor;
        }
        Ok(list.databases)
    }
}
