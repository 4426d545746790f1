//! Lets a process-level test arm and release the failpoints of a running server.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_platform::{FailpointHandle, Failpoints};
use pagestore_protocol::control::{FailpointCommand, FailpointRequest};
use pagestore_types::{ApiError, DatabaseId};
use parking_lot::Mutex;
use tokio::time::timeout;

pub(crate) struct FailpointControl {
    /// `None` unless the operator has enabled failpoints.
    failpoints: Option<Failpoints>,
    handles: Mutex<BTreeMap<(String, DatabaseId), Arc<FailpointHandle>>>,
}

impl FailpointControl {
    pub fn new(failpoints: Option<Failpoints>) -> Self {
        Self { failpoints, handles: Mutex::default() }
    }

    /// Executes `request` and returns how often the failpoint has been reached.
    pub async fn execute_request(
        &self,
        database_id: DatabaseId,
        request: FailpointRequest,
    ) -> Result<u64, ApiError> {
        let failpoints = self.failpoints.as_ref().ok_or_else(|| {
            ApiError::permission_denied("the server was started without enable_failpoints")
        })?;
        let key = (request.name, database_id);
        match request.command {
            FailpointCommand::Arm { action } => {
                let filter = Some(database_id).filter(|&id| id != FailpointRequest::ANY_DATABASE);
                let handle = Arc::new(failpoints.arm(&key.0, filter, action));
                if let Some(previous_handle) = self.handles.lock().insert(key, handle) {
                    previous_handle.release();
                }
                Ok(0)
            }
            FailpointCommand::Wait { timeout_ms } => {
                let handle = self.handles.lock().get(&key).cloned().ok_or_else(|| {
                    ApiError::invalid_argument(format!("failpoint {:.80?} is not armed", key.0))
                })?;
                let wait_timeout = Duration::from_millis(timeout_ms.into());
                let _ = timeout(wait_timeout, handle.wait_until_reached()).await;
                Ok(handle.get_hit_count())
            }
            FailpointCommand::ShiftClock { offset_ms } => {
                failpoints.shift_clock(offset_ms);
                Ok(0)
            }
            FailpointCommand::Release => Ok(self.handles.lock().remove(&key).map_or(0, |handle| {
                handle.release();
                handle.get_hit_count()
            })),
        }
    }
}
