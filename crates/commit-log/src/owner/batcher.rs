//! Group commit policy: decides which object each entry goes into, and when that object is written.
//!
//! An entry takes one of three paths to `segment_queue`, according to its [`EntryClass`]:
//! - *small*: directly, unless earlier fragments of its stream have not reached it.
//! - *large*: through its stream's queue, as the [`LargeWindow`] allows.
//! - *bulk*: through its stream's queue into a pack, which is queued once it is stored.
//!
//! Invariant: the fragments of one stream reach `segment_queue` in the order of their appends.
//! It holds because packs are queued in the order in which they were cut, and because a fragment
//! passes neither its stream's queue nor a pack in flight with fragments of its stream.
//!
//! The queues hold what callers have appended, so the callers' memory budget bounds them.

use std::{collections::VecDeque, time::Duration};

use pagestore_types::Generation;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::{
    large_window::LargeWindow,
    pacer::Pacer,
    senders::{Arrival, DestinationStatus, EntryClass, SenderClassifier, TailSpace},
    ticket::TicketCompleter,
};
use crate::{
    BatchPolicy, LogConfig, LogPayload,
    format::{Fragment, Run, StreamId, split_payload},
};

/// How many times its minimum the interval between segments becomes, at most.
const MAX_INTERVAL_FACTOR: u32 = 8;
/// How many times their minimum the interval and the size of packs become, at most.
const MAX_PACK_FACTOR: f64 = 2.0;

/// For this long after a small entry, large entries and packs leave capacity for the next one.
const PACING_TIME: Duration = Duration::from_millis(100);
/// The rate of packs during that time. A burst of them would occupy the CPU and the store's queue for
/// tens of milliseconds. See `journal/log-group-commit.md`.
const PACED_BYTES_PER_S: f64 = 1e9;
/// Packs may be this far ahead of that rate, which allows for the resolution of timers.
const PACK_BURST_TIME: Duration = Duration::from_millis(2);

/// A fragment that is not durable yet.
pub(super) struct PendingFragment {
    pub stream: StreamId,
    pub fragment: Fragment,
    /// Present in the last fragment of an entry.
    pub completer: Option<TicketCompleter>,
    is_in_window: bool,
}

pub(super) struct StoredPack {
    pub sequence: u64,
    pub byte_count: u64,
    pub runs: Vec<Run>,
    pub fragments: Vec<PendingFragment>,
}

pub(super) enum SegmentItem {
    Inline(PendingFragment),
    Pack(StoredPack),
}

impl SegmentItem {
    pub fn estimate_byte_count(&self) -> usize {
        match self {
            Self::Inline(pending) => pending.fragment.estimate_byte_count(),
            Self::Pack(pack) => size_of_val(pack.runs.as_slice()),
        }
    }
}

/// What the fragments in a stream's queue wait for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum QueueState {
    #[default]
    Empty,
    /// The stream is in `bulk_streams`.
    NextPack,
    /// The pack with `last_pack_index`, and then the window.
    PackInFlight,
    /// The stream is in `large_streams`.
    Window,
}

/// Exists while a stream has fragments that are not durable.
#[derive(Default)]
struct StreamBacklog {
    entry_count: usize,
    byte_count: usize,
    queue: VecDeque<PendingFragment>,
    queue_state: QueueState,
    /// The bytes that have entered the window since the stream reached the front of `large_streams`.
    quantum_bytes: usize,
    /// The index, among all packs ever cut, of the last one with a fragment of this stream.
    last_pack_index: Option<u64>,
    /// The highest generation of the database for which `Coverage::All` has arrived. That must be applied
    /// again once the backlog is durable.
    covered_generation: Option<Generation>,
}

pub(super) struct Batcher {
    config: LogConfig,
    senders: SenderClassifier,
    destination: DestinationStatus,
    backlogs: FxHashMap<StreamId, StreamBacklog>,
    segment_pacer: Pacer,
    segment_queue: VecDeque<SegmentItem>,
    large_window: LargeWindow,
    /// In round-robin order, as is `bulk_streams`.
    large_streams: VecDeque<StreamId>,
    bulk_pacer: Pacer,
    bulk_streams: VecDeque<StreamId>,
    cut_pack_count: u64,
    stored_pack_count: u64,
    /// [`PACING_TIME`] after the last small entry.
    pacing_end: Instant,
    /// When the packs so far would have been sent at the paced rate.
    paced_time: Instant,
}

impl Batcher {
    pub fn new(config: &LogConfig) -> Self {
        Self {
            config: config.clone(),
            senders: SenderClassifier::new(config),
            destination: DestinationStatus {
                store_queueing_delay: Some(Duration::ZERO),
                free_space: TailSpace {
                    memory_bytes: config.max_tail_bytes,
                    journal_bytes: u64::MAX,
                },
                ..DestinationStatus::default()
            },
            backlogs: FxHashMap::default(),
            segment_pacer: Pacer::new(config.segment_policy),
            segment_queue: VecDeque::new(),
            large_window: LargeWindow::new(config.large_window_bytes),
            large_streams: VecDeque::new(),
            bulk_pacer: Pacer::new(config.bulk_policy),
            bulk_streams: VecDeque::new(),
            cut_pack_count: 0,
            stored_pack_count: 0,
            pacing_end: Instant::now(),
            paced_time: Instant::now(),
        }
    }

    /// Queues an entry. Returns whether the writer must be woken.
    pub fn append(
        &mut self,
        stream: StreamId,
        payload: &LogPayload,
        completer: TicketCompleter,
        now: Instant,
    ) -> bool {
        let (byte_count, max_fragment_bytes) = split_payload(payload)
            .map(|fragment| fragment.estimate_byte_count())
            .fold((0, 0), |(total, max), next| (total + next, next.max(max)));
        let (fragments, mut completer) = (split_payload(payload), Some(completer));
        let fragment_count = fragments.len();
        let fragments = fragments.enumerate().map(|(index, fragment)| {
            let completer = completer.take_if(|_| index + 1 == fragment_count);
            PendingFragment { stream, fragment, completer, is_in_window: false }
        });

        let backlog = self.backlogs.entry(stream).or_default();
        let arrival = Arrival {
            byte_count,
            record_bytes: byte_count - fragment_count * Fragment::MAX_HEADER_BYTES,
            max_fragment_bytes,
            stream_backlog_count: backlog.entry_count,
            stream_backlog_bytes: backlog.byte_count,
            segment_backlog_bytes: self.segment_pacer.count_backlog_bytes(),
        };
        let class = self.senders.classify_entry(stream, arrival, &self.destination, now);
        backlog.entry_count += 1;
        backlog.byte_count += byte_count;
        let has_pack_in_flight = backlog.last_pack_index >= Some(self.stored_pack_count);
        match (class, backlog.queue_state) {
            (_, QueueState::NextPack) => {
                backlog.queue.extend(fragments);
                self.bulk_pacer.record_append(byte_count, now)
            }
            (EntryClass::Bulk, queue_state) => {
                if queue_state == QueueState::Window {
                    self.large_streams.retain(|other| *other != stream);
                }
                self.bulk_streams.push_back(stream);
                backlog.queue_state = QueueState::NextPack;
                backlog.queue.extend(fragments);
                self.bulk_pacer.record_append(count_bytes(&backlog.queue), now)
            }
            (_, QueueState::PackInFlight | QueueState::Window) => {
                backlog.queue.extend(fragments);
                false
            }
            (_, QueueState::Empty) if has_pack_in_flight => {
                backlog.queue_state = QueueState::PackInFlight;
                backlog.queue.extend(fragments);
                false
            }
            (EntryClass::Large, QueueState::Empty) => {
                self.large_streams.push_back(stream);
                backlog.queue_state = QueueState::Window;
                backlog.queue.extend(fragments);
                self.fill_window(now);
                self.segment_pacer.is_due(now)
            }
            (EntryClass::Small, QueueState::Empty) => {
                self.pacing_end = now + PACING_TIME;
                self.segment_queue.extend(fragments.map(SegmentItem::Inline));
                self.segment_pacer.record_append(byte_count, now)
            }
        }
    }

    /// Moves fragments to `segment_queue` by deficit round robin, so that the streams get equal bytes.
    /// Object storage has no window.
    fn fill_window(&mut self, now: Instant) {
        let quantum_bytes = self.config.large_fragment_bytes.max(1);
        while let Some(stream) = self.large_streams.front()
            && (!self.destination.is_replicated()
                || self.large_window.is_open(now < self.pacing_end))
        {
            let backlog = self.backlogs.get_mut(stream).expect("a queued stream has a backlog");
            if backlog.quantum_bytes >= quantum_bytes {
                backlog.quantum_bytes -= quantum_bytes;
                self.large_streams.rotate_left(1);
                continue;
            }
            let pending = backlog.queue.pop_front().expect("a listed queue is not empty");
            let byte_count = pending.fragment.estimate_byte_count();
            backlog.quantum_bytes += byte_count;
            if backlog.queue.is_empty() {
                backlog.queue_state = QueueState::Empty;
                self.large_streams.pop_front();
            }
            self.large_window.add_bytes(byte_count);
            self.segment_pacer.queued_bytes += byte_count;
            let pending = PendingFragment { is_in_window: true, ..pending };
            self.segment_queue.push_back(SegmentItem::Inline(pending));
        }
    }

    /// Returns the earliest time at which a segment or a pack is due.
    pub fn get_due_time(&self, now: Instant) -> Option<Instant> {
        [&self.segment_pacer, &self.bulk_pacer].iter().filter_map(|p| p.get_due_time(now)).min()
    }

    /// Selects the segment policy.
    ///
    /// Segments become fewer and larger while the store queues or throttles requests. At a fixed rate the queue
    /// would grow to the limit on writes in flight. See `journal/log-group-commit.md`.
    pub fn set_destination_status(&mut self, destination: DestinationStatus) {
        let pacer = &mut self.segment_pacer;
        pacer.policy = match destination.is_replicated() {
            true => self.config.replicated_segment_policy,
            false => self.config.segment_policy,
        };
        let min_interval = pacer.policy.min_interval;
        pacer.interval = (destination.store_queueing_delay.unwrap_or_default() / 2)
            .clamp(min_interval, min_interval * MAX_INTERVAL_FACTOR)
            .max(destination.segment_write_time);
        pacer.is_suspended = destination.tail_bytes >= self.config.max_tail_bytes;
        self.destination = destination;
    }

    /// On a slow store, fewer and larger packs save requests and add little to a commit's latency:
    /// their interval grows to a quarter of `median_latency`. It is at least `write_time`, which the rate
    /// limit of a throttling store takes for a pack.
    pub fn adapt_bulk_policy(&mut self, median_latency: Duration, write_time: Duration) {
        let BatchPolicy { min_interval, target_bytes, .. } = self.config.bulk_policy;
        if !min_interval.is_zero() {
            let factor =
                (median_latency / 4).div_duration_f64(min_interval).clamp(1.0, MAX_PACK_FACTOR);
            self.bulk_pacer.interval = min_interval.mul_f64(factor).max(write_time);
            self.bulk_pacer.policy.target_bytes = (target_bytes as f64 * factor) as usize;
        }
    }

    pub fn get_tail_bytes(&self) -> u64 {
        self.destination.tail_bytes
    }

    pub fn record_trim(&mut self) {
        self.senders.record_trim(Instant::now());
    }

    pub fn cut_segment(&mut self, now: Instant) -> Option<Vec<SegmentItem>> {
        self.segment_pacer.cut_batch(now, || {
            let item = self.segment_queue.pop_front()?;
            let byte_count = item.estimate_byte_count();
            Some((item, byte_count))
        })
    }

    /// Takes fragments from the streams in turn, so that a 1 GiB commit delays no other database.
    pub fn cut_pack(&mut self, now: Instant) -> Option<Vec<PendingFragment>> {
        let fragments = self.bulk_pacer.cut_batch(now, || {
            let stream = self.bulk_streams.pop_front()?;
            let backlog = self.backlogs.get_mut(&stream).expect("a queued stream has a backlog");
            let pending = backlog.queue.pop_front().expect("a listed queue is not empty");
            backlog.last_pack_index = Some(self.cut_pack_count);
            match backlog.queue.is_empty() {
                true => backlog.queue_state = QueueState::Empty,
                false => self.bulk_streams.push_back(stream),
            }
            let byte_count = pending.fragment.estimate_byte_count();
            Some((pending, byte_count))
        })?;
        if now < self.pacing_end {
            let byte_count = count_bytes(&fragments);
            self.paced_time = self.paced_time.max(now)
                + Duration::from_secs_f64(byte_count as f64 / PACED_BYTES_PER_S);
            self.bulk_pacer.pause_end = self.paced_time - PACK_BURST_TIME;
        }
        self.cut_pack_count += 1;
        Some(fragments)
    }

    /// Queues the oldest pack in flight, which has been stored, for the next segment.
    pub fn complete_pack(&mut self, pack: StoredPack, now: Instant) {
        let latency = self.bulk_pacer.complete_write(now);
        for &Run { stream, .. } in &pack.runs {
            self.senders.record_stored_pack(stream, latency, now);
            let backlog = self.backlogs.get_mut(&stream).expect("a pending stream has a backlog");
            if backlog.queue_state == QueueState::PackInFlight
                && backlog.last_pack_index == Some(self.stored_pack_count)
            {
                backlog.queue_state = QueueState::Window;
                self.large_streams.push_back(stream);
            }
        }
        self.stored_pack_count += 1;
        let item = SegmentItem::Pack(pack);
        self.segment_pacer.queued_bytes += item.estimate_byte_count();
        self.segment_queue.push_back(item);
        self.fill_window(now);
    }

    /// Records that a segment with `fragments` is durable. For each covered backlog that has ended, returns
    /// what [`Self::mark_covered`] then does.
    pub fn complete_segment(
        &mut self,
        fragments: &[PendingFragment],
        now: Instant,
    ) -> Vec<StreamId> {
        let latency = self.segment_pacer.complete_write(now);
        let window_bytes = count_bytes(fragments.iter().filter(|pending| pending.is_in_window));
        self.large_window.complete_segment(window_bytes, latency, now);
        self.senders.record_segment(fragments.iter().map(|it| it.stream), count_bytes(fragments));
        let mut covered_streams = Vec::new();
        for PendingFragment { stream, fragment, completer, .. } in fragments {
            let backlog = self.backlogs.get_mut(stream).expect("a pending stream has a backlog");
            backlog.entry_count -= usize::from(completer.is_some());
            backlog.byte_count -= fragment.estimate_byte_count();
            if backlog.byte_count == 0 {
                let covered_generation = backlog.covered_generation;
                self.backlogs.remove(stream);
                if let Some(generation) = covered_generation {
                    covered_streams.push(self.mark_covered(StreamId { generation, ..*stream }));
                }
            }
        }
        self.fill_window(now);
        covered_streams
    }

    /// Marks the backlogs of `stream` and its lower generations as covered, and returns the last stream whose
    /// runs may be removed. The generations after one with a backlog stay, because the entry that records
    /// a refusal must not leave the log before the refused commits.
    pub fn mark_covered(&mut self, stream: StreamId) -> StreamId {
        let mut removable_stream = stream;
        for (other, backlog) in &mut self.backlogs {
            if stream.get_generation_range().contains(other) {
                backlog.covered_generation =
                    backlog.covered_generation.max(Some(stream.generation));
                removable_stream = removable_stream.min(*other);
            }
        }
        removable_stream
    }

    pub fn has_backlog(&self, stream: StreamId) -> bool {
        self.backlogs.contains_key(&stream)
    }

    pub fn has_uncovered_backlog(&self) -> bool {
        self.backlogs.values().any(|backlog| backlog.covered_generation.is_none())
    }

    pub fn count_backlog_bytes(&self) -> usize {
        self.backlogs.values().map(|backlog| backlog.byte_count).sum()
    }
}

fn count_bytes<'a>(fragments: impl IntoIterator<Item = &'a PendingFragment>) -> usize {
    fragments.into_iter().map(|pending| pending.fragment.estimate_byte_count()).sum()
}
