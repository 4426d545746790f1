//! Faults of the object store: outages, full disks or gateways, and damage that delays a trim.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_bucket::{Interception, InterceptionHandle, RequestFilter, RequestKind};
use pagestore_client::{Commit, Lsn, Operation, RecordBatchBuilder, WriterToken};
use pagestore_manifest::get_manifest_key;
use pagestore_platform::{Environment, MemoryDisk};
use pagestore_protocol::{Authenticator, control::ServerState};
use pagestore_server::{Server, ServerServices, ServerSettings, StorageResources};
use pagestore_store_identity::StoreIdentity;
use tokio::{
    runtime::Handle,
    time::{sleep, timeout},
};

use crate::{damage::run_paused, drain::start_log_server, harness::*};

/// Heartbeats, markers and headers are smaller.
const MAX_ACCEPTED_BYTES: u64 = 1000;

#[tokio::test(start_paused = true)]
async fn log_servers_accept_commits_in_a_store_outage_right_after_an_attach() {
    for interception in [Interception::Fail, Interception::Stall] {
        for fault_duration_s in [0, 1, 8] {
            let cluster = Cluster::start(2).await;
            let hosts = ["log-server-0", "log-server-1", "log-server-2"];
            let _log_servers = join_all(hosts.map(|host| start_log_server(&cluster, host))).await;
            sleep(Duration::from_secs(30)).await;
            let mut moved = cluster.create_counter("moved", 0).await;
            let mut resident = cluster.create_counter("resident", 1).await;
            // The outage begins as soon as the destination answers, whether or not it has stored its
            // first manifest copy.
            let filter = RequestFilter::new(RequestKind::Put, ".manifest")
                .with_client(cluster.get_store_client(1));
            let upload = cluster.store.intercept_requests(filter, interception);
            let end_fault = async {
                sleep(Duration::from_secs(fault_duration_s)).await;
                drop(upload);
                std::future::pending().await
            };
            let attach = async {
                cluster.client.move_database(moved.id, get_server_id(1)).await.unwrap();
                moved.database.get_status().await.unwrap();
                cluster.store.set_outage(true);
            };
            tokio::select! {
                biased;
                () = end_fault => {}
                () = attach => {}
            }
            for counter in [&mut resident, &mut moved] {
                assert_eq!(timeout(Duration::from_secs(10), counter.increment()).await, Ok(Ok(())));
            }
            cluster.store.set_outage(false);
            cluster.assert_served_by(&moved, 1).await;
            moved.verify().await;
        }
    }
}

fn refuse_large_writes(cluster: &Cluster, filter: RequestFilter) -> InterceptionHandle {
    cluster.store.intercept_requests(filter, Interception::RefuseAbove(MAX_ACCEPTED_BYTES))
}

/// Returns whether a commit of more than `MAX_ACCEPTED_BYTES` succeeds within 30 s.
async fn try_large_commit(counter: &Counter) -> bool {
    try_commit(counter, MAX_ACCEPTED_BYTES).await
}

async fn try_commit(counter: &Counter, record_count: u64) -> bool {
    let epoch = counter.database.open_epoch(WriterToken(2)).await.unwrap().epoch;
    let mut records = RecordBatchBuilder::default();
    (0..record_count).for_each(|value| records.push(0, Operation::Add { offset: 8, value }));
    let commit =
        Commit { previous_lsn: Lsn(1), lsn: Lsn(2), page_count: 1, batches: records.finish() };
    matches!(
        timeout(Duration::from_secs(30), counter.database.commit(epoch, commit)).await,
        Ok(Ok(_))
    )
}

#[tokio::test(start_paused = true)]
async fn server_whose_gateway_refuses_large_writes_is_failed_over() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(30)).await;
    let filter = RequestFilter::new(RequestKind::Put, "").with_client(cluster.get_store_client(0));
    let _refusal = refuse_large_writes(&cluster, filter);
    assert!(try_large_commit(&counter).await);
    let server = cluster.client.get_database(counter.id).await.unwrap().server;
    assert_eq!(server.id, get_server_id(1));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.store.list_keys("databases/probes/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn store_that_refuses_large_writes_of_all_servers_causes_no_failover() {
    let cluster = Cluster::start(3).await;
    let counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(30)).await;
    let processes = cluster.list_processes().await;
    let filter = RequestFilter::new(RequestKind::Put, "probes/");
    let probe_refusal = refuse_large_writes(&cluster, filter);
    let _refusal = refuse_large_writes(&cluster, RequestFilter::new(RequestKind::Put, "logs/"));
    assert!(!try_large_commit(&counter).await);
    assert_eq!(cluster.list_processes().await, processes);
    assert!(processes.iter().all(|(state, _)| *state == ServerState::Active));
    // Each of the other servers sends a probe at most every 5 s.
    assert!((2..=14).contains(&probe_refusal.get_match_count()));
}

#[tokio::test(start_paused = true)]
async fn limit_on_the_size_of_a_body_causes_a_failover_only_if_one_server_has_it() {
    for (is_shared, has_log_servers) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let cluster = Cluster::start(3).await;
        let hosts = ["log-server-0", "log-server-1", "log-server-2"].into_iter();
        let _log_servers =
            join_all(hosts.filter(|_| has_log_servers).map(|it| start_log_server(&cluster, it)))
                .await;
        let counter = cluster.create_counter("orders", 0).await;
        sleep(Duration::from_secs(30)).await;
        let processes = cluster.list_processes().await;
        let filter = RequestFilter::new(RequestKind::Put, "");
        let limit = Interception::RejectAbove(MAX_ACCEPTED_BYTES);
        let _faults = Vec::from_iter((0..if is_shared { 3 } else { 1 }).map(|index| {
            let filter = filter.clone().with_client(cluster.get_store_client(index));
            cluster.store.intercept_requests(filter, limit)
        }));
        let case = format!("is_shared {is_shared}, has_log_servers {has_log_servers}");
        assert_eq!(try_large_commit(&counter).await, has_log_servers || !is_shared, "{case}");
        sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.list_processes().await == processes, is_shared, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn small_commits_do_not_hide_a_gateway_that_refuses_the_packs_of_one_server() {
    const MAX_BODY_BYTES: u64 = 100_000;
    for limit in
        [Interception::RefuseAbove(MAX_BODY_BYTES), Interception::RejectAbove(MAX_BODY_BYTES)]
    {
        let cluster = Cluster::start(3).await;
        let counter = cluster.create_counter("orders", 0).await;
        let mut other = cluster.create_counter("other", 0).await;
        sleep(Duration::from_secs(30)).await;
        let filter = RequestFilter::new(RequestKind::Put, "");
        let filter = filter.with_client(cluster.get_store_client(0));
        let _fault = cluster.store.intercept_requests(filter, limit);
        let commit_continuously = async {
            loop {
                _ = other.increment().await;
                sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            biased;
            is_durable = try_commit(&counter, 200_000) => assert!(is_durable, "{limit:?}"),
            () = commit_continuously => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_rejects_a_fraction_of_all_segments_causes_no_failover() {
    for probability in [0.05, 0.3] {
        let cluster = Cluster::start(3).await;
        let counters = cluster.create_counters(20, 0).await;
        sleep(Duration::from_secs(30)).await;
        let processes = cluster.list_processes().await;
        let filter = RequestFilter::new(RequestKind::Put, ".segment").with_probability(probability);
        let fault = cluster.store.intercept_requests(filter, Interception::Reject);
        _ = timeout(Duration::from_secs(60), run_commits_and_flushes(counters.into_iter())).await;
        assert!(fault.get_match_count() > 10);
        assert_eq!(cluster.list_processes().await, processes, "probability {probability}");
    }
}

/// A known issue: the probes of idle servers are not named like the objects that fail.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a server was failed over")]
async fn store_that_fails_one_kind_of_log_object_for_all_servers_causes_no_failover() {
    let cluster = Cluster::start(3).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(30)).await;
    let processes = cluster.list_processes().await;
    let filter = RequestFilter::new(RequestKind::Put, ".segment");
    let fault = cluster.store.intercept_requests(filter, Interception::Fail);
    _ = timeout(Duration::from_secs(30), counter.increment()).await;
    drop(fault);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.list_processes().await, processes, "a server was failed over");
}

#[tokio::test(start_paused = true)]
async fn damaged_database_delays_no_erasure_of_others_from_a_sealed_log() {
    for (is_checkpointed, is_header_replaced) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::start(1).await;
        let mut counters = cluster.create_counters(3, 0).await;
        let texts = ["damaged database", "purged database", "attached database"];
        join_all(counters.iter_mut().zip(texts).map(|(it, text)| it.increment_and_write(text)))
            .await;
        sleep(Duration::from_secs(if is_checkpointed { 6 } else { 0 })).await;
        let (_, log_id) = cluster.list_processes().await[0];
        cluster.kill_server(0).await;
        let (key, header_key) = (get_manifest_key(counters[0].id), format!("logs/{log_id}/header"));
        let [manifest, header] =
            [&key, &header_key].map(|it| cluster.store.get_object(it).unwrap());
        let store = cluster.store.clone();
        let is_in_log = |text: &str| {
            store.list_keys(&format!("logs/{log_id}/")).iter().any(|key| {
                store.get_object(key).unwrap().windows(text.len()).any(|it| it == text.as_bytes())
            })
        };
        assert_eq!(texts.map(is_in_log), [true; 3]);
        cluster.store.set_object(&key, "damaged");
        cluster.start_server(0);
        cluster.client.purge_database(counters[1].id).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(texts.map(is_in_log), [true, false, false]);
        if is_header_replaced {
            cluster.kill_server(0).await;
            cluster.store.set_object(&header_key, header);
            cluster.start_server(0);
        }
        cluster.store.set_object(&key, manifest);
        counters[0].verify().await;
        counters[2].verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn purged_database_is_erased_from_a_log_that_lacks_a_segment() {
    const TEXT: &str = "purged database";
    let mut cluster = Cluster::start(1).await;
    let mut other = cluster.create_counter("other", 0).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.increment_and_write(TEXT).await.unwrap();
    let (_, log_id) = cluster.list_processes().await[0];
    cluster.kill_server(0).await;
    let segment_key = format!("logs/{log_id}/000000000000.segment");
    let segment = cluster.store.get_object(&segment_key).unwrap();
    cluster.store.remove_object(&segment_key);
    cluster.store.remove_object(&segment_key.replace(".segment", ".copy"));
    cluster.start_server(0);
    sleep(Duration::from_secs(60)).await;
    cluster.client.purge_database(counter.id).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    for key in cluster.store.list_keys(&format!("logs/{log_id}/")) {
        let content = cluster.store.get_object(&key).unwrap();
        let has_text = content.windows(TEXT.len()).any(|it| it == TEXT.as_bytes());
        assert!(!has_text, "the purged database is still in the log");
    }
    cluster.store.set_object(&segment_key, segment);
    other.verify().await;
}

#[tokio::test(start_paused = true)]
async fn older_header_loses_no_commit_of_a_damaged_database() {
    let mut cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let (_, log_id) = cluster.list_processes().await[0];
    cluster.kill_server(0).await;
    let keys = [format!("logs/{log_id}/header"), get_manifest_key(counter.id)];
    let objects = keys.clone().map(|key| cluster.store.get_object(&key).unwrap());
    cluster.store.set_object(&keys[1], "damaged");
    cluster.start_server(0);
    sleep(Duration::from_secs(60)).await;
    cluster.kill_server(0).await;
    keys.iter().zip(objects).for_each(|(key, content)| cluster.store.set_object(key, content));
    cluster.start_server(0);
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn server_whose_gateway_refuses_only_layers_is_failed_over() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    let mut process_count = 0;
    // Each process of the server is another client of the store.
    let refuse_layers = async {
        loop {
            let client = cluster.get_store_client(0);
            let filter =
                RequestFilter::new(RequestKind::Put, "/layers/").with_client(client.clone());
            let _refusal = cluster.store.intercept_requests(filter, Interception::RefuseAbove(0));
            process_count += 1;
            while cluster.get_store_client(0) == client {
                sleep(Duration::from_millis(5)).await;
            }
        }
    };
    let flush = async {
        timeout(Duration::from_secs(30), counter.database.flush()).await.unwrap().unwrap();
        sleep(Duration::from_secs(120)).await;
    };
    tokio::select! {
        biased;
        () = refuse_layers => {}
        () = flush => {}
    }
    cluster.assert_served_by(&counter, 1).await;
    assert_eq!(process_count, 2, "the database has returned during the refusal");
    sleep(Duration::from_secs(30)).await;
    cluster.assert_served_by(&counter, 0).await;
}

#[tokio::test(start_paused = true)]
async fn refusal_of_the_layers_of_all_servers_or_of_one_database_causes_no_failover() {
    for is_one_database in [false, true] {
        let cluster = Cluster::start(3).await;
        let counter = cluster.create_counter("orders", 0).await;
        sleep(Duration::from_secs(30)).await;
        let processes = cluster.list_processes().await;
        let prefix = if is_one_database { counter.id.to_string() } else { String::new() };
        let filter = RequestFilter::new(RequestKind::Put, format!("{prefix}/layers/"));
        let refusal = cluster.store.intercept_requests(filter, Interception::RefuseAbove(0));
        _ = timeout(Duration::from_secs(30), counter.database.flush()).await;
        sleep(Duration::from_secs(120)).await;
        assert!(refusal.get_match_count() > 0);
        assert_eq!(cluster.list_processes().await, processes);
        assert!(processes.iter().all(|(state, _)| *state == ServerState::Active));
    }
}

#[tokio::test(start_paused = true)]
async fn server_whose_gateway_refuses_only_the_keys_of_databases_is_failed_over() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    check_flush_through_gateway(&cluster, &counter, Interception::RefuseAbove(0)).await;
}

#[tokio::test(start_paused = true)]
async fn server_whose_gateway_lets_only_the_writes_of_databases_time_out_is_failed_over() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    check_flush_through_gateway(&cluster, &counter, Interception::Stall).await;
}

#[tokio::test(start_paused = true)]
async fn server_whose_gateway_fails_only_the_writes_of_databases_is_failed_over() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    check_flush_through_gateway(&cluster, &counter, Interception::Fail).await;
}

#[tokio::test(start_paused = true)]
async fn writes_of_databases_that_time_out_or_fail_on_all_servers_cause_no_failover() {
    for interception in [Interception::Stall, Interception::Fail] {
        for (server_count, probability) in [(2, 0.3), (2, 0.7), (2, 0.9), (2, 1.0), (3, 0.7)] {
            let cluster = Cluster::start(server_count).await;
            let counters =
                join_all((0..server_count).map(|it| cluster.create_counters(2, it))).await;
            sleep(Duration::from_secs(30)).await;
            let processes = cluster.list_processes().await;
            let filter =
                RequestFilter::new(RequestKind::Put, "databases/").with_probability(probability);
            let fault = cluster.store.intercept_requests(filter, interception);
            run_commits_and_flushes(counters.into_iter().flatten()).await;
            drop(fault);
            sleep(Duration::from_secs(60)).await;
            assert_eq!(cluster.list_processes().await, processes, "{interception:?} {probability}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn server_whose_gateway_refuses_only_layers_above_16_mib_is_failed_over() {
    const PAGE_BYTES: usize = 512;
    const PAGES_PER_MIB: u64 = (1 << 20) / PAGE_BYTES as u64;
    let mut cluster = Cluster::start(0).await;
    for index in 0..2 {
        // This memory limit gives a `target_layer_bytes` of 32 MiB.
        let storage = ServerSettings::new(get_server_id(index), 4 << 30, 0).storage;
        cluster.start_server_with(index, |it| it.settings.storage = storage);
    }
    sleep(Duration::from_secs(30)).await;
    let counter = cluster.create_counter("orders", 0).await;
    let epoch = counter.database.open_epoch(WriterToken(2)).await.unwrap().epoch;
    let environment = Environment::simulated(&cluster.network, "writer");
    for index in 1..=18 {
        let (mut records, page_count) =
            (RecordBatchBuilder::default(), (index + 1) * PAGES_PER_MIB);
        for page in index * PAGES_PER_MIB..page_count {
            let words = (0..PAGE_BYTES / 8).map(|_| environment.generate_u64());
            let data = Vec::from_iter(words.flat_map(u64::to_le_bytes));
            records.push(page, Operation::Image { data: &data });
        }
        let (previous_lsn, lsn) = (Lsn(index), Lsn(index + 1));
        let commit = Commit { previous_lsn, lsn, page_count, batches: records.finish() };
        counter.database.commit(epoch, commit).await.unwrap();
    }
    check_flush_through_gateway(&cluster, &counter, Interception::RefuseAbove(16 << 20)).await;
}

/// Applies `interception` to the PUTs of server 0 below `databases/`, and expects a flush to succeed.
async fn check_flush_through_gateway(
    cluster: &Cluster,
    counter: &Counter,
    interception: Interception,
) {
    let filter =
        RequestFilter::new(RequestKind::Put, "databases/").with_client(cluster.get_store_client(0));
    let _refusal = cluster.store.intercept_requests(filter, interception);
    let flush = timeout(Duration::from_secs(120), counter.database.flush()).await;
    assert!(matches!(flush, Ok(Ok(()))), "the database cannot flush");
}

/// Runs for 300 s, and ignores errors.
async fn run_commits_and_flushes(counters: impl Iterator<Item = Counter>) {
    let run_requests = |mut counter: Counter| async move {
        loop {
            _ = counter.increment().await;
            _ = counter.database.flush().await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    let requests = join_all(counters.map(run_requests));
    _ = timeout(Duration::from_secs(300), requests).await;
}

#[tokio::test(start_paused = true)]
async fn store_that_rejects_a_fraction_of_all_layers_causes_no_failover() {
    for (server_count, probability) in [(3, 0.2), (3, 0.5), (6, 0.7)] {
        let cluster = Cluster::start(server_count).await;
        let counters =
            join_all((0..server_count).map(|index| cluster.create_counters(2, index))).await;
        sleep(Duration::from_secs(30)).await;
        let processes = cluster.list_processes().await;
        let filter =
            RequestFilter::new(RequestKind::Put, "databases/").with_probability(probability);
        let fault = cluster.store.intercept_requests(filter, Interception::Reject);
        run_commits_and_flushes(counters.into_iter().flatten()).await;
        assert!(fault.get_match_count() > 100);
        assert_eq!(cluster.list_processes().await, processes, "probability {probability}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalls_that_alternate_between_servers_cause_no_failover_until_one_lasts() {
    let cluster = Cluster::start(3).await;
    let mut counters = Vec::new();
    for index in 0..3 {
        counters.extend(cluster.create_counters(1, index).await);
    }
    sleep(Duration::from_secs(30)).await;
    let processes = cluster.list_processes().await;
    let fail_segments = |index| {
        let filter = RequestFilter::new(RequestKind::Put, ".segment");
        let filter = filter.with_client(cluster.get_store_client(index));
        cluster.store.intercept_requests(filter, Interception::Fail)
    };
    for stall_ms in [1500, 5000, 5000] {
        for (index, counter) in counters.iter_mut().enumerate() {
            let fault = fail_segments(index);
            let end_fault = async {
                sleep(Duration::from_millis(stall_ms)).await;
                drop(fault);
            };
            futures::join!(counter.increment(), end_fault).0.unwrap();
        }
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.list_processes().await, processes);

    let _fault = fail_segments(0);
    timeout(Duration::from_secs(17), counters[0].increment()).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn server_that_loses_the_store_after_an_outage_is_failed_over() {
    for (delay_s, max_pause_s) in [(0, 18), (11, 14), (30, 10), (90, 5)] {
        let cluster = Cluster::start(3).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        cluster.store.set_outage(true);
        sleep(Duration::from_secs(20)).await;
        cluster.store.set_outage(false);
        counter.verify().await;
        sleep(Duration::from_secs(delay_s)).await;
        cluster.set_store_disconnected(0, true);
        let result = timeout(Duration::from_secs(max_pause_s), counter.increment()).await;
        assert_eq!(result, Ok(Ok(())), "delay_s {delay_s}");
    }
}

/// Lets a fraction of all log writes hang for `duration_s`, in a cluster of two servers, of which the
/// first `busy_count` have commits. Returns the probabilities at which a server was failed over.
fn find_chance_failovers(seed: u64, busy_count: usize, duration_s: u64) -> Vec<f64> {
    let causes_failover = async |probability| {
        let cluster = Cluster::start(2).await;
        let counters = join_all((0..busy_count).map(|it| cluster.create_counters(2, it))).await;
        sleep(Duration::from_secs(30)).await;
        let processes = cluster.list_processes().await;
        let filter = RequestFilter::new(RequestKind::Put, "logs/").with_probability(probability);
        let fault = cluster.store.intercept_requests(filter.with_seed(seed), Interception::Stall);
        let requests = run_commits_and_flushes(counters.into_iter().flatten());
        _ = timeout(Duration::from_secs(duration_s), requests).await;
        // A server with a stall is listed as unreachable.
        drop(fault);
        sleep(Duration::from_secs(5)).await;
        cluster.list_processes().await != processes
    };
    let probabilities = [0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7].into_iter();
    probabilities.filter(|&probability| run_paused(causes_failover(probability))).collect()
}

#[test]
fn store_that_lets_a_fraction_of_all_log_writes_time_out_causes_no_failover() {
    assert_eq!(find_chance_failovers(0, 2, 300), [0.0; 0]);
}

/// Until a peer has stalled too, a stall looks like the fault of one server.
#[test]
fn start_of_random_timeouts_of_log_writes_causes_no_failover() {
    let mut failovers = Vec::new();
    for seed in 1..=6 {
        let probabilities = find_chance_failovers(seed, 1 + seed as usize % 2, 30);
        failovers.extend(probabilities.into_iter().map(|probability| (seed, probability)));
    }
    assert_eq!(failovers, []);
}

#[tokio::test(start_paused = true)]
async fn hedge_finishes_although_the_latency_of_the_store_has_risen() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(30)).await;
    cluster.store.set_extra_latency(&cluster.get_store_client(0), Duration::from_millis(450));
    let filter = RequestFilter::new(RequestKind::Put, ".segment").with_max_match_count(1);
    let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
    assert_eq!(timeout(Duration::from_secs(3), counter.increment()).await, Ok(Ok(())));
}

/// A known issue: an upload that times out says nothing about its size, since the link may be slow.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the database cannot flush")]
async fn server_whose_gateway_stalls_only_large_layers_is_failed_over() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    assert!(try_large_commit(&counter).await);
    let interception = Interception::StallAbove(MAX_ACCEPTED_BYTES);
    check_flush_through_gateway(&cluster, &counter, interception).await;
}

/// Returns whether a database that needs an attach is read in time although `filter` fails, and whether
/// any server was failed over meanwhile.
async fn check_failing_reads(filter: RequestFilter, is_shared: bool) -> (bool, bool) {
    let cluster = Cluster::start(3).await;
    let counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(30)).await;
    let processes = cluster.list_processes().await;
    counter.database.detach().await.unwrap();
    let filter = if is_shared { filter } else { filter.with_client(cluster.get_store_client(0)) };
    let fault = cluster.store.intercept_requests(filter, Interception::Fail);
    let is_read = timeout(Duration::from_secs(20), counter.check_value()).await == Ok(Ok(()));
    drop(fault);
    sleep(Duration::from_secs(30)).await;
    counter.check_value().await.unwrap();
    (is_read, cluster.list_processes().await != processes)
}

#[tokio::test(start_paused = true)]
async fn server_is_failed_over_if_it_alone_cannot_read_or_list_the_objects_of_databases() {
    for kind in [RequestKind::Get, RequestKind::List] {
        let filter = RequestFilter::new(kind, "databases/");
        assert_eq!(check_failing_reads(filter.clone(), false).await, (true, true), "{kind}");
        assert_eq!(check_failing_reads(filter.clone(), true).await, (false, false), "{kind}");
        for probability in [0.3, 0.5, 0.7] {
            let filter = filter.clone().with_probability(probability);
            assert!(!check_failing_reads(filter, true).await.1, "{kind}, {probability}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn healthy_servers_probe_no_listing() {
    let cluster = Cluster::start(2).await;
    let filter = RequestFilter::new(RequestKind::List, "reachability");
    let probes = cluster.store.intercept_requests(filter, Interception::Fail);
    cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(probes.get_match_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn start_of_a_controller_ends_on_a_store_that_rejects_only_process_markers() {
    let mut cluster = Cluster::start(0).await;
    let filter = RequestFilter::new(RequestKind::Put, "processes/");
    let _rejection = cluster.store.intercept_requests(filter, Interception::Reject);
    let start = timeout(Duration::from_secs(60), cluster.try_start_controller(STANDBY)).await;
    let error = match start.expect("the start has not ended") {
        Ok(()) => cluster.wait_for_controller_failure(STANDBY).await,
        Err(error) => error,
    };
    assert!(error.to_string().contains("processes/"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn rejected_write_ends_the_first_start_of_a_server_but_not_its_restart() {
    for (prefix, is_restart) in
        [("logs/", false), ("logs/", true), ("processes/", false), ("processes/", true)]
    {
        let cluster = Cluster::start(0).await;
        let filter = RequestFilter::new(RequestKind::Put, prefix).with_max_match_count(5);
        let _rejection = cluster.store.intercept_requests(filter, Interception::Reject);
        let environment = Environment::simulated(&cluster.network, "server-0");
        let (bucket, runtime) = (cluster.store.connect(), Handle::current());
        let services = ServerServices {
            identity: StoreIdentity::create_trusted(&bucket, &environment),
            listener: environment.network.listen("server-0:1").await.unwrap(),
            environment,
            authenticator: Authenticator::parse(ADMIN_TOKEN).unwrap(),
            reactors: vec![runtime.clone()],
            storage: StorageResources {
                log_runtime: runtime.clone(),
                log_bucket: bucket.clone(),
                background_bucket: bucket.clone(),
                bucket,
                disk: Arc::new(MemoryDisk::default()),
                foreground: runtime.clone().into(),
                background: runtime.into(),
            },
        };
        let settings = ServerSettings::new(get_server_id(0), 256 << 20, 1 << 30);
        match Server::start(ServerSettings { is_restart, ..settings }, services).await {
            Ok(_) => assert!(is_restart, "the first start has repeated a write below {prefix}"),
            Err(error) => assert!(!is_restart && error.to_string().contains(prefix), "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rejected_write_ends_the_confirmation_of_a_store() {
    let cluster = Cluster::start(0).await;
    let filter = RequestFilter::new(RequestKind::Put, "processes/");
    let _rejection = cluster.store.intercept_requests(filter, Interception::Reject);
    let environment = Environment::simulated(&cluster.network, "server-0");
    let identity = StoreIdentity::new(&cluster.store.connect(), &environment);
    let cluster_id = identity.wait_for_cluster().await.unwrap();
    let authenticator = Authenticator::parse(ADMIN_TOKEN).unwrap();
    let peers = std::future::ready(vec![format!("{CONTROLLER}:1")]);
    let confirmation = identity.confirm_store(cluster_id, &authenticator, peers);
    let result = timeout(Duration::from_secs(60), confirmation).await;
    let error = result.expect("the confirmation has not ended").unwrap_err();
    assert!(error.to_string().contains("processes/"), "{error}");
}
