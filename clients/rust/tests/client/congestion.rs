//! The limits that a client has per server, and what they must not cost. All durations are on the paused clock.

use std::{cell::Cell, time::Duration};

use futures::future::{join_all, try_join_all};
use pagestore_client::*;
use pagestore_platform::LinkCapacity;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    mock_cluster::{DATABASE_ID, Fault, MockCluster},
    overload::{expect_successes, offer_reads, spawn_read},
};

const LINK_BYTES_PER_S: u64 = 10_000_000;
const BATCH_BYTES: usize = MAX_PAGES_PER_READ * PageSize::MIN.as_usize();

fn limit_link(cluster: &MockCluster, bytes_per_s: u64) {
    let capacity = LinkCapacity { bytes_per_s, packet_overhead_bytes: 0 };
    cluster.network.set_link_capacity("server-a", Some(capacity));
    cluster.network.set_buffer_bytes(64 << 20);
}

/// Returns handles of one client that each have their own connection.
async fn open_databases(cluster: &MockCluster, count: usize) -> Vec<Database> {
    let config = ClientConfig {
        databases_per_connection: 1,
        request_timeout: Duration::from_secs(30),
        ..cluster.create_config()
    };
    let client = Client::new(config).unwrap();
    let info = client.get_database(DATABASE_ID).await.unwrap();
    Vec::from_iter((0..count).map(|_| client.open_database_from_info(info.clone())))
}

/// Keeps `concurrency` reads of 64 KiB in flight, none of which may fail. Returns the bytes per second.
async fn measure_scan(database: &Database, concurrency: usize, duration_s: u64) -> f64 {
    let (pages, byte_count) = (Vec::from_iter(0..MAX_PAGES_PER_READ as u64), Cell::new(0));
    let scan = async |_| loop {
        database.read_pages(&pages, Lsn(0)).await.unwrap();
        byte_count.set(byte_count.get() + BATCH_BYTES);
    };
    _ = timeout(Duration::from_secs(duration_s), join_all((0..concurrency).map(scan))).await;
    byte_count.get() as f64 / duration_s as f64
}

/// Requests wait behind responses on the simulated link, so even an unlimited scan leaves it idle at times.
#[tokio::test(start_paused = true)]
async fn a_scan_keeps_its_throughput_whatever_the_round_trip_and_the_latency_of_the_store() {
    for (round_trip_ms, store_latency_ms, unlimited_ratio) in [
        (2, 0, 0.98),
        (2, 30, 0.87),
        (2, 100, 0.67),
        (30, 0, 0.93),
        (60, 0, 0.87),
        (60, 30, 0.77),
        (100, 0, 0.8),
        (150, 0, 0.73),
    ] {
        let cluster = MockCluster::start(1).await;
        cluster.network.set_latency_ms(round_trip_ms / 2..=round_trip_ms / 2);
        cluster.lock_model().read_latency = Duration::from_millis(store_latency_ms);
        limit_link(&cluster, LINK_BYTES_PER_S);
        let ratio =
            measure_scan(&cluster.open_database().await, 32, 10).await / LINK_BYTES_PER_S as f64;
        println!("{round_trip_ms} ms and {store_latency_ms} ms: {ratio:.3}");
        assert!(
            ratio >= 0.85 * unlimited_ratio,
            "{ratio:.2} with {round_trip_ms} ms and {store_latency_ms} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn slow_reads_on_an_idle_link_are_not_limited() {
    let cluster = MockCluster::start(1).await;
    let databases = open_databases(&cluster, 20).await;
    try_join_all(databases.iter().map(|database| database.read_page(0, Lsn(0)))).await.unwrap();
    cluster.lock_model().read_latency = Duration::from_millis(50);
    for reads in join_all(databases.iter().map(|database| offer_reads(database, 1, 1000))).await {
        expect_successes(reads, 53).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_throughput_recovers_after_the_round_trip_has_grown() {
    for delay_ms in [10, 20, 25, 30, 40, 60, 150] {
        let cluster = MockCluster::start(1).await;
        limit_link(&cluster, LINK_BYTES_PER_S);
        let database = cluster.open_database().await;
        measure_scan(&database, 32, 1).await;
        cluster.network.set_link_delay("server-a", "client", Duration::from_millis(delay_ms));
        measure_scan(&database, 32, 3).await;
        let ratio = measure_scan(&database, 32, 5).await / LINK_BYTES_PER_S as f64;
        println!("{delay_ms} ms more: {ratio:.3}");
        assert!(ratio >= 0.8, "{ratio:.2} with {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_light_database_keeps_its_latency_while_another_overloads_the_link() {
    for uses_budget in [true, false] {
        let cluster = MockCluster::start(1).await;
        limit_link(&cluster, 150_000);
        let databases = open_databases(&cluster, 2).await;
        try_join_all(databases.iter().map(Database::connect)).await.unwrap();
        let (heavy, light) = (databases[0].with_retry_budget(uses_budget), &databases[1]);
        let read_lightly = async {
            sleep(Duration::from_secs(1)).await;
            for _ in 0..20 {
                expect_successes(vec![spawn_read(light, 0)], 120).await;
                sleep(Duration::from_millis(30)).await;
            }
        };
        let (reads, ()) = tokio::join!(offer_reads(&heavy, 1, 3000), read_lightly);
        let outcomes = try_join_all(reads).await.unwrap();
        let success_count = outcomes.iter().filter(|outcome| outcome.0.is_none()).count();
        assert!(success_count >= if uses_budget { 650 } else { 3000 }, "{success_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_the_window_follow_a_failover() {
    let cluster = MockCluster::start(1).await;
    limit_link(&cluster, 500_000);
    let databases = open_databases(&cluster, 10).await;
    let databases = Vec::from_iter(databases.iter().map(|it| it.with_retry_budget(false)));
    let reads = join_all(databases.iter().map(|database| offer_reads(database, 1, 500))).await;
    cluster.network.isolate_host("server-a");
    cluster.fail_over_to("server-b");
    for reads in reads {
        expect_successes(reads, 2500).await;
    }
}

/// Cancellations, pauses, resets and changes of the bandwidth must leave no bytes in the window.
#[tokio::test(start_paused = true)]
async fn random_congestion_leaves_the_window_usable() {
    for seed in 0..10 {
        let cluster = MockCluster::start(seed).await;
        let (databases, environment) =
            (open_databases(&cluster, 8).await, cluster.create_config().environment);
        let generate = |limit: u64| environment.generate_u64() % limit;
        let mut reads = Vec::new();
        for _ in 0..20 {
            limit_link(&cluster, 100_000 + generate(1_000_000));
            match generate(8) {
                0 => cluster.network.reset_connections("server-a"),
                index => cluster.network.set_paused("server-a", index == 1),
            }
            let database = databases[generate(8) as usize].with_retry_budget(generate(2) == 0);
            let new_reads =
                offer_reads(&database, 1 + generate(3) as usize, generate(200) as usize).await;
            let (cancelled, kept): (Vec<_>, Vec<_>) =
                new_reads.into_iter().partition(|_| generate(3) == 0);
            cancelled.iter().for_each(|read| read.abort());
            reads.extend(kept);
        }
        cluster.network.set_paused("server-a", false);
        limit_link(&cluster, LINK_BYTES_PER_S);
        for read in reads {
            let (code, latency_ms) = read.await.unwrap();
            assert!(
                code.is_none_or(|code| code == ErrorCode::Throttled) && latency_ms < 10_000,
                "seed {seed}"
            );
        }
        let ratio = measure_scan(&databases[0], 32, 3).await / LINK_BYTES_PER_S as f64;
        assert!(ratio >= 0.9, "seed {seed}: {ratio:.2}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_costs_few_lookups_and_connects_per_database_and_no_time() {
    for is_silent in [false, true] {
        let cluster = MockCluster::start(1).await;
        let databases = open_databases(&cluster, 500).await;
        try_join_all(databases.iter().map(Database::connect)).await.unwrap();
        if is_silent {
            cluster.network.isolate_host("server-a");
        }
        cluster.network.crash_host("server-a");
        let reads = Vec::from_iter(databases.iter().map(|database| spawn_read(database, 0)));
        sleep(Duration::from_millis(1400)).await;
        cluster.fail_over_to("server-b");
        let failover_time = Instant::now();
        expect_successes(reads, 1400 + 400).await;
        let lookup_count = cluster.lock_model().get_request_count("controller-a");
        println!("{is_silent}: {lookup_count} lookups, {:?}", failover_time.elapsed());
        assert!(lookup_count <= 500 * 7, "{lookup_count} lookups");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reconnect_storm_wastes_no_handshakes_of_a_slow_server() {
    let cluster = MockCluster::start(1).await;
    let databases = open_databases(&cluster, 500).await;
    try_join_all(databases.iter().map(Database::connect)).await.unwrap();
    cluster.lock_model().handshake_service_time = Duration::from_millis(20);
    cluster.network.reset_connections("server-a");
    expect_successes(databases.iter().map(|database| spawn_read(database, 0)).collect(), 12_000)
        .await;
    assert_eq!(cluster.lock_model().connection_counts["server-a"], 1000);
}

#[tokio::test(start_paused = true)]
async fn connections_to_a_distant_server_open_within_a_few_round_trips() {
    let cluster = MockCluster::start(1).await;
    cluster.network.set_latency_ms(50..=50);
    let databases = open_databases(&cluster, 500).await;
    expect_successes(databases.iter().map(|database| spawn_read(database, 0)).collect(), 1500)
        .await;
}

#[tokio::test(start_paused = true)]
async fn only_a_throttled_writer_asks_for_credit_and_it_continues_without_an_answer() {
    let cluster = MockCluster::start(1).await;
    let writer = cluster.open_database().await.open_writer().await.unwrap();
    let mut records = RecordBatchBuilder::default();
    (0..256).for_each(|page| records.push(page, Operation::Write { offset: 0, data: &[1; 512] }));
    let batches = records.finish();
    let submit_commits = async || {
        let submit =
            |_| writer.submit(writer.get_submitted_lsn().next(), 256, batches.clone()).unwrap();
        try_join_all((0..20).map(submit)).await.unwrap();
        std::mem::take(&mut cluster.lock_model().credit_request_count)
    };
    assert_eq!(submit_commits().await, 0);
    cluster.lock_model().faults.push_back(Fault::Refuse(ApiError::throttled("overloaded")));
    assert!(submit_commits().await > 0);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(submit_commits().await, 0);
    assert_eq!(cluster.lock_model().list_lsns(), Vec::from_iter(1..=60));
}

#[tokio::test(start_paused = true)]
async fn a_bulk_writer_keeps_the_queue_of_a_full_link_short() {
    let cluster = MockCluster::start(1).await;
    limit_link(&cluster, LINK_BYTES_PER_S);
    let writer = cluster.open_database().await.open_writer().await.unwrap();
    let mut records = RecordBatchBuilder::default();
    (0..512).for_each(|page| records.push(page, Operation::Write { offset: 0, data: &[1; 512] }));
    let (batches, mut max_delay) = (records.finish(), Duration::ZERO);
    // That is 1.5 times the capacity.
    for index in 0..400 {
        _ = writer.submit(writer.get_submitted_lsn().next(), 512, batches.clone());
        sleep(Duration::from_millis(17)).await;
        if index >= 200 {
            max_delay = max_delay.max(cluster.network.measure_queueing_delay("server-a"));
        }
    }
    let ratio =
        writer.get_durable_lsn().0 as f64 * f64::from(512 * 512) / (6.8 * LINK_BYTES_PER_S as f64);
    println!("{ratio:.3} of the link, with a queue of {max_delay:?}");
    assert!(max_delay <= Duration::from_millis(400), "the queue is {max_delay:?} long");
    assert!(ratio >= 0.85, "{ratio:.2}");
}
