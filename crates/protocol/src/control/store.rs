//! Messages about the identity of the object store.

use pagestore_types::ClusterId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitializationResult {
    pub cluster_id: ClusterId,
    /// The bucket had no cluster before this request.
    pub is_created: bool,
}
