//! The protocol state of one incarnation. It performs no I/O, and one lock protects all of it.
//!
//! Invariants:
//! - This incarnation has synced every segment from the stored header's `trim_position` to the log's
//!   `synced_end`. Segments of earlier incarnations are supplied to sealers, but never acknowledged.
//! - A fenced log stays fenced, and gets no acknowledgement or confirmation. The answer to a fence
//!   therefore includes everything that this incarnation has acknowledged or ever will.
//! - Only a header from this process's own object store fences or trims a log. For a fence, the controller
//!   may read it instead, because it has proved that it uses that store.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pagestore_log_protocol::{MemberError, ReplicaSummary, Standing};
use pagestore_types::{ApiError, LogId};
use tokio::sync::watch;

use crate::{
    file_table::FileTable,
    format::{Batch, FileNumber, JOURNAL_FILE_BYTES, Record},
};

/// A log's connection is not read while this much waits for the disk. A log that catches up thus
/// adds little to the batches of the others.
const MAX_UNSYNCED_BYTES_PER_LOG: usize = 256 << 10;

/// What a log header means to a member.
#[derive(Clone, Copy)]
pub(crate) enum HeaderView {
    Unsealed { trim_position: u64, is_sealing: bool },
    Sealed,
}

/// A reason to refuse appends, the most serious first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FailureKind {
    /// It lasts until a restart, because a later `fdatasync` can succeed without storing anything.
    JournalWrite,
    StateWrite,
    DiskFull,
    /// Only during a drain.
    Erasure,
}

#[derive(Default)]
struct Replica {
    /// Whether the header has been read, which proves that the log belongs to this object store.
    has_header: bool,
    /// The last read has found the header missing or damaged.
    is_headerless: bool,
    is_fenced: bool,
    trim_position: u64,
    synced_end: u64,
    next_position: u64,
    /// The highest `synced_end` that earlier incarnations are known to have reached.
    recovered_end: u64,
    unsynced_bytes: usize,
    /// Wakes the log's connections when [`Replicas::get_progress`] may have changed.
    change_sender: watch::Sender<()>,
}

impl Replica {
    /// Continues at `position`, below which the stored header needs no segment.
    fn skip_to(&mut self, position: u64) {
        self.synced_end = self.synced_end.max(position);
        self.next_position = self.next_position.max(position);
        self.change_sender.send_replace(());
    }

    /// Returns the end of the untrimmed segments that the disk should hold, if there are any.
    fn get_watermark(&self) -> Option<u64> {
        Some(self.synced_end.max(self.recovered_end)).filter(|&end| end > self.trim_position)
    }
}

pub(crate) struct Progress {
    pub synced_end: u64,
    pub accepts_appends: bool,
    /// The size of the journal files that have untrimmed segments of any log.
    pub used_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Replicas {
    pub files: FileTable,
    logs: BTreeMap<LogId, Replica>,
    sealed_logs: BTreeSet<LogId>,
    /// The logs whose header has not been read since a sealer's request.
    pub pending_fences: BTreeSet<LogId>,
    /// The accepted records that are in no batch yet.
    queue: VecDeque<Record>,
    failures: BTreeMap<FailureKind, String>,
}

impl Replicas {
    /// Records that an earlier incarnation synced the segments of a log up to `end`.
    pub fn add_recovered_log(&mut self, log_id: LogId, end: u64) {
        let replica = self.logs.entry(log_id).or_default();
        replica.recovered_end = replica.recovered_end.max(end);
    }

    /// Headers may be applied in any order, since every effect is monotonic.
    pub fn apply_header(&mut self, log_id: LogId, header: HeaderView) {
        self.pending_fences.remove(&log_id);
        match header {
            _ if self.sealed_logs.contains(&log_id) => {}
            HeaderView::Sealed => {
                self.sealed_logs.insert(log_id);
                self.logs.remove(&log_id);
                self.files.trim_log(log_id, u64::MAX);
            }
            HeaderView::Unsealed { trim_position, is_sealing } => {
                let replica = self.logs.entry(log_id).or_default();
                replica.has_header = true;
                replica.is_fenced |= is_sealing;
                replica.trim_position = replica.trim_position.max(trim_position);
                replica.skip_to(trim_position);
                self.files.trim_log(log_id, trim_position);
            }
        }
    }

    pub fn set_headerless(&mut self, log_id: LogId, is_headerless: bool) {
        self.pending_fences.remove(&log_id);
        if let Some(replica) = self.logs.get_mut(&log_id)
            && !std::mem::replace(&mut replica.is_headerless, is_headerless)
            && is_headerless
        {
            tracing::warn!(%log_id, "a log has no valid header, so its segments are kept");
        }
    }

    /// Treats a log that the catalog lacks as sealed, unless its header has been found since.
    pub fn discard_abandoned_log(&mut self, log_id: LogId) {
        if self.logs.get(&log_id).is_some_and(|replica| replica.is_headerless) {
            tracing::warn!(%log_id, "erasing a log that neither the store nor the catalog has");
            self.apply_header(log_id, HeaderView::Sealed);
        }
    }

    /// Returns the logs with untrimmed segments and no valid header.
    pub fn list_headerless_logs(&self) -> Vec<LogId> {
        let logs =
            self.logs.iter().filter(|(_, it)| it.is_headerless && it.get_watermark().is_some());
        logs.map(|(&log_id, _)| log_id).collect()
    }

    /// Lets the controller confirm the fence, until this process reads the header itself.
    pub fn request_fence(&mut self, log_id: LogId) {
        if !self.is_fenced(log_id) {
            self.pending_fences.insert(log_id);
        }
    }

    pub fn is_fenced(&self, log_id: LogId) -> bool {
        (self.logs.get(&log_id))
            .map_or_else(|| self.sealed_logs.contains(&log_id), |replica| replica.is_fenced)
    }

    fn get_writable_replica(&mut self, log_id: LogId) -> Result<&mut Replica, MemberError> {
        if self.is_fenced(log_id) {
            return Err(MemberError::Fenced);
        }
        if let Some(failure) = self.get_failure() {
            return Err(ApiError::unavailable(failure).into());
        }
        let replica = self.logs.get_mut(&log_id).filter(|replica| replica.has_header);
        replica.ok_or_else(|| ApiError::unavailable(format!("log {log_id} is not open")).into())
    }

    /// Returns whether an earlier read has found the header of a log, and no later one has missed it.
    pub fn has_header(&self, log_id: LogId) -> bool {
        self.logs.get(&log_id).is_some_and(|replica| replica.has_header && !replica.is_headerless)
    }

    /// Takes the owner's word that the stored header has trimmed the log to `first_position`. No segment is
    /// dropped, and a sealer with an earlier `trim_position` sees the gap.
    pub fn skip_trimmed_segments(
        &mut self,
        log_id: LogId,
        first_position: u64,
    ) -> Result<(), MemberError> {
        self.get_writable_replica(log_id).map(|replica| replica.skip_to(first_position))
    }

    /// Returns the next position that the owner must send, and a subscription to the progress.
    pub fn open_log(
        &mut self,
        log_id: LogId,
        first_position: u64,
    ) -> Result<(u64, watch::Receiver<()>), MemberError> {
        let replica = self.get_writable_replica(log_id)?;
        if first_position > replica.next_position {
            return Err(MemberError::Failed(ApiError::invalid_argument(format!(
                "first_position {first_position} of log {log_id} exceeds trim_position {} in the \
                 log server's object store",
                replica.trim_position
            ))));
        }
        // A connection that is not read never ends, so on a stuck disk they would accumulate.
        if replica.unsynced_bytes >= MAX_UNSYNCED_BYTES_PER_LOG {
            let message = format!("{} bytes are waiting for the disk", replica.unsynced_bytes);
            return Err(ApiError::throttled(message).into());
        }
        Ok((replica.next_position, replica.change_sender.subscribe()))
    }

    pub fn get_progress(&mut self, log_id: LogId) -> Result<Progress, MemberError> {
        let used_bytes = (self.files.count_used_files() * JOURNAL_FILE_BYTES) as u64;
        let replica = self.get_writable_replica(log_id)?;
        let accepts_appends = replica.unsynced_bytes < MAX_UNSYNCED_BYTES_PER_LOG;
        Ok(Progress { synced_end: replica.synced_end, accepts_appends, used_bytes })
    }

    pub fn accept_record(&mut self, record: Record) -> Result<(), MemberError> {
        let replica = self.get_writable_replica(record.log_id)?;
        if record.position > replica.next_position {
            return Err(MemberError::Failed(ApiError::invalid_argument(format!(
                "position {} of log {} leaves a gap; expected {}",
                record.position, record.log_id, replica.next_position
            ))));
        }
        if record.position == replica.next_position {
            replica.next_position += 1;
            replica.unsynced_bytes += record.count_bytes();
            self.queue.push_back(record);
        }
        Ok(())
    }

    /// Returns the file and offset of the next batch, with the oldest queued records that fit there.
    /// Returns `None` if no record is queued or no file is available.
    pub fn take_batch(&mut self) -> Option<(FileNumber, usize, Vec<Record>)> {
        self.files.close_expired_file();
        let first_bytes = self.queue.front()?.count_bytes();
        if first_bytes > Batch::compute_capacity(self.files.select_write_position()?.1) {
            self.files.close_active_file();
        }
        let (number, offset) = self.files.select_write_position()?;
        let mut max_bytes = Batch::compute_capacity(offset);
        let mut records = Vec::new();
        while let Some(record) = self.queue.pop_front_if(|record| record.count_bytes() <= max_bytes)
        {
            max_bytes -= record.count_bytes();
            records.push(record);
        }
        Some((number, offset, records))
    }

    pub fn complete_batch(&mut self, mut records: Vec<Record>, byte_count: usize) {
        let record_count = records.len();
        records.retain(|record| {
            let Some(replica) = self.logs.get_mut(&record.log_id) else { return false };
            replica.unsynced_bytes -= record.count_bytes();
            replica.synced_end = replica.synced_end.max(record.position + 1);
            replica.change_sender.send_replace(());
            record.position >= replica.trim_position
        });
        let has_trimmed_records = records.len() < record_count;
        self.files.add_synced_batch(records, byte_count, has_trimmed_records);
    }

    /// Succeeds if a sealer may read the log.
    pub fn check_sealing(&self, log_id: LogId) -> Result<(), MemberError> {
        if self.sealed_logs.contains(&log_id) {
            Err(MemberError::Fenced)
        } else if self.is_fenced(log_id) {
            Ok(())
        } else {
            Err(MemberError::Failed(ApiError::permission_denied(format!(
                "log {log_id} is open in the log server's object store, so the sealer uses another \
                 store, such as a copy of the bucket"
            ))))
        }
    }

    /// Answers a fence. `standing` is what the identity of the process and of its disk show.
    pub fn summarize_log(
        &self,
        log_id: LogId,
        mut standing: Standing,
    ) -> Result<ReplicaSummary, MemberError> {
        self.check_sealing(log_id)?;
        let (replica, ranges) = (&self.logs[&log_id], self.files.list_ranges(log_id));
        // Segments are synced in order, so a missing one below the watermark was not a torn write.
        let first_missing_position = (ranges.first())
            .filter(|range| range.start == replica.trim_position)
            .map_or(replica.trim_position, |range| range.end);
        if standing != Standing::Unchanged && replica.get_watermark() > Some(first_missing_position)
        {
            let mut reason =
                format!("synced segment {first_missing_position} is corrupt or missing");
            if let Standing::DataLost { reason: other_reason } = standing {
                reason = format!("{other_reason}, and {reason}");
            }
            standing = Standing::DataLost { reason };
        }
        Ok(ReplicaSummary { standing, ranges })
    }

    pub fn list_logs(&self) -> Vec<LogId> {
        self.logs.keys().copied().collect()
    }

    /// Returns each log with untrimmed segments, and their end.
    pub fn list_watermarks(&self) -> Vec<(LogId, u64)> {
        let logs = self.logs.iter();
        logs.filter_map(|(&log_id, replica)| Some((log_id, replica.get_watermark()?))).collect()
    }

    pub fn get_failure(&self) -> Option<&str> {
        self.failures.values().next().map(String::as_str)
    }

    pub fn set_failure(&mut self, kind: FailureKind, message: String) {
        if self.failures.insert(kind, message.clone()).is_none() {
            tracing::error!(cause = message, "the log server refuses appends");
            self.logs.values().for_each(|replica| replica.change_sender.send_replace(()));
        }
    }

    pub fn clear_failure(&mut self, kind: FailureKind) {
        if let Some(message) = self.failures.remove(&kind) {
            tracing::info!(cause = message, "a failure has ended");
        }
    }
}
