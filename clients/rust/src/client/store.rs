//! An operator's decisions about the object store.

use pagestore_protocol::control::{ControllerRequest, InitializationResult};
use pagestore_types::ApiError;

use super::Client;

impl Client {
    /// Creates a cluster in the controller's bucket, unless that has one.
    pub async fn initialize_cluster(&self) -> Result<InitializationResult, ApiError> {
        self.call_controller(ControllerRequest::InitializeCluster).await
    }
}
