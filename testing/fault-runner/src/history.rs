//! The history of a run: one JSON line per completed call, fault or finding.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
    time::Instant,
};

use anyhow::{Context, Result};
use pagestore_types::{ApiError, DatabaseId, ServerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{CommitSpecification, FaultKind};

/// Microseconds on the recorder's monotonic clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

impl Interval {
    pub fn get_duration_us(self) -> u64 {
        self.end_us - self.start_us
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start_us <= other.end_us && other.start_us <= self.end_us
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Call(Call),
    /// A fault, from its injection until its removal.
    Fault {
        interval: Interval,
        kind: FaultKind,
        target: String,
    },
    /// The object with this key had a flipped bit.
    Corruption {
        interval: Interval,
        key: String,
    },
    /// The time from SIGTERM to the exit of a process.
    Shutdown {
        interval: Interval,
        node: String,
    },
    /// A resource that remained after all databases were deleted.
    Leak {
        description: String,
    },
    /// A panic, or an exit that no fault caused.
    Crash {
        description: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub interval: Interval,
    pub database_id: DatabaseId,
    pub mode: CallMode,
    pub request: Request,
    pub result: Result<Reply, ApiError>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallMode {
    /// Through the client library, which follows routes and retries.
    Routed,
    /// One attempt at this server, which need not be the owner.
    Direct(ServerId),
    /// Routed, after the last fault has ended. Even a retryable error is a violation.
    Final,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Create { page_size: usize },
    OpenWriter,
    Commit { epoch: u64, commit: CommitSpecification },
    GetStatus,
    Read { page: u64, lsn: u64 },
    Move { server: ServerId },
    Flush,
    Compact,
    Evict,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Done,
    WriterOpened { epoch: u64, durable_lsn: u64 },
    Committed { durable_lsn: u64 },
    Status { durable_lsn: u64, page_count: u64 },
    Page { digest: u64 },
}

impl Reply {
    pub fn from_page(content: &[u8]) -> Self {
        let hash = blake3::hash(content);
        let prefix = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self::Page { digest: u64::from_le_bytes(*prefix) }
    }
}

/// Appends events to a history file.
pub struct Recorder {
    start_time: Instant,
    file: Mutex<BufWriter<File>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { start_time: Instant::now(), file: Mutex::new(BufWriter::new(file)) })
    }

    pub(crate) fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    pub(crate) fn end_interval(&self, start_us: u64) -> Interval {
        Interval { start_us, end_us: self.get_time_us() }
    }

    /// # Panics
    ///
    /// If the file cannot be written, because an incomplete history cannot be checked.
    pub(crate) fn record_event(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("an event has only string keys");
        writeln!(self.file.lock(), "{line}").expect("cannot write the history");
    }

    pub fn flush(&self) -> Result<()> {
        self.file.lock().flush().context("cannot write the history")
    }
}

pub fn read_history(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse_line = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?)
            .with_context(|| format!("line {} of {} is invalid", index + 1, path.display()))
    };
    BufReader::new(file).lines().enumerate().map(parse_line).collect()
}
