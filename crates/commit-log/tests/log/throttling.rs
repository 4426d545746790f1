//! A log on a store that throttles its writes.

use std::time::Duration;

use pagestore_bucket::{MemoryCapacity, MemoryFaults, RequestKind};
use pagestore_commit_log::LogConfig;
use pagestore_types::DatabaseId;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

/// Commits every 2 ms for `duration_s`, and returns the sorted latencies.
async fn measure_commits(fixture: &Fixture, first_lsn: u64, duration_s: u64) -> Vec<Duration> {
    let mut commits = Vec::new();
    for lsn in first_lsn..first_lsn + duration_s * 500 {
        let (ticket, start_time) =
            (fixture.append(DatabaseId(1), create_small_commit(lsn)), Instant::now());
        commits
            .push(tokio::spawn(async move { ticket.await.map(|_| start_time.elapsed()).unwrap() }));
        sleep(Duration::from_millis(2)).await;
    }
    let mut latencies = futures::future::try_join_all(commits).await.unwrap();
    latencies.sort();
    latencies
}

#[tokio::test(start_paused = true)]
async fn log_groups_commits_to_the_rate_of_the_store_and_its_trim_keeps_up() {
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let fixture = Fixture::with_config(LogConfig::default(), seed).await;
        let latency = Duration::from_millis(random.random_range(5..30));
        fixture.store.set_faults(MemoryFaults::with_latency(latency));
        // Without a limit, the log makes about 700 PUTs and as many deletions a second.
        let capacity = MemoryCapacity {
            requests_per_s: random.random_range(100.0..500.0),
            key_prefix: "logs/",
            kinds: &[RequestKind::Put, RequestKind::Delete][..1 + seed as usize % 2],
            burst_time: Some(Duration::from_millis(random.random_range(100..1000))),
        };
        fixture.store.set_capacity(Some(capacity.clone()));
        measure_commits(&fixture, 1, 15).await;
        fixture.store.take_throttled_request_count();
        let latencies = measure_commits(&fixture, 10_000, 30).await;
        let refusals_per_s = fixture.store.take_throttled_request_count() as f64 / 30.0;
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        let object_count = fixture.list_keys("").len();
        let context = format!(
            "{capacity:?}, latency {latency:?}: p50 {p50:?}, p99 {p99:?}, {refusals_per_s} refusals/s, \
             {object_count} objects"
        );
        assert!(
            p50 <= latency + Duration::from_millis(80) && p99 <= Duration::from_millis(500),
            "{context}"
        );
        assert!(refusals_per_s <= capacity.requests_per_s / 20.0, "{context}");
        assert!(object_count as f64 <= 10.0 * capacity.requests_per_s, "{context}");
    }
}
