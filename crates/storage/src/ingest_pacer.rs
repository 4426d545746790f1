//! Slows the heaviest senders while their writes keep other databases' reads waiting for the disk.
//!
//! Each ingested byte is later flushed, copied locally and compacted, so admission is the one place
//! that lowers all of that without holding memory. The limit is the same for every database, and
//! thus binds only the heaviest. See `journal/disk-overload.md`.
//!
//! The disk is *congested* in an interval if most reads were slow, and those of many databases. One
//! database that saturates the disk with its own reads therefore slows no sender. It is *overloaded*
//! if many reads also waited in a backlog. Writes then fall to a minimum, so that the backlog drains.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::time::{Instant, sleep};

/// How often [`IngestPacer::adjust_limit`] must be called.
pub(crate) const PACING_INTERVAL: Duration = Duration::from_millis(100);
const SLOW_READ_TIME: Duration = Duration::from_micros(1500);
/// A read that takes this long has waited in the server's queue, not only in that of the disk.
const BACKLOG_READ_TIME: Duration = Duration::from_millis(10);
/// Fewer slow reads per interval affect too few requests to justify slowing a sender.
const MIN_SLOW_READ_COUNT: u32 = 500;
const MIN_DELAYED_DATABASE_COUNT: u32 = 32;
/// The limit per database, in bytes per second, at the first congestion and at the lowest.
const INITIAL_LIMIT: u64 = 48_000_000;
const MIN_LIMIT: u64 = 6_000_000;
/// A limit that has recovered to this is lifted.
const MAX_LIMIT: u64 = 1_000_000_000;
/// A sender may be this far ahead of the limit.
const BURST_TIME: Duration = Duration::from_millis(50);
/// The longest that one commit, however large, delays the next.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(1);
/// The longest that an overload delays a compaction, which also makes reads cheaper.
const MAX_COMPACTION_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct IngestPacer {
    /// Zero while there is none.
    limit_bytes_per_s: AtomicU64,
    is_overloaded: AtomicBool,
    interval_index: AtomicU32,
    read_count: AtomicU32,
    slow_read_count: AtomicU32,
    backlog_read_count: AtomicU32,
    delayed_database_count: AtomicU32,
}

/// The last interval in which one database had a slow read.
pub(crate) struct SlowReadMarker(AtomicU32);

impl Default for SlowReadMarker {
    fn default() -> Self {
        Self(AtomicU32::new(u32::MAX))
    }
}

/// The time until which one database has used up its limit.
#[derive(Default)]
pub(crate) struct SenderPace(Option<Instant>);

impl SenderPace {
    pub fn is_ahead(&self) -> bool {
        self.0.is_some_and(|end_time| end_time > Instant::now() + BURST_TIME)
    }
}

impl IngestPacer {
    /// Returns the limit per database in bytes per second, or zero.
    pub fn get_limit(&self) -> u64 {
        self.limit_bytes_per_s.load(Relaxed)
    }

    pub fn record_disk_read(&self, marker: &SlowReadMarker, duration: Duration) {
        self.read_count.fetch_add(1, Relaxed);
        if duration > SLOW_READ_TIME {
            self.slow_read_count.fetch_add(1, Relaxed);
            self.backlog_read_count.fetch_add((duration > BACKLOG_READ_TIME).into(), Relaxed);
            let interval_index = self.interval_index.load(Relaxed);
            if marker.0.swap(interval_index, Relaxed) != interval_index {
                self.delayed_database_count.fetch_add(1, Relaxed);
            }
        }
    }

    pub fn record_commit(&self, pace: &mut SenderPace, byte_count: u64) {
        let limit = self.get_limit();
        pace.0 = (limit > 0).then(|| {
            let delay = Duration::from_secs_f64(byte_count as f64 / limit as f64);
            pace.0.max(Some(Instant::now())).expect("one is set") + delay.min(MAX_COMMIT_DELAY)
        });
    }

    /// Delays a compaction while the disk is overloaded.
    pub async fn wait_for_disk_capacity(&self) {
        let deadline = Instant::now() + MAX_COMPACTION_DELAY;
        while self.is_overloaded.load(Relaxed) && Instant::now() < deadline {
            sleep(PACING_INTERVAL).await;
        }
    }

    /// Ends an interval. The limit falls quickly and recovers slowly, because the writes that it
    /// causes follow about a second later.
    pub fn adjust_limit(&self) {
        self.interval_index.fetch_add(1, Relaxed);
        let [read_count, slow_read_count, backlog_read_count, database_count] = [
            &self.read_count,
            &self.slow_read_count,
            &self.backlog_read_count,
            &self.delayed_database_count,
        ]
        .map(|count| count.swap(0, Relaxed));
        let is_congested = slow_read_count > (read_count / 2).max(MIN_SLOW_READ_COUNT)
            && database_count >= MIN_DELAYED_DATABASE_COUNT;
        let is_overloaded = is_congested && backlog_read_count > read_count / 4;
        self.is_overloaded.store(is_overloaded, Relaxed);
        let limit = match (self.get_limit(), is_congested) {
            _ if is_overloaded => MIN_LIMIT,
            (0, true) => INITIAL_LIMIT,
            (limit, true) => (limit.min(INITIAL_LIMIT) * 7 / 8).max(MIN_LIMIT),
            (limit, false) if limit < MAX_LIMIT => limit + limit / 24,
            (_, false) => 0,
        };
        self.limit_bytes_per_s.store(limit, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_interval(pacer: &IngestPacer, database_count: usize, fast_read_count: usize) {
        let markers: Vec<_> = (0..database_count).map(|_| SlowReadMarker::default()).collect();
        for marker in markers.iter().cycle().take(1000) {
            pacer.record_disk_read(marker, 2 * SLOW_READ_TIME);
        }
        for _ in 0..fast_read_count {
            pacer.record_disk_read(&SlowReadMarker::default(), SLOW_READ_TIME / 2);
        }
        pacer.adjust_limit();
    }

    #[test]
    fn only_slow_reads_of_many_databases_lower_the_limit_and_it_is_lifted_afterwards() {
        let pacer = IngestPacer::default();
        run_interval(&pacer, 3, 0);
        run_interval(&pacer, 100, 2000);
        assert_eq!(pacer.get_limit(), 0);
        (0..30).for_each(|_| run_interval(&pacer, 100, 50));
        assert_eq!(pacer.get_limit(), MIN_LIMIT);
        (0..150).for_each(|_| run_interval(&pacer, 0, 0));
        assert_eq!(pacer.get_limit(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_of_reads_sets_the_lowest_limit_and_delays_compactions_for_a_bounded_time() {
        let pacer = IngestPacer::default();
        let measure_delay = async || {
            let start_time = Instant::now();
            pacer.wait_for_disk_capacity().await;
            start_time.elapsed()
        };
        for _ in 0..400 {
            pacer.record_disk_read(&SlowReadMarker::default(), 2 * BACKLOG_READ_TIME);
        }
        run_interval(&pacer, 100, 0);
        assert_eq!((pacer.get_limit(), measure_delay().await), (MIN_LIMIT, MAX_COMPACTION_DELAY));
        run_interval(&pacer, 100, 0);
        assert_eq!(measure_delay().await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_above_the_limit_waits_and_one_below_it_does_not() {
        let (pacer, mut pace) = (IngestPacer::default(), SenderPace::default());
        pacer.record_commit(&mut pace, 1 << 30);
        assert!(!pace.is_ahead());
        run_interval(&pacer, 100, 0);
        pacer.record_commit(&mut pace, INITIAL_LIMIT / 25);
        assert!(!pace.is_ahead());
        pacer.record_commit(&mut pace, 1 << 30);
        assert!(pace.is_ahead());
        tokio::time::sleep(MAX_COMMIT_DELAY).await;
        assert!(!pace.is_ahead());
    }
}
