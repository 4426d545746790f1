//! An operator's decisions about the object store.

use pagestore_protocol::control::{ControllerRequest, InitializationResult, StoreAcceptance};
use pagestore_types::ApiError;

use super::Client;

impl Client {
    /// Creates a cluster in the controller's bucket, unless that has one.
    pub async fn initialize_cluster(&self) -> Result<InitializationResult, ApiError> {
        self.call_controller(ControllerRequest::InitializeCluster).await
    }

    /// Describes the controller's object store, and changes nothing.
    pub async fn describe_store(&self) -> Result<StoreAcceptance, ApiError> {
        self.call_controller(ControllerRequest::AcceptStore { state_id: None }).await
    }

    /// Confirms the store that [`Self::describe_store`] has described. Commits that it lacks are lost.
    /// Returns `description`, with a `has_veto` that tells whether all earlier tokens have ended.
    pub async fn accept_store(
        &self,
        description: &StoreAcceptance,
    ) -> Result<StoreAcceptance, ApiError> {
        if description.was_confirmed {
            return Ok(description.clone());
        }
        let request = ControllerRequest::AcceptStore { state_id: Some(description.state_id) };
        let StoreAcceptance { has_veto, .. } = self.call_controller(request).await?;
        Ok(StoreAcceptance { has_veto, ..description.clone() })
    }
}
