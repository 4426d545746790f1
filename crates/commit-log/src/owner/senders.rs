//! Decides whether a commit is small, and goes into a segment, or is bulk data and goes into a pack.
//!
//! Segments are shared: all commits wait for them, and the owner keeps them in memory until a
//! checkpoint has copied them. A database that would take too much of either is sent through packs,
//! where it waits only for itself.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{LogConfig, format::StreamId};

/// The time constant of the average byte rate.
const RATE_WINDOW: Duration = Duration::from_millis(125);

/// One stream may have this fraction of what is still free of `max_tail_bytes`. While the tail fills,
/// the heaviest senders therefore leave it first.
const TAIL_SHARE_DIVISOR: u64 = 4;

struct SenderUsage {
    /// All appended bytes, each weighted by `exp(-age / RATE_WINDOW)` as of `update_time`.
    recent_bytes: f64,
    update_time: Instant,
    /// The bytes that went into segments since the trim with the number `trim_count`.
    tail_bytes: u64,
    trim_count: u64,
}

impl SenderUsage {
    fn advance_to(&mut self, now: Instant) {
        let age = now.saturating_duration_since(self.update_time);
        self.recent_bytes *= (-age.div_duration_f64(RATE_WINDOW)).exp();
        self.update_time = self.update_time.max(now);
    }
}

/// How full the path through segments is when a commit arrives.
#[derive(Clone, Copy)]
pub(super) struct SegmentLoad {
    /// The bytes of the commit's stream that are not durable.
    pub stream_backlog_bytes: usize,
    /// The bytes that are queued for segments or in segments that are not durable.
    pub segment_backlog_bytes: usize,
    pub tail_bytes: u64,
}

pub(super) struct SenderClassifier {
    config: LogConfig,
    senders: FxHashMap<StreamId, SenderUsage>,
    trim_count: u64,
    /// Idle streams are removed whenever the number of streams has doubled.
    retained_count: usize,
}

impl SenderClassifier {
    pub fn new(config: &LogConfig) -> Self {
        Self {
            config: config.clone(),
            senders: FxHashMap::default(),
            trim_count: 0,
            retained_count: 0,
        }
    }

    /// Records an entry of `byte_count` bytes, and returns whether it is bulk data.
    pub fn classify_entry(
        &mut self,
        stream: StreamId,
        byte_count: usize,
        load: SegmentLoad,
        now: Instant,
    ) -> bool {
        let config = &self.config;
        let idle_usage =
            SenderUsage { recent_bytes: 0.0, update_time: now, tail_bytes: 0, trim_count: 0 };
        let usage = self.senders.entry(stream).or_insert(idle_usage);
        usage.advance_to(now);
        if usage.trim_count != self.trim_count {
            (usage.tail_bytes, usage.trim_count) = (0, self.trim_count);
        }
        let bytes_per_s = usage.recent_bytes / RATE_WINDOW.as_secs_f64();
        let free_tail_bytes = config.max_tail_bytes.saturating_sub(load.tail_bytes);
        let is_bulk = byte_count > config.max_inline_commit_bytes
            || bytes_per_s > config.max_inline_bytes_per_s as f64
            || (load.segment_backlog_bytes > config.segment_policy.target_bytes
                && load.stream_backlog_bytes > config.max_inline_backlog_bytes)
            || usage.tail_bytes > free_tail_bytes / TAIL_SHARE_DIVISOR;
        // One large commit must not keep the small ones after it on the bulk path.
        let max_recent_bytes =
            2.0 * config.max_inline_bytes_per_s as f64 * RATE_WINDOW.as_secs_f64();
        usage.recent_bytes = max_recent_bytes.min(usage.recent_bytes + byte_count as f64);
        if !is_bulk {
            usage.tail_bytes += byte_count as u64;
        }
        is_bulk
    }

    pub fn record_trim(&mut self, now: Instant) {
        self.trim_count += 1;
        if self.senders.len() > 2 * self.retained_count {
            self.senders.retain(|_, usage| now - usage.update_time < RATE_WINDOW * 8);
            self.retained_count = self.senders.len();
        }
    }
}
