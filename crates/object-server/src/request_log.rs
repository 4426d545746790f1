//! The optional log of S3 requests, which lets a test observe what a process has started.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use serde::{Deserialize, Serialize};

use crate::{OperationKind, s3::Operation};

/// One line of the request log. It is written on arrival, before any fault is injected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestLogEntry {
    /// Microseconds since the Unix epoch.
    pub time_us: i64,
    pub operation: OperationKind,
    /// `bucket/key`, or `bucket/prefix` for a listing. Only a bulk delete has several.
    pub keys: Vec<String>,
}

pub(crate) struct RequestLog(File);

impl RequestLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().append(true).create(true).mode(0o600).open(path).map(Self)
    }

    pub fn append_operation(&self, operation: &Operation) {
        let entry = RequestLogEntry {
            time_us: chrono::Utc::now().timestamp_micros(),
            operation: operation.get_kind(),
            keys: operation.get_keys().to_vec(),
        };
        let line = serde_json::to_string(&entry).expect("the entry has only string keys") + "\n";
        // One write to a file in append mode does not interleave with those of other threads.
        if let Err(error) = (&self.0).write_all(line.as_bytes()) {
            tracing::warn!(%error, "cannot append to the request log");
        }
    }
}
