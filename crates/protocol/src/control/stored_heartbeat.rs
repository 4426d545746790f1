//! The heartbeat that a server writes to object storage while no controller accepts its heartbeats.

use bytes::Bytes;
use pagestore_types::LogId;
use serde::{Deserialize, Serialize};

use super::ServerLoad;
use crate::frame::encode_json;

/// Shows that a process is running and can write where the commit logs are. It affects only the
/// timing of a failover, so a lost, late or damaged one is safe.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredHeartbeat {
    pub log_id: LogId,
    /// Increases with every write.
    pub sequence: u64,
    pub load: ServerLoad,
}

impl StoredHeartbeat {
    pub const KEY_PREFIX: &str = "logs/heartbeats/";

    pub fn get_key(log_id: LogId) -> String {
        format!("{}{log_id}", Self::KEY_PREFIX)
    }

    pub fn encode(&self) -> Bytes {
        encode_json(self)
    }

    /// Returns `None` unless `content` is a heartbeat of `log_id`.
    pub fn decode(log_id: LogId, content: &[u8]) -> Option<Self> {
        serde_json::from_slice(content).ok().filter(|heartbeat: &Self| heartbeat.log_id == log_id)
    }
}
