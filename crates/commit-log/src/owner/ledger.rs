//! What the owner knows about its durable entries: where each uncovered run is stored.
//!
//! Invariant: a pack is *pending* from the allocation of its sequence number until all runs that
//! refer to it are in the table or in `unindexed_runs`. A pack that is neither pending nor referred to is never
//! referred to again, which is what makes it garbage after the next checkpoint.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use pagestore_types::DatabaseId;
use serde::Serialize;
use tokio::{sync::watch, time::Instant};

use super::erasure::ErasureWaiter;
use crate::{
    LogConfig,
    format::{Run, StreamId},
    run_table::{CHECKPOINT_BYTES_PER_RUN, RunTable},
};

/// Counters since the creation of the log, and gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LogStatistics {
    pub segment_count: u64,
    /// The part of `segment_count` that went only to log servers.
    pub replicated_segment_count: u64,
    pub segment_bytes: u64,
    pub bulk_pack_count: u64,
    pub bulk_pack_bytes: u64,
    pub hedged_request_count: u64,
    pub checkpoint_count: u64,
    /// The bytes that checkpoints and merges have copied.
    pub rewritten_bytes: u64,
    /// Gauge: the bytes that have been appended and are not durable yet.
    pub backlog_bytes: u64,
    /// Gauge: the durable segments that recovery would have to read.
    pub untrimmed_segment_count: u64,
    /// Gauge: the memory of the segments that no checkpoint covers.
    pub tail_bytes: u64,
    /// Includes the changes to and from object storage.
    pub ensemble_change_count: u64,
    /// Gauge: the members of the ensemble that respond. It is 0 while segments go to object storage.
    pub responding_member_count: u64,
    /// The segments, watermarks, packs, checkpoints and headers that object storage has accepted.
    pub stored_object_count: u64,
    /// Gauge: the writes that are waiting for object storage.
    pub pending_write_count: u64,
}

impl LogStatistics {
    fn count_stored_segments(&self) -> u64 {
        self.segment_count - self.replicated_segment_count
    }

    fn compute_checkpoint_thresholds(&self, config: &LogConfig) -> [u64; 3] {
        [
            self.count_stored_segments().saturating_add(config.checkpoint_segment_count),
            self.segment_bytes
                .saturating_add(config.checkpoint_tail_bytes.min(config.max_tail_bytes / 8)),
            self.bulk_pack_bytes.saturating_add(config.checkpoint_bulk_bytes),
        ]
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PackInfo {
    pub byte_count: u64,
    /// The bytes of its runs, including the covered ones.
    pub run_bytes: u64,
    /// The packs of one checkpoint or merge share a group. Newer data has a higher group.
    pub group: u64,
    /// When a merge may first read the pack. `None` while it is pending, or if it is corrupt.
    pub earliest_merge_time: Option<Instant>,
    /// The lowest and the highest database id of its runs.
    pub id_bounds: (DatabaseId, DatabaseId),
}

impl PackInfo {
    pub fn new<'a>(
        byte_count: u64,
        runs: impl IntoIterator<Item = &'a Run>,
        group: u64,
        grace_period: Duration,
    ) -> Self {
        let (mut run_bytes, mut id_bounds) = (0, (DatabaseId(u128::MAX), DatabaseId(0)));
        for run in runs {
            run_bytes += run.get_byte_count();
            id_bounds =
                (id_bounds.0.min(run.stream.database_id), id_bounds.1.max(run.stream.database_id));
        }
        Self {
            id_bounds,
            byte_count,
            run_bytes,
            group,
            earliest_merge_time: Some(Instant::now() + grace_period),
        }
    }
}

/// For each database whose covered runs must be erased early, the highest group that can have one.
pub(super) type ErasureRequests = BTreeMap<DatabaseId, (u64, Instant)>;

pub(super) struct DurableSegment {
    pub byte_count: u64,
    pub is_replicated: bool,
    pub runs: Vec<Run>,
    /// The bulk packs that `runs` refer to, by sequence number.
    pub packs: Vec<(u64, PackInfo)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CheckpointDemand {
    None,
    AfterInterval,
    Immediate,
}

/// The packs that a checkpoint, or a segment after it, may refer to.
#[derive(Clone, Debug)]
pub(super) struct RetainedPacks {
    sequences: BTreeSet<u64>,
    first_unallocated_sequence: u64,
}

impl RetainedPacks {
    pub fn contains(&self, sequence: u64) -> bool {
        sequence >= self.first_unallocated_sequence || self.sequences.contains(&sequence)
    }
}

/// The uncovered content of the segments below `trim_position`.
pub(super) struct CheckpointSnapshot {
    /// From 1.
    pub number: u64,
    pub trim_position: u64,
    pub runs: RunTable,
    /// Higher than the group of any pack that `runs` refer to.
    pub next_pack_sequence: u64,
    /// The packs that are pending or pinned.
    reserved_packs: BTreeSet<u64>,
}

impl CheckpointSnapshot {
    pub fn list_retained_packs(&self) -> RetainedPacks {
        let mut sequences = self.reserved_packs.clone();
        sequences.extend(self.runs.iter_runs().filter_map(Run::get_pack_sequence));
        RetainedPacks { sequences, first_unallocated_sequence: self.next_pack_sequence }
    }
}

pub(super) struct Ledger {
    /// The durable runs that are not in the run table yet, in log order.
    pub unindexed_runs: Vec<Run>,
    pub packs: BTreeMap<u64, PackInfo>,
    pub statistics: LogStatistics,
    pub erasure_requests: ErasureRequests,
    /// The low 16 bits of each id that has ever been in `erasure_requests`, which forgets a request even if
    /// an outage has kept it from being fulfilled.
    pub erased_id_suffixes: BTreeSet<u16>,
    pub erasure_waiters: Vec<ErasureWaiter>,
    pub snapshot_count: u64,
    pending_packs: BTreeSet<u64>,
    /// The packs of each reader of this log.
    pinned_packs: Vec<Weak<BTreeSet<u64>>>,
    next_pack_sequence: u64,
    demand: watch::Sender<CheckpointDemand>,
    /// The segment count, segment bytes and bulk bytes at which a checkpoint is due immediately.
    checkpoint_thresholds: [u64; 3],
    /// The runs that have become durable since the last checkpoint began.
    new_run_count: u64,
}

impl Ledger {
    pub fn new(config: &LogConfig) -> Self {
        Self {
            unindexed_runs: Vec::new(),
            packs: BTreeMap::new(),
            statistics: LogStatistics::default(),
            erasure_requests: BTreeMap::new(),
            erased_id_suffixes: BTreeSet::new(),
            erasure_waiters: Vec::new(),
            snapshot_count: 0,
            pending_packs: BTreeSet::new(),
            pinned_packs: Vec::new(),
            next_pack_sequence: 0,
            demand: watch::Sender::new(CheckpointDemand::None),
            checkpoint_thresholds: LogStatistics::default().compute_checkpoint_thresholds(config),
            new_run_count: 0,
        }
    }

    pub fn subscribe_to_demand(&self) -> watch::Receiver<CheckpointDemand> {
        self.demand.subscribe()
    }

    pub fn allocate_pack(&mut self) -> u64 {
        let sequence = self.next_pack_sequence;
        self.next_pack_sequence += 1;
        self.pending_packs.insert(sequence);
        sequence
    }

    /// Releases a pending pack that will not be written.
    pub fn abandon_pack(&mut self, sequence: u64) {
        self.pending_packs.remove(&sequence);
    }

    /// Records the next segment, and returns the position after it.
    pub fn record_segment(&mut self, segment: DurableSegment) -> u64 {
        self.new_run_count += segment.runs.len() as u64;
        self.unindexed_runs.extend(segment.runs);
        for (sequence, info) in segment.packs {
            self.insert_pack(sequence, info);
            self.statistics.bulk_pack_count += 1;
            self.statistics.bulk_pack_bytes += info.byte_count;
        }
        self.statistics.segment_count += 1;
        self.statistics.replicated_segment_count += u64::from(segment.is_replicated);
        self.statistics.segment_bytes += segment.byte_count;
        self.statistics.untrimmed_segment_count += 1;
        let [max_segment_count, max_segment_bytes, max_bulk_bytes] = self.checkpoint_thresholds;
        let is_tail_long = self.statistics.count_stored_segments() >= max_segment_count
            || self.statistics.segment_bytes >= max_segment_bytes
            || self.statistics.bulk_pack_bytes >= max_bulk_bytes;
        self.request_checkpoint(match is_tail_long {
            true => CheckpointDemand::Immediate,
            false => CheckpointDemand::AfterInterval,
        });
        self.statistics.segment_count
    }

    /// Records a stored pack, to which runs may now be relocated. It stays pending.
    pub fn record_rewritten_pack(&mut self, sequence: u64, info: PackInfo) {
        self.packs.insert(sequence, PackInfo { earliest_merge_time: None, ..info });
        self.statistics.rewritten_bytes += info.byte_count;
    }

    /// Returns the runs of `stream` in `table`, and their packs. None is deleted while that set exists.
    pub fn pin_runs(
        &mut self,
        table: &RunTable,
        stream: StreamId,
    ) -> (Vec<Run>, Arc<BTreeSet<u64>>) {
        let runs: Vec<_> = table.iter_stream_runs(stream).cloned().collect();
        let packs = Arc::new(runs.iter().filter_map(Run::get_pack_sequence).collect());
        self.pinned_packs.retain(|packs| packs.strong_count() > 0);
        self.pinned_packs.push(Arc::downgrade(&packs));
        (runs, packs)
    }

    pub fn request_checkpoint(&mut self, demand: CheckpointDemand) {
        self.demand.send_if_modified(|current| {
            let previous = std::mem::replace(current, demand.max(*current));
            previous != *current
        });
    }

    pub fn request_erasure(&mut self, database_id: DatabaseId) {
        self.erased_id_suffixes.insert(database_id.0 as u16);
        self.erasure_requests.insert(database_id, (self.next_pack_sequence, Instant::now()));
    }

    pub fn estimate_checkpoint_bytes(&self) -> u64 {
        self.new_run_count * CHECKPOINT_BYTES_PER_RUN as u64
    }

    pub fn begin_checkpoint(
        &mut self,
        runs: &mut RunTable,
        config: &LogConfig,
    ) -> CheckpointSnapshot {
        runs.append_runs(std::mem::take(&mut self.unindexed_runs));
        self.new_run_count = 0;
        self.demand.send_replace(CheckpointDemand::None);
        self.checkpoint_thresholds = self.statistics.compute_checkpoint_thresholds(config);
        let mut reserved_packs = self.pending_packs.clone();
        for packs in self.pinned_packs.iter().filter_map(Weak::upgrade) {
            reserved_packs.extend(packs.iter());
            // A later checkpoint deletes the packs that only a reader still needs.
            self.demand.send_replace(CheckpointDemand::AfterInterval);
        }
        self.snapshot_count += 1;
        CheckpointSnapshot {
            number: self.snapshot_count,
            trim_position: self.statistics.segment_count,
            runs: runs.clone(),
            next_pack_sequence: self.next_pack_sequence,
            reserved_packs,
        }
    }

    /// Records a committed checkpoint, before its garbage is deleted.
    pub fn record_checkpoint(&mut self, trim_position: u64, retained_packs: &RetainedPacks) {
        self.packs.retain(|&sequence, _| retained_packs.contains(sequence));
        self.statistics.checkpoint_count += 1;
        self.statistics.untrimmed_segment_count = self.statistics.segment_count - trim_position;
    }

    /// Ends the pending state of a pack whose runs are all in the table.
    pub fn insert_pack(&mut self, sequence: u64, info: PackInfo) {
        self.pending_packs.remove(&sequence);
        self.packs.insert(sequence, info);
    }
}
