//! Measures how long requests to the commit log's storage have been pending without a success.

use std::time::Duration;

use pagestore_commit_log::LogStatistics;
use tokio::time::Instant;

/// No small commit waits for a checkpoint, whose objects are large. Its writes count as stalled only
/// after this time.
const WRITE_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// The values that a heartbeat reports about the commit log.
#[derive(Debug, PartialEq)]
pub(super) struct LogHealth {
    pub stall: Duration,
    pub write_age: Duration,
}

pub(super) struct LogProgress {
    /// Segments and bulk packs. The segments may be on log servers.
    batch_count: u64,
    stored_object_count: u64,
    write_stall_start: Option<Instant>,
    last_write_time: Instant,
    /// When a probe last wrote to every store. `None` if there is only one.
    pub all_stores_write_time: Option<Instant>,
    /// Since when that probe has failed. It counts only while a store reports a full disk.
    pub all_stores_stall_start: Option<Instant>,
    backlog_stall_start: Option<Instant>,
    pub probe_stall_start: Option<Instant>,
    pub read_stall_start: Option<Instant>,
}

impl LogProgress {
    pub fn new(has_several_stores: bool) -> Self {
        Self {
            batch_count: 0,
            stored_object_count: 0,
            write_stall_start: None,
            last_write_time: Instant::now(),
            all_stores_write_time: has_several_stores.then(Instant::now),
            all_stores_stall_start: None,
            backlog_stall_start: None,
            probe_stall_start: None,
            read_stall_start: None,
        }
    }

    /// A full store refuses the same writes from every server, although small probes may succeed.
    pub fn restart_stalls(&mut self) {
        (self.backlog_stall_start, self.write_stall_start) = (None, None);
        self.read_stall_start = self.read_stall_start.map(|_| Instant::now());
    }

    pub fn record_write(&mut self) {
        self.last_write_time = Instant::now();
        (self.probe_stall_start, self.read_stall_start) = (None, None);
    }

    pub fn measure_health(&mut self, statistics: LogStatistics) -> LogHealth {
        let batch_count = statistics.segment_count + statistics.bulk_pack_count;
        if std::mem::replace(&mut self.batch_count, batch_count) != batch_count {
            self.backlog_stall_start = None;
        }
        if self.stored_object_count != statistics.stored_object_count {
            (self.stored_object_count, self.write_stall_start) =
                (statistics.stored_object_count, None);
            self.record_write();
        }
        self.write_stall_start = (statistics.pending_write_count > 0)
            .then(|| self.write_stall_start.unwrap_or(Instant::now() + WRITE_GRACE_PERIOD));
        self.backlog_stall_start = (statistics.backlog_bytes > 0)
            .then(|| self.backlog_stall_start.unwrap_or_else(Instant::now));
        let start_times = [
            self.backlog_stall_start,
            self.write_stall_start,
            self.probe_stall_start,
            self.all_stores_stall_start,
            self.read_stall_start,
        ];
        let stall = start_times.into_iter().flatten().map(|time| time.elapsed()).max();
        let write_time =
            self.last_write_time.min(self.all_stores_write_time.unwrap_or(self.last_write_time));
        LogHealth { stall: stall.unwrap_or_default(), write_age: write_time.elapsed() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stall_counts_from_the_last_refusal_of_a_full_store() {
        let mut progress = LogProgress::new(false);
        let statistics =
            LogStatistics { backlog_bytes: 9, pending_write_count: 1, ..Default::default() };
        progress.measure_health(statistics);
        tokio::time::advance(Duration::from_secs(60)).await;
        progress.restart_stalls();
        assert_eq!(progress.measure_health(statistics).stall, Duration::ZERO);
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(progress.measure_health(statistics).stall, Duration::from_secs(2));
    }

    #[tokio::test(start_paused = true)]
    async fn stall_lasts_while_a_backlog_makes_no_progress() {
        let mut progress = LogProgress::new(false);
        let mut stall_seconds = Vec::new();
        for (backlog_bytes, segment_count) in [(0, 0), (9, 0), (9, 0), (9, 0), (9, 1), (0, 1)] {
            let statistics = LogStatistics { backlog_bytes, segment_count, ..Default::default() };
            stall_seconds.push(progress.measure_health(statistics).stall.as_secs());
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(stall_seconds, [0, 0, 1, 2, 0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn replicated_segments_do_not_hide_a_stall_of_the_store() {
        let mut progress = LogProgress::new(false);
        let mut statistics = LogStatistics { pending_write_count: 1, ..Default::default() };
        progress.measure_health(statistics);
        tokio::time::advance(WRITE_GRACE_PERIOD + Duration::from_secs(2)).await;
        statistics.segment_count += 1;
        assert_eq!(progress.measure_health(statistics).stall, Duration::from_secs(2));
        statistics.stored_object_count += 1;
        assert_eq!(progress.measure_health(statistics).stall, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_successful_probe_does_not_end_the_stall_of_a_backlog() {
        let mut progress = LogProgress::new(false);
        let statistics = LogStatistics { backlog_bytes: 9, ..Default::default() };
        progress.measure_health(statistics);
        tokio::time::advance(Duration::from_secs(1)).await;
        progress.record_write();
        let expected = LogHealth { stall: Duration::from_secs(1), write_age: Duration::ZERO };
        assert_eq!(progress.measure_health(statistics), expected);
    }
}
