//! What the tasks of one log server share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64},
};

use pagestore_bucket::Bucket;
use pagestore_commit_log::LogRecovery;
use pagestore_log_protocol::{MemberError, Standing};
use pagestore_platform::Environment;
use pagestore_protocol::control::{HeaderReadFailure, LogServerLoad};
use pagestore_types::{ApiError, Incarnation, LogMember, ServerId, Zone};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    JOURNAL_FILE_BYTES, JournalDisk, format::IncarnationRecord, metrics::Metrics,
    replicas::Replicas,
};

pub(crate) const DEFAULT_DISK_LIMIT_BYTES: u64 = 16 << 30;
pub(crate) const DEFAULT_CACHE_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug)]
pub struct LogServerSettings {
    pub id: ServerId,
    pub zone: Zone,
    pub listen: String,
    /// Defaults to the address of the listener.
    pub advertise_address: Option<String>,
    /// Each is `host:port`. Without any, the log server sends no heartbeats.
    pub controller_addresses: Vec<String>,
    /// The total size of the journal files.
    pub disk_limit_bytes: u64,
    /// The memory for the newest segments. The active journal file is cached in any case.
    pub cache_bytes: u64,
}

impl LogServerSettings {
    /// Returns the default settings.
    pub fn new(id: ServerId, zone: Zone, listen: impl Into<String>) -> Self {
        Self {
            id,
            zone,
            listen: listen.into(),
            advertise_address: None,
            controller_addresses: Vec::new(),
            disk_limit_bytes: DEFAULT_DISK_LIMIT_BYTES,
            cache_bytes: DEFAULT_CACHE_BYTES,
        }
    }
}

pub(crate) struct Node {
    pub settings: LogServerSettings,
    pub member: LogMember,
    /// The processes whose data the directory is believed to have.
    pub known_incarnations: Vec<IncarnationRecord>,
    pub environment: Environment,
    pub bucket: Bucket,
    pub headers: LogRecovery,
    pub disk: Arc<dyn JournalDisk>,
    pub replicas: Mutex<Replicas>,
    pub store_failure: Mutex<Option<HeaderReadFailure>>,
    pub metrics: Metrics,
    pub is_draining: AtomicBool,
    /// The `is_draining` that a restart would read. `None` during a write that changes it.
    pub stored_drain_state: Mutex<Option<bool>>,
    /// False only during a drain, while no header of an unsealed log names this log server.
    pub may_be_member: AtomicBool,
    /// A version that both state files have reached.
    pub state_version: AtomicU64,
    /// Signaled when a record is queued or a spare file may have appeared.
    pub journal_wakeup: Notify,
    /// Signaled when a spare file has been taken or a log has been trimmed.
    pub file_manager_wakeup: Notify,
}

impl Node {
    pub fn check_incarnation(&self, incarnation: Incarnation) -> Result<(), MemberError> {
        (incarnation == self.member.incarnation).then_some(()).ok_or(MemberError::Restarted)
    }

    /// Compares this process and its disk with the member that a header names.
    pub fn assess_standing(&self, named: &LogMember) -> Result<Standing, ApiError> {
        let LogMember { id, address, disk_id, incarnation } = &self.member;
        let reason = if named.id != *id {
            // The named member may be intact at another address, so this is not its answer.
            let message = format!("{address} is log server {id}; expected {}", named.id);
            return Err(ApiError::unavailable(message));
        } else if named.incarnation == *incarnation {
            return Ok(Standing::Unchanged);
        } else if named.disk_id != *disk_id {
            format!("its disk id is {disk_id}; expected {}", named.disk_id)
        } else {
            match self
                .known_incarnations
                .iter()
                .find(|known| known.incarnation == named.incarnation)
            {
                Some(IncarnationRecord { damage: None, .. }) => return Ok(Standing::Restarted),
                Some(IncarnationRecord { damage: Some(damage), .. }) => damage.clone(),
                None => format!(
                    "its disk is an old copy, without all data of incarnation {}",
                    named.incarnation
                ),
            }
        };
        Ok(Standing::DataLost { reason })
    }

    pub fn get_failure(&self) -> Option<String> {
        self.replicas.lock().get_failure().map(str::to_owned)
    }

    pub fn measure_load(&self) -> LogServerLoad {
        let replicas = self.replicas.lock();
        LogServerLoad {
            stored_log_count: replicas.list_watermarks().len(),
            disk_bytes: (replicas.files.count_used_files() * JOURNAL_FILE_BYTES) as u64,
            disk_limit_bytes: self.settings.disk_limit_bytes,
        }
    }
}
