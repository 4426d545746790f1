//! Servers that send heartbeats, but are slow or out of their clients' reach.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use pagestore_bucket::{Interception, MemoryFaults, RequestFilter, RequestKind};
use pagestore_client::{Client, ClientConfig, Lsn, Operation, RecordBatchBuilder};
use pagestore_platform::Environment;
use pagestore_protocol::{
    Access,
    control::{ControllerRequest, DatabaseInfo, DatabaseUpdate, ServerState},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::harness::*;

const DETECTION_TARGET: Duration = Duration::from_secs(5);
const EXTRA_LATENCY: Duration = Duration::from_millis(300);
const FAULT_DURATION: Duration = Duration::from_secs(60);
const PAGE_BYTES: usize = 512;
const PAGES_PER_PART: u64 = 2048;
const MAX_NORMAL_LATENCY: Duration = Duration::from_millis(150);

async fn start_cluster(server_count: usize) -> Cluster {
    let cluster = Cluster::new();
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(30)));
    cluster.start_nodes(server_count).await
}

fn create_client_on(
    cluster: &Cluster,
    host: &str,
    token: impl Into<pagestore_types::Secret>,
) -> Client {
    let environment = Environment::simulated(&cluster.network, host);
    Client::new(ClientConfig {
        environment,
        ..ClientConfig::new(&format!("{CONTROLLER}:1"), token)
    })
    .unwrap()
}

/// Sends requests to each database through `client`, whatever their results, until it is dropped.
async fn start_requests(client: &Client, counters: &[Counter]) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    for counter in counters {
        let database = client.open_database(counter.id).await.unwrap();
        tasks.spawn(async move {
            loop {
                _ = database.get_status().await;
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
    tasks
}

#[tokio::test(start_paused = true)]
async fn a_server_that_clients_cannot_reach_loses_its_databases_within_5_seconds() {
    for (from, to, database_count) in [("server-0", "client", 40), ("client", "server-0", 1)] {
        let cluster = start_cluster(3).await;
        let mut counters = cluster.create_counters(database_count, 0).await;
        let processes = cluster.list_processes().await;
        let pause = measure_pause(&mut counters, async {
            cluster.network.block_link(from, to);
            sleep(DETECTION_TARGET).await;
            assert_eq!(cluster.list_database_counts().await[0], 0);
        })
        .await;
        println!("{from} cannot send to {to}: {pause:?}");
        assert!(pause < DETECTION_TARGET, "{pause:?}");

        // While the fault lasts, only one database at a time tests the server.
        let pause = measure_pause(&mut counters, async {
            for _ in 0..FAULT_DURATION.as_secs() * 2 {
                assert!(cluster.list_database_counts().await[0] <= 1);
                sleep(Duration::from_millis(500)).await;
            }
            cluster.network.heal_all();
            wait_until(async || cluster.list_database_counts().await[0] == database_count).await;
        })
        .await;
        assert!(pause < DETECTION_TARGET, "{pause:?}");
        assert_eq!(cluster.list_processes().await, processes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_with_a_broken_network_moves_nothing_off_a_server_that_others_reach() {
    let cluster = start_cluster(2).await;
    let mut counters = cluster.create_counters(10, 0).await;
    let processes = cluster.list_processes().await;
    cluster.network.partition_hosts("other-client", "server-0");
    let client = create_client_on(&cluster, "other-client", ADMIN_TOKEN);
    let _requests = start_requests(&client, &counters[..6]).await;
    let pause = measure_pause(&mut counters[4..], sleep(Duration::from_secs(15))).await;
    assert!(pause <= MAX_NORMAL_LATENCY, "{pause:?}");
    assert_eq!(cluster.list_database_counts().await, [10, 0]);
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reaches_no_server_moves_nothing() {
    let cluster = start_cluster(3).await;
    let counters = join_all((0..2).map(|index| cluster.create_counters(5, index))).await;
    let counters: Vec<_> = counters.into_iter().flatten().collect();
    sleep(Duration::from_secs(3)).await;
    for index in 0..3 {
        cluster.network.partition_hosts("client", get_server_id(index).as_str());
    }
    let _requests = start_requests(&cluster.client, &counters).await;
    for _ in 0..FAULT_DURATION.as_secs() {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.list_database_counts().await, [5, 5, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_reports_of_a_tenant_affect_only_its_own_database() {
    let cluster = start_cluster(2).await;
    let counters = cluster.create_counters(10, 0).await;
    let processes = cluster.list_processes().await;
    let ttl = Duration::from_secs(3600);
    let token = cluster.client.issue_token(counters[0].id, Access::Read, ttl).await.unwrap().token;
    cluster.network.partition_hosts("tenant", "server-0");
    let _requests =
        start_requests(&create_client_on(&cluster, "tenant", token), &counters[..1]).await;
    sleep(Duration::from_secs(15)).await;
    cluster.assert_served_by(&counters[0], 1).await;
    assert_eq!(cluster.list_database_counts().await, [9, 1]);
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_is_much_slower_than_its_peers_loses_its_databases_within_5_seconds() {
    let faults: [fn(&Cluster, Duration); 2] = [
        |cluster, latency| cluster.store.set_extra_latency("server-0/", latency),
        |cluster, latency| cluster.network.set_response_delay("server-0", latency),
    ];
    for (set_latency, server_count) in faults.into_iter().zip([2, 3]) {
        let cluster = start_cluster(server_count).await;
        let mut counters = cluster.create_counters(20, 0).await;
        let active_counters = &mut counters[..10];
        let pause = measure_pause(active_counters, async {
            set_latency(&cluster, EXTRA_LATENCY);
            sleep(DETECTION_TARGET - MAX_NORMAL_LATENCY).await;
        })
        .await;
        assert!(pause < Duration::from_secs(2), "{pause:?}");
        let pause = measure_pause(active_counters, sleep(FAULT_DURATION)).await;
        assert!(pause <= MAX_NORMAL_LATENCY, "{pause:?}");
        assert_eq!(cluster.list_database_counts().await[0], 0);
        assert!(
            cluster.get_controller(CONTROLLER).encode_metrics().contains("failovers_total 1\n")
        );

        set_latency(&cluster, Duration::ZERO);
        wait_until(async || cluster.list_database_counts().await[0] == 20).await;
        verify_all(&mut counters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_server_without_traffic_is_drained_and_not_fenced() {
    let cluster = start_cluster(2).await;
    cluster.create_counters(10, 0).await;
    sleep(Duration::from_secs(3)).await;
    let processes = cluster.list_processes().await;
    cluster.store.set_extra_latency("server-0/", EXTRA_LATENCY);
    sleep(DETECTION_TARGET).await;
    assert_eq!(cluster.list_database_counts().await, [0, 10]);
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn slowness_that_is_shared_or_spares_the_data_path_moves_nothing() {
    let faults: [fn(&Cluster); 3] = [
        |cluster| cluster.store.set_extra_latency("server-", EXTRA_LATENCY),
        |cluster| {
            cluster.store.set_extra_latency("server-0/", EXTRA_LATENCY);
            cluster.store.set_extra_latency("server-1/", EXTRA_LATENCY);
        },
        |cluster| cluster.network.set_link_delay("server-0", CONTROLLER, EXTRA_LATENCY),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let cluster = start_cluster(3).await;
        let mut counters = cluster.create_counters(2, 0).await;
        let processes = cluster.list_processes().await;
        inject_fault(&cluster);
        measure_pause(&mut counters, sleep(FAULT_DURATION)).await;
        assert_eq!(cluster.list_processes().await, processes, "fault {index}");
        assert_eq!(cluster.list_database_counts().await, [2, 0, 0], "fault {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_slows_down_under_a_higher_load_keeps_its_databases() {
    check_higher_load(Duration::ZERO).await;
}

/// The reads arrive in bursts, so the sampled rate depends on their phase in the sample interval.
#[tokio::test(start_paused = true)]
async fn a_higher_load_prevents_a_failover_at_every_phase_of_the_load_samples() {
    for start_delay_ms in (100..1000).step_by(100) {
        check_higher_load(Duration::from_millis(start_delay_ms)).await;
    }
}

async fn check_higher_load(start_delay: Duration) {
    let cluster = start_cluster(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    sleep(start_delay).await;
    let processes = cluster.list_processes().await;
    cluster.network.set_response_delay("server-0", EXTRA_LATENCY);
    for _ in 0..25 {
        let results = join_all((0..1000).map(|_| counter.check_value())).await;
        results.into_iter().for_each(Result::unwrap);
    }
    assert_eq!(cluster.list_processes().await, processes, "start_delay is {start_delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_server_that_slows_down_under_its_own_transfers_keeps_its_databases() {
    let cluster = start_cluster(2).await;
    let mut counters = cluster.create_counters(1, 0).await;
    let database = cluster.client.open_database(cluster.create_counter("bulk", 0).await.id);
    let writer = database.await.unwrap().open_writer().await.unwrap();
    let processes = cluster.list_processes().await;
    measure_pause(&mut counters, async {
        cluster.store.set_extra_latency("server-0/", EXTRA_LATENCY);
        let environment = Environment::simulated(&cluster.network, "writer");
        let create_part = async |index: u64| {
            sleep(Duration::from_millis(100)).await;
            let (mut builder, mut data) = (RecordBatchBuilder::default(), vec![0; PAGE_BYTES]);
            for page in index * PAGES_PER_PART..(index + 1) * PAGES_PER_PART {
                data.chunks_mut(8).for_each(|chunk| {
                    chunk.copy_from_slice(&environment.generate_u64().to_le_bytes())
                });
                builder.push(page, Operation::Image { data: &data });
            }
            Ok(builder.finish())
        };
        let read_records = || stream::iter(0..80).then(create_part);
        writer.commit_stream(Lsn(1000), 80 * PAGES_PER_PART, read_records).await.unwrap();
        assert_eq!(cluster.list_processes().await, processes);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_survivor_may_be_slow_while_it_loads_its_caches() {
    let mut cluster = start_cluster(3).await;
    let mut counters = cluster.create_counters(100, 0).await;
    measure_pause(&mut counters, async {
        cluster.kill_server(0).await;
        wait_until(async || cluster.list_database_counts().await[0] == 0).await;
        let processes = cluster.list_processes().await;
        cluster.store.set_extra_latency("server-1/", EXTRA_LATENCY);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.list_processes().await, processes);
    })
    .await;
}

/// Stalls the next request of `kind` whose key contains `key_substring`.
fn stall_one_request(
    cluster: &Cluster,
    kind: RequestKind,
    key_substring: &str,
) -> pagestore_bucket::InterceptionHandle {
    let filter = RequestFilter::new(kind, key_substring).with_max_match_count(1);
    cluster.store.intercept_requests(filter, Interception::Stall)
}

#[tokio::test(start_paused = true)]
async fn one_slow_read_of_the_log_header_delays_no_confirmation_for_long() {
    let cluster = start_cluster(2).await;
    let counters = cluster.create_counters(5, 0).await;
    let key = format!("logs/{}/header", cluster.get_server(0).await.log_id);
    let (fault, start_time) = (stall_one_request(&cluster, RequestKind::Get, &key), Instant::now());
    for counter in &counters {
        counter.database.get_status().await.unwrap();
    }
    assert_eq!(fault.get_match_count(), 1);
    assert!(start_time.elapsed() < Duration::from_millis(300), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn one_slow_write_of_the_catalog_delays_neither_opens_nor_a_failover() {
    let mut cluster = start_cluster(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let unaffected_id = cluster.create_counter("unaffected", 1).await.id;
    let fault = stall_one_request(&cluster, RequestKind::Put, "catalog/head");
    fault.wait_until_reached().await;
    let start_time = Instant::now();
    cluster.kill_server(0).await;
    let fail_over = async {
        counter.verify().await;
        assert!(start_time.elapsed() < Duration::from_millis(1600), "{:?}", start_time.elapsed());
    };
    let open_repeatedly = async {
        while start_time.elapsed() < DETECTION_TARGET {
            let open_time = Instant::now();
            cluster.client.get_database(unaffected_id).await.unwrap();
            assert!(open_time.elapsed() <= Duration::from_millis(20), "{:?}", open_time.elapsed());
            sleep(Duration::from_millis(20)).await;
        }
    };
    futures::join!(fail_over, open_repeatedly);
    assert_eq!(cluster.get_server(0).await.state, ServerState::Down);
}

#[tokio::test(start_paused = true)]
async fn the_reports_about_one_database_delay_no_refill_of_another() {
    let cluster = Cluster::start(2).await;
    let counters = cluster.create_counters(2, 0).await;
    sleep(Duration::from_secs(3)).await;
    for _ in 0..12 {
        let report = ControllerRequest::GetDatabase {
            database: counters[0].id.into(),
            unreachable_server: Some(get_server_id(0)),
            is_catalog_only: false,
        };
        cluster.call_controller::<DatabaseInfo>(CONTROLLER, report).await.unwrap();
        sleep(Duration::from_millis(250)).await;
    }
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    cluster.client.activate_server(get_server_id(0)).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let server = cluster.client.get_database(counters[1].id).await.unwrap().server;
    assert_eq!(server.id, get_server_id(0), "the other database has not returned");
}

#[tokio::test(start_paused = true)]
async fn a_pinned_database_leaves_only_if_several_databases_are_reported() {
    for (reported_count, expected_counts) in [(1, [3, 0]), (3, [0, 3])] {
        let cluster = start_cluster(2).await;
        let counters = cluster.create_counters(3, 0).await;
        let update = DatabaseUpdate { is_pinned: Some(true), ..Default::default() };
        cluster.client.update_database(counters[0].id, update).await.unwrap();
        cluster.network.partition_hosts("tenant", "server-0");
        let client = create_client_on(&cluster, "tenant", ADMIN_TOKEN);
        let _requests = start_requests(&client, &counters[..reported_count]).await;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(cluster.list_database_counts().await, expected_counts);
    }
}

#[tokio::test(start_paused = true)]
async fn ten_delayed_probes_in_a_row_fail_over_no_server() {
    for key in ["probes/reachability", "logs/heartbeats/probe"] {
        let cluster = start_cluster(3).await;
        let mut counters = cluster.create_counters(2, 0).await;
        sleep(Duration::from_secs(15)).await;
        let processes = cluster.list_processes().await;
        let filter =
            RequestFilter::new(RequestKind::Get, key).with_client(cluster.get_store_client(0));
        let fault =
            cluster.store.intercept_requests(filter.with_max_match_count(10), Interception::Stall);
        measure_pause(&mut counters, sleep(Duration::from_secs(20))).await;
        assert_eq!(fault.get_match_count(), 10, "{key}");
        assert_eq!(cluster.list_processes().await, processes, "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_whose_gateway_takes_seconds_per_request_loses_its_databases() {
    for latency_ms in [1600, 2500, 3900] {
        let cluster = start_cluster(3).await;
        let counters = cluster.create_counters(2, 0).await;
        let _requests = start_requests(&cluster.client, &counters).await;
        sleep(Duration::from_secs(15)).await;
        cluster.store.set_extra_latency("server-0/", Duration::from_millis(latency_ms));
        sleep(2 * DETECTION_TARGET).await;
        assert_eq!(cluster.list_database_counts().await[0], 0, "{latency_ms} ms");
    }
}
