//! Databases with one small commit a minute, on log servers.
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

struct Fixture {
    cluster: Cluster,
    counters: Vec<Counter>,
    _log_servers: Vec<LogServer>,
}

impl Fixture {
    /// The first server has all databases.
    async fn start(server_count: usize) -> Self {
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

    async fn list_flushed_lsns(&self) -> Vec<Lsn> {
        let manifests = join_all(self.counters.iter().map(|it| self.cluster.get_manifest(it.id)));
        manifests.await.iter().map(|manifest| manifest.flushed.lsn).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_takes_at_most_three_puts_per_two_minutes() {
    const MINUTE_COUNT: u32 = 30;
    let mut fixture = Fixture::start(1).await;
    fixture.commit_for_minutes(10).await;
    let put_counts = fixture.commit_for_minutes(MINUTE_COUNT).await;
    let mut database_put_count = 0;
    for (suffix, &put_count) in &put_counts {
        println!("{suffix}: {:.3} PUT/s", f64::from(put_count) / f64::from(60 * MINUTE_COUNT));
        if !["checkpoint", "header", "pack"].contains(&suffix.as_str()) {
            database_put_count += put_count;
        }
    }
    let max_put_count = fixture.counters.len() as u32 * MINUTE_COUNT * 3 / 2;
    assert!(database_put_count <= max_put_count, "{put_counts:?}");
    let log_put_count = put_counts.values().sum::<u32>() - database_put_count;
    assert!(log_put_count <= 2 * 60 * MINUTE_COUNT, "{put_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn the_survivor_of_a_failover_flushes_every_inherited_commit_within_20_s() {
    let mut fixture = Fixture::start(2).await;
    fixture.commit_for_minutes(3).await;
    fixture.cluster.kill_server(0).await;
    let start_time = Instant::now();
    verify_all(&mut fixture.counters).await;
    println!("the pause was {:?}", start_time.elapsed());
    assert!(start_time.elapsed() < Duration::from_secs(2));
    sleep(Duration::from_secs(20)).await;
    assert!(fixture.list_flushed_lsns().await.iter().all(|&lsn| lsn >= Lsn(4)));
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_flushes_every_open_layer_within_30_s() {
    let mut fixture = Fixture::start(1).await;
    fixture.commit_for_minutes(3).await;
    assert!(fixture.list_flushed_lsns().await.iter().any(|&lsn| lsn < Lsn(4)));
    let start_time = Instant::now();
    fixture.cluster.terminate_server(0).await;
    println!("the shutdown took {:?}", start_time.elapsed());
    assert!(start_time.elapsed() < Duration::from_secs(30));
    assert!(fixture.list_flushed_lsns().await.iter().all(|&lsn| lsn == Lsn(4)));
    fixture.cluster.start_server(0);
    for counters in fixture.counters.chunks_mut(100) {
        verify_all(counters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn commits_continue_in_an_outage_and_return_its_memory_within_two_minutes() {
    let mut fixture = Fixture::start(1).await;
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
