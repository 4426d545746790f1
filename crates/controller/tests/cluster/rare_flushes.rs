//! Databases with one small commit a minute stay unflushed for up to an hour, on log servers.
//!
//! `PAGESTORE_DATABASE_COUNT` sets their number. The tests print their measurements.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_bucket::{MemoryFaults, RequestKind};
use pagestore_log_server::LogServer;
use pagestore_server::ServerSettings;
use pagestore_types::Lsn;
use tokio::time::{Instant, interval, sleep};

use crate::harness::*;

const MINUTE: Duration = Duration::from_secs(60);
/// The longest time for which every small layer stays unflushed.
const UNFLUSHED_MINUTE_COUNT: u32 = 26;

struct Fixture {
    cluster: Cluster,
    counters: Vec<Counter>,
    _log_servers: Vec<LogServer>,
}

impl Fixture {
    /// The first server has all databases. Without `defers_flushes`, no server defers a flush.
    async fn start(server_count: usize, defers_flushes: bool) -> Self {
        let database_count =
            std::env::var("PAGESTORE_DATABASE_COUNT").map_or(50, |count| count.parse().unwrap());
        let mut cluster = Cluster::start(0).await;
        let mut log_servers = Vec::new();
        for host in ["log-server-0", "log-server-1", "log-server-2"] {
            log_servers.push(cluster.start_log_server(host, Arc::default()).await);
        }
        for index in 0..server_count {
            cluster.start_server_with(index, |options| {
                options.settings = ServerSettings {
                    controller_addresses: options.settings.controller_addresses.clone(),
                    ..ServerSettings::new(get_server_id(index), 8 << 30, 8 << 30)
                };
                if !defers_flushes {
                    options.settings.storage.max_small_layer_age = Duration::ZERO;
                }
            });
        }
        sleep(Duration::from_secs(10)).await;
        let counters = cluster.create_counters(database_count, 0).await;
        let latency = Duration::from_millis(20)..=Duration::from_millis(60);
        cluster.store.set_faults(MemoryFaults { latency, ..MemoryFaults::default() });
        Self { cluster, counters, _log_servers: log_servers }
    }

    /// Returns the number of the first server's PUTs, by the last part of their key.
    async fn commit_for_minutes(&mut self, minute_count: u32) -> BTreeMap<String, u32> {
        let mut ticks = interval(MINUTE / self.counters.len() as u32);
        let (text, mut put_counts) = ("x".repeat(300), BTreeMap::new());
        let store_client = self.cluster.get_store_client(0);
        self.cluster.store.take_requests();
        for _ in 0..minute_count {
            for counter in &mut self.counters {
                ticks.tick().await;
                counter.increment_and_write(&text).await.unwrap();
            }
            for request in self.cluster.store.take_requests() {
                if request.kind == RequestKind::Put && request.client_name.contains(&*store_client)
                {
                    let suffix = request.key.rsplit(['.', '/']).next().unwrap();
                    *put_counts.entry(suffix.to_owned()).or_default() += 1;
                }
            }
        }
        put_counts
    }

    async fn count_unflushed_databases(&self) -> usize {
        let manifests = join_all(self.counters.iter().map(|it| self.cluster.get_manifest(it.id)));
        manifests.await.iter().filter(|manifest| manifest.flushed.lsn == Lsn::ZERO).count()
    }
}

#[tokio::test(start_paused = true)]
async fn the_puts_of_2000_databases_are_at_most_four_per_second() {
    let minute_count =
        std::env::var("PAGESTORE_MINUTE_COUNT").map_or(60, |count| count.parse().unwrap());
    let mut fixture = Fixture::start(1, true).await;
    fixture.commit_for_minutes(30).await;
    let put_counts = fixture.commit_for_minutes(minute_count).await;
    let compute_rate = |put_count: u32| f64::from(put_count) / f64::from(60 * minute_count);
    let mut scaled_rate = 0.0;
    for (suffix, &put_count) in &put_counts {
        println!("{suffix}: {:.3} PUT/s", compute_rate(put_count));
        scaled_rate += match ["checkpoint", "header", "pack"].contains(&suffix.as_str()) {
            true => compute_rate(put_count),
            false => compute_rate(put_count) * 2000.0 / fixture.counters.len() as f64,
        };
    }
    assert!(scaled_rate <= 4.0, "{scaled_rate} PUT/s: {put_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn deferred_flushes_lengthen_a_failover_by_under_250_ms() {
    let mut pauses = Vec::new();
    for defers_flushes in [false, true] {
        let mut fixture = Fixture::start(2, defers_flushes).await;
        fixture.commit_for_minutes(if defers_flushes { UNFLUSHED_MINUTE_COUNT } else { 3 }).await;
        let expected_count = if defers_flushes { fixture.counters.len() } else { 0 };
        assert_eq!(fixture.count_unflushed_databases().await, expected_count);
        fixture.cluster.kill_server(0).await;
        let start_time = Instant::now();
        verify_all(&mut fixture.counters).await;
        pauses.push(start_time.elapsed());
        // The survivor defers no inherited commit, so the sealed log is trimmed as soon as before.
        sleep(Duration::from_secs(20)).await;
        assert_eq!(fixture.count_unflushed_databases().await, 0);
    }
    println!("the pauses without and with deferred flushes are {pauses:?}");
    assert!(pauses[1] < pauses[0] + Duration::from_millis(250), "{pauses:?}");
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_flushes_every_deferred_layer_within_30_s() {
    let mut fixture = Fixture::start(1, true).await;
    fixture.commit_for_minutes(UNFLUSHED_MINUTE_COUNT).await;
    assert_eq!(fixture.count_unflushed_databases().await, fixture.counters.len());
    let start_time = Instant::now();
    fixture.cluster.terminate_server(0).await;
    println!("the shutdown took {:?}", start_time.elapsed());
    assert!(start_time.elapsed() < Duration::from_secs(30));
    assert_eq!(fixture.count_unflushed_databases().await, 0);
    fixture.cluster.start_server(0);
    verify_all(&mut fixture.counters).await;
}

#[tokio::test(start_paused = true)]
async fn commits_continue_in_an_outage_and_return_its_memory_within_two_minutes() {
    let mut fixture = Fixture::start(1, true).await;
    fixture.commit_for_minutes(5).await;
    fixture.cluster.store.set_outage(true);
    fixture.commit_for_minutes(10).await;
    fixture.cluster.store.set_outage(false);
    sleep(2 * MINUTE).await;
    for counter in &fixture.counters {
        assert_eq!(fixture.cluster.get_manifest(counter.id).await.flushed.lsn, Lsn(16));
    }
    verify_all(&mut fixture.counters).await;
}
