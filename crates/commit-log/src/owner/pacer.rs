//! Applies a [`BatchPolicy`] to one queue.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::BatchPolicy;

pub(super) struct Pacer {
    pub policy: BatchPolicy,
    pub queued_bytes: usize,
    /// The size and start time of each write in flight, oldest first.
    writes: VecDeque<(usize, Instant)>,
    in_flight_bytes: usize,
    pub is_suspended: bool,
    pub interval: Duration,
    interval_end: Instant,
    /// No write starts before this time.
    pub pause_end: Instant,
}

impl Pacer {
    pub fn new(policy: BatchPolicy) -> Self {
        Self {
            policy,
            queued_bytes: 0,
            writes: VecDeque::new(),
            in_flight_bytes: 0,
            is_suspended: false,
            interval: policy.min_interval,
            interval_end: Instant::now(),
            pause_end: Instant::now(),
        }
    }

    /// Returns when the next write is due, or `None` if that depends on an append or a completion.
    pub fn get_due_time(&self, now: Instant) -> Option<Instant> {
        let is_full = self.writes.len() >= self.policy.max_in_flight_count.max(1);
        if self.queued_bytes == 0 || is_full || self.is_suspended {
            return None;
        }
        let is_immediate = self.writes.is_empty() || self.queued_bytes >= self.policy.target_bytes;
        Some(self.pause_end.max(if is_immediate { now } else { self.interval_end }))
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.get_due_time(now).is_some_and(|due_time| due_time <= now)
    }

    /// Returns whether the writer must be woken, either to write or to set its timer. Under load,
    /// appends thus end an interval more precisely than a timer with 1 ms resolution can.
    pub fn record_append(&mut self, byte_count: usize, now: Instant) -> bool {
        self.queued_bytes += byte_count;
        self.queued_bytes == byte_count || self.is_due(now)
    }

    /// If a write is due, calls `pop` until the queue is empty or the batch is full.
    pub fn cut_batch<T>(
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
        self.writes.push_back((batch_bytes, now));
        self.in_flight_bytes += batch_bytes;
        self.interval_end = now + self.interval;
        Some(batch)
    }

    /// Records the end of the oldest write, and returns its duration.
    pub fn complete_write(&mut self, now: Instant) -> Duration {
        let (byte_count, start_time) = self.writes.pop_front().expect("a write is in flight");
        self.in_flight_bytes -= byte_count;
        now.saturating_duration_since(start_time)
    }

    /// Returns the bytes that are queued or in flight.
    pub fn count_backlog_bytes(&self) -> usize {
        self.queued_bytes + self.in_flight_bytes
    }
}
