//! Group commit policy: decides which object each entry goes into, and when that object is written.
//!
//! An entry takes one of three paths to a segment:
//! - *inline*: it is queued for the next segment.
//! - *bulk*: it is written to a pack, and the stored pack is queued for the next segment.
//! - *follower*: it is inline, but waits until a pack with earlier entries of its stream is queued.
//!
//! Invariant: the fragments of one stream reach `segment_queue` in the order of their appends.
//! It holds because packs are queued in the order in which they were cut, each directly before
//! its followers, and because a fragment never passes a non-empty `bulk_queue`.
//!
//! The queues hold what callers have appended, so the callers' memory budget bounds them.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::{
    senders::{SegmentLoad, SenderClassifier},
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

/// For this long after an inline entry, packs start at a limited rate. A burst of them would occupy
/// the CPU and the store's queue for tens of milliseconds. See `journal/log-group-commit.md`.
const PACK_PACING_TIME: Duration = Duration::from_millis(100);
const PACED_BYTES_PER_S: f64 = 1e9;
/// Packs may be this far ahead of that rate, which allows for the resolution of timers.
const PACK_BURST_TIME: Duration = Duration::from_millis(2);

/// A fragment that is not durable yet.
pub(super) struct PendingFragment {
    pub stream: StreamId,
    pub fragment: Fragment,
    /// Present in the last fragment of an entry.
    pub completer: Option<TicketCompleter>,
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

/// Applies a [`BatchPolicy`] to one queue.
struct Pacer {
    policy: BatchPolicy,
    queued_bytes: usize,
    /// The size of each write in flight, oldest first.
    in_flight_bytes: VecDeque<usize>,
    is_suspended: bool,
    interval: Duration,
    interval_end: Instant,
    /// No write starts before this time.
    pause_end: Instant,
}

impl Pacer {
    fn new(policy: BatchPolicy) -> Self {
        Self {
            policy,
            queued_bytes: 0,
            in_flight_bytes: VecDeque::new(),
            is_suspended: false,
            interval: policy.min_interval,
            interval_end: Instant::now(),
            pause_end: Instant::now(),
        }
    }

    /// Returns when the next write is due, or `None` if that depends on an append or a completion.
    fn get_due_time(&self, now: Instant) -> Option<Instant> {
        let is_full = self.in_flight_bytes.len() >= self.policy.max_in_flight_count.max(1);
        if self.queued_bytes == 0 || is_full || self.is_suspended {
            return None;
        }
        let is_immediate =
            self.in_flight_bytes.is_empty() || self.queued_bytes >= self.policy.target_bytes;
        Some(self.pause_end.max(if is_immediate { now } else { self.interval_end }))
    }

    fn is_due(&self, now: Instant) -> bool {
        self.get_due_time(now).is_some_and(|due_time| due_time <= now)
    }

    /// Returns whether the writer must be woken, either to write or to set its timer. Under load,
    /// appends thus end an interval more precisely than a timer with 1 ms resolution can.
    fn record_append(&mut self, byte_count: usize, now: Instant) -> bool {
        self.queued_bytes += byte_count;
        self.queued_bytes == byte_count || self.is_due(now)
    }

    /// If a write is due, calls `pop` until the queue is empty or the batch is full.
    fn cut_batch<T>(
        &mut self,
        now: Instant,
        mut pop: impl FnMut() -> Option<(T, usize)>,
    ) -> Option<Vec<T>> {
        if !self.is_due(now) {
            return None;
        }
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < self.policy.target_bytes.max(1)
            && let Some((item, byte_count)) = pop()
        {
            batch.push(item);
            batch_bytes += byte_count;
        }
        self.queued_bytes -= batch_bytes;
        self.in_flight_bytes.push_back(batch_bytes);
        self.interval_end = now + self.interval;
        Some(batch)
    }
}

/// Exists while a stream has fragments that are not durable.
#[derive(Default)]
struct StreamBacklog {
    byte_count: usize,
    bulk_queue: VecDeque<PendingFragment>,
    /// The index, among all packs ever cut, of the last one with a fragment of this stream.
    last_pack_index: Option<u64>,
    /// `Coverage::All` arrived, and must be applied again once the backlog is durable.
    is_covered: bool,
}

pub(super) struct Batcher {
    config: LogConfig,
    senders: SenderClassifier,
    tail_bytes: u64,
    backlogs: FxHashMap<StreamId, StreamBacklog>,
    segment_pacer: Pacer,
    segment_queue: VecDeque<SegmentItem>,
    bulk_pacer: Pacer,
    /// The streams with a non-empty `bulk_queue`, in round-robin order.
    bulk_streams: VecDeque<StreamId>,
    /// The followers of each pack in flight, oldest pack first.
    followers: VecDeque<Vec<PendingFragment>>,
    stored_pack_count: u64,
    /// Until when packs are paced.
    pacing_end: Instant,
    /// When the packs so far would have been sent at the paced rate.
    paced_time: Instant,
}

impl Batcher {
    pub fn new(config: &LogConfig) -> Self {
        Self {
            config: config.clone(),
            senders: SenderClassifier::new(config),
            tail_bytes: 0,
            backlogs: FxHashMap::default(),
            segment_pacer: Pacer::new(config.segment_policy),
            segment_queue: VecDeque::new(),
            bulk_pacer: Pacer::new(config.bulk_policy),
            bulk_streams: VecDeque::new(),
            followers: VecDeque::new(),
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
        let (fragment_count, byte_count) = split_payload(payload)
            .fold((0, 0), |(count, bytes), next| (count + 1, bytes + next.estimate_byte_count()));
        let mut completer = Some(completer);
        let fragments = split_payload(payload).enumerate().map(|(index, fragment)| {
            let completer = completer.take_if(|_| index + 1 == fragment_count);
            PendingFragment { stream, fragment, completer }
        });

        let backlog = self.backlogs.entry(stream).or_default();
        let Pacer { queued_bytes, in_flight_bytes, .. } = &self.segment_pacer;
        let load = SegmentLoad {
            stream_backlog_bytes: backlog.byte_count,
            segment_backlog_bytes: queued_bytes + in_flight_bytes.iter().sum::<usize>(),
            tail_bytes: self.tail_bytes,
        };
        let is_bulk = self.senders.classify_entry(stream, byte_count, load, now)
            || !backlog.bulk_queue.is_empty();
        backlog.byte_count += byte_count;
        if is_bulk {
            if backlog.bulk_queue.is_empty() {
                self.bulk_streams.push_back(stream);
            }
            backlog.bulk_queue.extend(fragments);
            return self.bulk_pacer.record_append(byte_count, now);
        }
        match backlog.last_pack_index.and_then(|index| index.checked_sub(self.stored_pack_count)) {
            Some(in_flight_index) => {
                self.followers[in_flight_index as usize].extend(fragments);
                false
            }
            None => {
                self.pacing_end = now + PACK_PACING_TIME;
                self.segment_queue.extend(fragments.map(SegmentItem::Inline));
                self.segment_pacer.record_append(byte_count, now)
            }
        }
    }

    /// Returns the earliest time at which a segment or a pack is due.
    pub fn get_due_time(&self, now: Instant) -> Option<Instant> {
        [&self.segment_pacer, &self.bulk_pacer].iter().filter_map(|p| p.get_due_time(now)).min()
    }

    /// Selects the segment policy. `store_queueing_delay` is `None` while segments go only to log
    /// servers.
    ///
    /// Segments become fewer and larger while the store queues requests. At a fixed rate the queue
    /// would grow to the limit on writes in flight. See `journal/log-group-commit.md`.
    pub fn adapt_segment_policy(
        &mut self,
        store_queueing_delay: Option<Duration>,
        tail_bytes: u64,
    ) {
        let pacer = &mut self.segment_pacer;
        pacer.policy = match store_queueing_delay {
            Some(_) => self.config.segment_policy,
            None => self.config.replicated_segment_policy,
        };
        let min_interval = pacer.policy.min_interval;
        pacer.interval = (store_queueing_delay.unwrap_or_default() / 2)
            .clamp(min_interval, min_interval * MAX_INTERVAL_FACTOR);
        pacer.is_suspended = tail_bytes >= self.config.max_tail_bytes;
        self.tail_bytes = tail_bytes;
    }

    /// On a slow store, fewer and larger packs save requests and add little to a commit's latency:
    /// their interval grows to a quarter of `median_latency`.
    pub fn adapt_bulk_policy(&mut self, median_latency: Duration) {
        let BatchPolicy { min_interval, target_bytes, .. } = self.config.bulk_policy;
        if !min_interval.is_zero() {
            let factor =
                (median_latency / 4).div_duration_f64(min_interval).clamp(1.0, MAX_PACK_FACTOR);
            self.bulk_pacer.interval = min_interval.mul_f64(factor);
            self.bulk_pacer.policy.target_bytes = (target_bytes as f64 * factor) as usize;
        }
    }

    pub fn get_tail_bytes(&self) -> u64 {
        self.tail_bytes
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
        let pack_index = self.stored_pack_count + self.followers.len() as u64;
        let fragments = self.bulk_pacer.cut_batch(now, || {
            let stream = self.bulk_streams.pop_front()?;
            let backlog = self.backlogs.get_mut(&stream).expect("a queued stream has a backlog");
            let pending = backlog.bulk_queue.pop_front().expect("a listed queue is not empty");
            backlog.last_pack_index = Some(pack_index);
            if !backlog.bulk_queue.is_empty() {
                self.bulk_streams.push_back(stream);
            }
            let byte_count = pending.fragment.estimate_byte_count();
            Some((pending, byte_count))
        })?;
        if now < self.pacing_end {
            let byte_count: usize =
                fragments.iter().map(|pending| pending.fragment.estimate_byte_count()).sum();
            self.paced_time = self.paced_time.max(now)
                + Duration::from_secs_f64(byte_count as f64 / PACED_BYTES_PER_S);
            self.bulk_pacer.pause_end = self.paced_time - PACK_BURST_TIME;
        }
        self.followers.push_back(Vec::new());
        Some(fragments)
    }

    /// Queues the oldest pack in flight, which has been stored, for the next segment.
    pub fn complete_pack(&mut self, pack: StoredPack) {
        self.bulk_pacer.in_flight_bytes.pop_front();
        self.stored_pack_count += 1;
        let followers = self.followers.pop_front().expect("a pack is in flight");
        let followers = followers.into_iter().map(SegmentItem::Inline);
        for item in std::iter::once(SegmentItem::Pack(pack)).chain(followers) {
            self.segment_pacer.queued_bytes += item.estimate_byte_count();
            self.segment_queue.push_back(item);
        }
    }

    /// Records that a segment with `fragments` is durable. Returns the streams that were marked by
    /// [`Self::mark_covered`] and now have no backlog.
    pub fn complete_segment(&mut self, fragments: &[PendingFragment]) -> Vec<StreamId> {
        self.segment_pacer.in_flight_bytes.pop_front();
        let mut covered_streams = Vec::new();
        for PendingFragment { stream, fragment, .. } in fragments {
            let backlog = self.backlogs.get_mut(stream).expect("a pending stream has a backlog");
            backlog.byte_count -= fragment.estimate_byte_count();
            if backlog.byte_count == 0 {
                covered_streams.extend(backlog.is_covered.then_some(*stream));
                self.backlogs.remove(stream);
            }
        }
        covered_streams
    }

    /// Marks the backlogs of `stream` and its lower generations as covered.
    pub fn mark_covered(&mut self, stream: StreamId) {
        for (other, backlog) in &mut self.backlogs {
            backlog.is_covered |= stream.get_generation_range().contains(other);
        }
    }

    pub fn has_backlog(&self, stream: StreamId) -> bool {
        self.backlogs.contains_key(&stream)
    }

    pub fn has_uncovered_backlog(&self) -> bool {
        self.backlogs.values().any(|backlog| !backlog.is_covered)
    }

    pub fn count_backlog_bytes(&self) -> usize {
        self.backlogs.values().map(|backlog| backlog.byte_count).sum()
    }
}
