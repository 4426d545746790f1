//! Chooses the path of each entry from the behavior of its sender.
//!
//! Segments are shared: all commits wait for them, and the owner keeps them in memory until a
//! checkpoint has copied them. Packs cost less, but wait for the store. A busy sender therefore gets a
//! share of the log servers if it waits for its commits, and packs if it does not. The protocol has no
//! such flag, so the number of commits in flight decides. See `journal/waiting-writers.md`.

use std::time::Duration;

use pagestore_log_protocol::estimate_journal_bytes;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::replication::BYTES_PER_SEGMENT;
use crate::{LogConfig, format::StreamId, run_table::MAX_INDEX_BYTES_PER_RUN};

/// The time constant of the average byte rate.
const RATE_WINDOW: Duration = Duration::from_millis(125);

/// One stream may have this fraction of what is still free for the tail. While the tail fills, the
/// heaviest senders therefore leave it first.
const TAIL_SHARE_DIVISOR: u64 = 4;

/// How long a sender that has waited for a pack may have any number of commits in flight on the log
/// servers. The period grows by `EXEMPTION_GROWTH_FACTOR` each time that it waits again.
const MIN_EXEMPTION_PERIOD: Duration = Duration::from_secs(1);
const MAX_EXEMPTION_PERIOD: Duration = Duration::from_secs(64);
const EXEMPTION_GROWTH_FACTOR: u32 = 4;

/// A sender with this many commits and bytes in flight has no exemption. It pauses because its window is
/// full, and only packs have the bandwidth to drain its backlog. See `journal/backlog-after-a-failover.md`.
const MIN_DEEP_PIPELINE_COMMIT_COUNT: usize = 256;
const MIN_DEEP_PIPELINE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EntryClass {
    /// Goes into the next segment.
    Small,
    /// Goes into segments a few fragments at a time, so that small entries overtake it.
    Large,
    /// Goes into packs.
    Bulk,
}

/// Space for the tail. A tiny commit takes far more of both than its size.
#[derive(Clone, Copy, Default)]
pub(super) struct TailSpace {
    pub memory_bytes: u64,
    pub journal_bytes: u64,
}

struct SenderUsage {
    /// All appended bytes, each weighted by `exp(-age / RATE_WINDOW)` as of `append_time`.
    recent_bytes: f64,
    append_time: Instant,
    /// The bytes that went into segments since the trim with the number `trim_count`.
    tail_bytes: u64,
    /// What those segments occupy for this sender beyond `tail_bytes`.
    overhead: TailSpace,
    trim_count: u64,
    /// The number of the last segment with a run of this sender.
    segment_number: u64,
    /// The last entry was bulk data only because of the number of commits in flight.
    is_pipelined: bool,
    exemption_end: Instant,
    next_exemption_period: Duration,
}

impl SenderUsage {
    fn new(now: Instant) -> Self {
        Self {
            recent_bytes: 0.0,
            append_time: now,
            tail_bytes: 0,
            overhead: TailSpace::default(),
            trim_count: 0,
            segment_number: 0,
            is_pipelined: false,
            exemption_end: now,
            next_exemption_period: MIN_EXEMPTION_PERIOD,
        }
    }

    /// With their index, its entries may take as much memory as is still free.
    fn exceeds_share(&self, free: TailSpace) -> bool {
        self.tail_bytes > free.memory_bytes / TAIL_SHARE_DIVISOR
            || self.tail_bytes + self.overhead.memory_bytes > free.memory_bytes
            || self.tail_bytes + self.overhead.journal_bytes
                > free.journal_bytes / TAIL_SHARE_DIVISOR
    }

    /// Returns whether the rate before this append exceeds `max_bytes_per_s`.
    fn record_append(&mut self, byte_count: usize, max_bytes_per_s: u64, now: Instant) -> bool {
        let age = now.saturating_duration_since(self.append_time);
        let recent_bytes = self.recent_bytes * (-age.div_duration_f64(RATE_WINDOW)).exp();
        let max_bytes = max_bytes_per_s as f64 * RATE_WINDOW.as_secs_f64();
        // One large commit must not make its sender count as busy for long.
        self.recent_bytes = (2.0 * max_bytes).min(recent_bytes + byte_count as f64);
        self.append_time = self.append_time.max(now);
        recent_bytes > max_bytes
    }
}

/// An entry, and how full the path through segments is when it arrives.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub byte_count: usize,
    /// The part of `byte_count` that the sender knows as the size of its commit.
    pub record_bytes: usize,
    pub max_fragment_bytes: usize,
    /// The earlier entries of the stream that are not durable, and their bytes.
    pub stream_backlog_count: usize,
    pub stream_backlog_bytes: usize,
    /// The bytes that are queued for segments or in segments that are not durable.
    pub segment_backlog_bytes: usize,
}

/// What the classes depend on besides the senders.
#[derive(Clone, Copy, Default)]
pub(super) struct DestinationStatus {
    /// `None` while segments go only to log servers.
    pub store_queueing_delay: Option<Duration>,
    /// What the rate limit of a throttling store takes for the waiting segments and the next one.
    pub segment_write_time: Duration,
    pub is_store_failing: bool,
    pub tail_bytes: u64,
    /// What the tail can grow by.
    pub free_space: TailSpace,
}

impl DestinationStatus {
    pub fn is_replicated(&self) -> bool {
        self.store_queueing_delay.is_none()
    }
}

pub(super) struct SenderClassifier {
    config: LogConfig,
    senders: FxHashMap<StreamId, SenderUsage>,
    trim_count: u64,
    segment_count: u64,
    /// Idle streams are removed whenever the number of streams has doubled.
    retained_count: usize,
}

impl SenderClassifier {
    pub fn new(config: &LogConfig) -> Self {
        Self {
            config: config.clone(),
            senders: FxHashMap::default(),
            trim_count: 0,
            segment_count: 0,
            retained_count: 0,
        }
    }

    /// Records an entry, and returns its class.
    pub fn classify_entry(
        &mut self,
        stream: StreamId,
        arrival: Arrival,
        destination: &DestinationStatus,
        now: Instant,
    ) -> EntryClass {
        let (config, byte_count) = (&self.config, arrival.byte_count);
        let usage = self.senders.entry(stream).or_insert_with(|| SenderUsage::new(now));
        if usage.trim_count != self.trim_count {
            (usage.tail_bytes, usage.overhead) = (0, TailSpace::default());
            usage.trim_count = self.trim_count;
        }
        let is_busy = usage.record_append(byte_count, config.max_inline_bytes_per_s, now)
            || (arrival.segment_backlog_bytes > config.segment_policy.target_bytes
                && arrival.stream_backlog_bytes > config.max_inline_backlog_bytes);
        let has_deep_pipeline = arrival.stream_backlog_count >= MIN_DEEP_PIPELINE_COMMIT_COUNT
            && arrival.stream_backlog_bytes >= MIN_DEEP_PIPELINE_BYTES
            && !destination.is_store_failing;
        if has_deep_pipeline {
            (usage.exemption_end, usage.next_exemption_period) = (now, MIN_EXEMPTION_PERIOD);
        }
        let is_over_limit = has_deep_pipeline
            || usage.exceeds_share(destination.free_space)
            || match destination.is_replicated() {
                true => {
                    arrival.max_fragment_bytes > config.max_inline_commit_bytes
                        || arrival.stream_backlog_bytes + arrival.record_bytes
                            > config.max_awaited_bytes
                }
                false => is_busy || byte_count > config.max_inline_commit_bytes,
            };
        usage.is_pipelined = !is_over_limit
            && is_busy
            && arrival.stream_backlog_count >= config.max_awaited_commit_count
            && now >= usage.exemption_end
            && !destination.is_store_failing;
        if is_over_limit || usage.is_pipelined {
            return EntryClass::Bulk;
        }
        usage.tail_bytes += byte_count as u64;
        match destination.is_replicated() && (is_busy || byte_count > config.large_fragment_bytes) {
            true => EntryClass::Large,
            false => EntryClass::Small,
        }
    }

    /// Divides what a segment of `byte_count` bytes occupies beyond its fragments among their `streams`.
    pub fn record_segment(
        &mut self,
        streams: impl ExactSizeIterator<Item = StreamId>,
        byte_count: usize,
    ) {
        self.segment_count += 1;
        let fragment_count = streams.len();
        let padding_bytes = estimate_journal_bytes(byte_count) - byte_count;
        for stream in streams {
            let Some(usage) = self.senders.get_mut(&stream) else { continue };
            usage.overhead.journal_bytes += (padding_bytes / fragment_count) as u64;
            usage.overhead.memory_bytes += (BYTES_PER_SEGMENT / fragment_count) as u64;
            if std::mem::replace(&mut usage.segment_number, self.segment_count) < self.segment_count
            {
                usage.overhead.memory_bytes += MAX_INDEX_BYTES_PER_RUN as u64;
            }
        }
    }

    /// Records that a pack with fragments of `stream` has taken `latency`. A sender that has appended
    /// nothing in the second half of that time is waiting, however many commits it has in flight.
    pub fn record_stored_pack(&mut self, stream: StreamId, latency: Duration, now: Instant) {
        let Some(usage) = self.senders.get_mut(&stream).filter(|usage| usage.is_pipelined) else {
            return;
        };
        if now.saturating_duration_since(usage.append_time) < latency / 2 {
            usage.next_exemption_period = MIN_EXEMPTION_PERIOD;
            return;
        }
        usage.is_pipelined = false;
        usage.exemption_end = now + usage.next_exemption_period;
        usage.next_exemption_period =
            MAX_EXEMPTION_PERIOD.min(usage.next_exemption_period * EXEMPTION_GROWTH_FACTOR);
    }

    pub fn record_trim(&mut self, now: Instant) {
        self.trim_count += 1;
        if self.senders.len() > 2 * self.retained_count {
            self.senders.retain(|_, usage| now - usage.append_time < RATE_WINDOW * 8);
            self.retained_count = self.senders.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::{DatabaseId, Generation};

    use super::*;

    /// Returns the class of a busy sender's next commit, after it has paused for the upload of a pack.
    fn classify_after_pause(commit_count: usize, is_store_failing: bool) -> EntryClass {
        let mut classifier = SenderClassifier::new(&LogConfig::default());
        let stream = StreamId { database_id: DatabaseId(1), generation: Generation::ZERO };
        let free_space = TailSpace { memory_bytes: 1 << 30, journal_bytes: 1 << 30 };
        let destination = DestinationStatus { free_space, is_store_failing, ..Default::default() };
        let create_arrival = |stream_backlog_count| Arrival {
            byte_count: 8192,
            record_bytes: 8192,
            max_fragment_bytes: 8192,
            stream_backlog_count,
            stream_backlog_bytes: stream_backlog_count * 8192,
            segment_backlog_bytes: 0,
        };
        let (start_time, latency) = (Instant::now(), Duration::from_millis(20));
        for index in 0..commit_count {
            classifier.classify_entry(stream, create_arrival(index), &destination, start_time);
        }
        let end_time = start_time + latency;
        classifier.record_stored_pack(stream, latency, end_time);
        classifier.classify_entry(stream, create_arrival(127), &destination, end_time)
    }

    #[test]
    fn a_sender_with_a_full_window_keeps_using_packs() {
        assert_eq!(classify_after_pause(128, false), EntryClass::Large);
        assert_eq!(classify_after_pause(512, false), EntryClass::Bulk);
        assert_eq!(classify_after_pause(512, true), EntryClass::Large);
    }
}
