//! What commits and confirmations wait for while log servers or the store fail.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::LogConfig;
use pagestore_manifest::{Manifest, get_manifest_key};
use pagestore_types::{DatabaseId, PageSize, envelope::StoredFormat};
use tokio::time::{Instant, sleep, timeout};

use super::cluster::*;
use crate::fixture::*;

async fn assert_confirmation_is_replicated(cluster: &Cluster) {
    timeout(REPLICATED_LATENCY, cluster.log.confirm_ownership()).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn small_commits_cost_few_store_requests() {
    const DURATION_S: usize = 12;
    let cluster = Cluster::start().await;
    cluster.store.take_requests();
    let mut tickets = Vec::new();
    for index in 0..5000 * DURATION_S as u64 {
        let payload = create_commit(index / 1000 + 1, &[1000]);
        tickets.push(cluster.append(DatabaseId(u128::from(index % 1000)), payload));
        if index % 5 == 0 {
            sleep(Duration::from_millis(1)).await;
        }
    }
    sleep(REPLICATED_LATENCY).await;
    assert!(tickets.iter().all(|ticket| ticket.is_durable()));
    let requests = cluster.store.take_requests();
    let put_count = requests.iter().filter(|request| request.kind == RequestKind::Put).count();
    assert!(put_count <= 5 * DURATION_S, "{put_count} PUTs");
}

#[tokio::test(start_paused = true)]
async fn one_failed_member_delays_nothing_and_is_replaced() {
    for failure in ["killed", "isolated", "slow disk", "failed sync"] {
        let cluster = Cluster::start().await;
        cluster.measure_commits(1..=5).await;
        match failure {
            "killed" => cluster.network.crash_host(&get_host(1)),
            "isolated" => cluster.network.isolate_host(&get_host(1)),
            "slow disk" => cluster.disks[1].set_sync_latency(Duration::from_secs(20)),
            _ => cluster.disks[1].set_sync_failure(true),
        }
        assert!(cluster.measure_commits(6..=25).await <= REPLICATED_LATENCY, "{failure}");
        assert_confirmation_is_replicated(&cluster).await;
        assert_eq!(cluster.log.get_statistics().responding_member_count, 2, "{failure}");

        cluster.advise_ensemble(Some([0, 3, 2]));
        assert!(cluster.measure_commits(26..=45).await <= REPLICATED_LATENCY, "{failure}");
        assert_eq!(cluster.log.get_statistics().responding_member_count, 3, "{failure}");
        cluster.isolate_owner();
        cluster.network.crash_host(&get_host(0));
        assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=45));
    }
}

#[tokio::test(start_paused = true)]
async fn member_is_suspected_only_while_it_is_much_slower_than_a_peer() {
    for (sync_latencies_ms, expected) in [
        ([1, 100, 1], &[1][..]),
        ([1, 20, 1], &[]),
        ([200, 200, 300], &[]),
        // Both would send the log to the store, so only a high latency justifies that.
        ([1, 80, 80], &[1]),
        ([1, 300, 300], &[1, 2]),
    ] {
        let cluster = Cluster::start().await;
        let run_commits = async |sync_latencies_ms: [u64; 3], duration_s: u64, first_lsn: u64| {
            for (disk, latency_ms) in cluster.disks.iter().zip(sync_latencies_ms) {
                disk.set_sync_latency(Duration::from_millis(latency_ms));
            }
            for lsn in first_lsn..first_lsn + duration_s * 50 {
                drop(cluster.append(FIRST, create_small_commit(lsn)));
                sleep(Duration::from_millis(20)).await;
            }
            cluster.list_suspected_servers()
        };
        assert_eq!(run_commits(sync_latencies_ms, 1, 1).await, [0; 0], "{sync_latencies_ms:?}");
        assert_eq!(run_commits(sync_latencies_ms, 3, 51).await, expected, "{sync_latencies_ms:?}");
        assert_eq!(cluster.log.get_statistics().responding_member_count, 3);
        assert_eq!(run_commits([1; 3], 12, 201).await, [0; 0], "{sync_latencies_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn commits_fall_back_to_the_store_and_return_without_a_controller() {
    for failed_count in [2, 3] {
        let cluster = Cluster::start().await;
        cluster.stop_advice();
        // A cleanup that hangs must not delay the change.
        let filter = RequestFilter::new(RequestKind::List, "logs/").with_client("owner");
        let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
        cluster.measure_commits(1..=50).await;
        (0..failed_count).for_each(|index| cluster.network.isolate_host(&get_host(index)));
        assert!(cluster.measure_commits(51..=60).await < Duration::from_secs(1));
        assert_eq!(cluster.get_stored_header().ensemble, None);
        // The attempts to return cost commits nothing beyond a segment.
        assert!(cluster.measure_commits(61..=400).await < STORE_LATENCY * 2);

        cluster.network.heal_all();
        cluster.wait_for_ensemble(Some([0, 1, 2])).await;
        assert!(cluster.measure_commits(401..=410).await <= REPLICATED_LATENCY);
        assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=410));
    }
}

#[tokio::test(start_paused = true)]
async fn idle_log_leaves_an_ensemble_that_could_not_be_sealed() {
    let mut cluster = Cluster::start().await;
    cluster.measure_commits(1..=3).await;
    advance_until_idle().await;
    cluster.network.isolate_host(&get_host(0));
    cluster.restart_server(1).await;
    sleep(Duration::from_secs(2)).await;
    cluster.isolate_owner();
    assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=3));
}

#[tokio::test(start_paused = true)]
async fn small_commits_and_confirmations_continue_through_a_store_outage() {
    let max_tail_bytes = 32 << 20;
    let config = LogConfig { max_tail_bytes, ..LogConfig::default() };
    let cluster = Cluster::start_with_config(config, 0).await;
    cluster.store.set_outage(true);
    // At 2 MB/s this sender is not bulk data until it has taken its share of the tail.
    let heavy_payloads: Vec<_> = (1..=2500).map(|lsn| create_commit(lsn, &[20_000])).collect();
    let mut heavy_tickets = Vec::new();
    for payload in &heavy_payloads {
        heavy_tickets.push(cluster.append(SECOND, payload.clone()));
        sleep(Duration::from_millis(10)).await;
    }
    assert!(heavy_tickets[300].is_durable() && !heavy_tickets[400].is_durable());

    // A quorum that is lost and comes back must not leave the log waiting for the store.
    (0..2).for_each(|index| cluster.network.isolate_host(&get_host(index)));
    sleep(Duration::from_secs(2)).await;
    cluster.network.heal_all();
    sleep(Duration::from_secs(1)).await;
    let start_time = Instant::now();
    assert!(cluster.measure_commits(1..=12_000).await <= REPLICATED_LATENCY);
    assert!(start_time.elapsed() > Duration::from_secs(600));
    assert_confirmation_is_replicated(&cluster).await;

    cluster.store.set_outage(false);
    heavy_tickets.pop().unwrap().await.unwrap();
    assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=12_000));
    assert!(cluster.seal_and_read(SECOND).await.unwrap() == heavy_payloads);
}

#[tokio::test(start_paused = true)]
async fn full_tail_suspends_commits_until_the_store_returns() {
    let max_tail_bytes = 100_000;
    let cluster =
        Cluster::start_with_config(LogConfig { max_tail_bytes, ..LogConfig::default() }, 0).await;
    cluster.store.set_outage(true);
    let mut tickets = Vec::new();
    for database_id in (0..500).map(DatabaseId) {
        tickets.push(cluster.append(database_id, create_commit(1, &[1000])));
        sleep(REPLICATED_LATENCY).await;
    }
    let tail_bytes = cluster.log.get_statistics().tail_bytes;
    assert!((max_tail_bytes..max_tail_bytes + 2000).contains(&tail_bytes), "{tail_bytes}");
    cluster.store.set_outage(false);
    advance_until_idle().await;
    assert!(tickets.iter().all(|ticket| ticket.is_durable()));
    assert_eq!(cluster.log.get_statistics().tail_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_that_is_no_longer_polled_delays_no_other() {
    let cluster = Cluster::start().await;
    let mut stuck_confirmation = Box::pin(cluster.log.confirm_ownership());
    assert!(futures::poll!(&mut stuck_confirmation).is_pending());
    for _ in 0..3 {
        assert_confirmation_is_replicated(&cluster).await;
    }
    stuck_confirmation.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn quorum_that_returns_during_a_write_outage_ends_the_fallback() {
    // The second case is a full disk that still accepts the smallest objects.
    for (failing_keys, has_tail) in [(&[""][..], false), (&[".pack", ".segment"], true)] {
        let cluster = Cluster::start().await;
        cluster.measure_commits(1..=3).await;
        if !has_tail {
            advance_until_idle().await;
        }
        let fail_puts = |key: &&str| cluster.intercept_owner_puts(key, Interception::Fail);
        let failures: Vec<_> = failing_keys.iter().map(fail_puts).collect();
        (0..2).for_each(|index| cluster.network.isolate_host(&get_host(index)));
        sleep(Duration::from_secs(1)).await;
        cluster.network.heal_all();
        sleep(Duration::from_secs(2)).await;
        assert!(cluster.measure_commits(4..=10).await <= REPLICATED_LATENCY);
        drop(failures);
        advance_until_idle().await;
        assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=10));
    }
}

#[tokio::test(start_paused = true)]
async fn failed_seal_leaves_no_copy_of_the_tail() {
    let mut cluster = Cluster::start().await;
    let _failure = cluster.intercept_owner_puts(".pack", Interception::Fail);
    for database_id in (0..300).map(DatabaseId) {
        cluster.append(database_id, create_commit(1, &[60_000])).await.unwrap();
    }
    cluster.isolate_owner();
    for index in 0..2 {
        cluster.restart_on_disk(index, Default::default()).await;
    }
    cluster.store.take_requests();
    cluster.seal_and_read(FIRST).await.unwrap_err();
    assert!(cluster.store.take_requests().iter().any(|request| request.key.ends_with(".pack")));
    assert_eq!(cluster.list_keys(".pack"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn trim_removes_the_packs_of_a_sealer_that_has_crashed() {
    let cluster = Cluster::start().await;
    cluster.append(FIRST, create_commit(1, &[100])).await.unwrap();
    cluster.isolate_owner();
    let (sealer, log_id) = (cluster.create_sealer(), cluster.log.get_id());
    let filter = RequestFilter::new(RequestKind::Put, ".checkpoint");
    let stall = cluster.store.intercept_requests(filter, Interception::Stall);
    let attempt = tokio::spawn(async move { sealer.seal(log_id).await });
    stall.wait_until_reached().await;
    // It neither finishes nor deletes anything.
    cluster.store.set_disconnected("sealer", true);
    drop(stall);
    attempt.await.unwrap().unwrap_err();
    cluster.store.set_disconnected("sealer", false);
    let leaked_keys = cluster.list_keys(".pack");
    assert_eq!(leaked_keys.len(), 1);

    assert_eq!(cluster.seal_and_read(FIRST).await.unwrap().len(), 1);
    let mut tombstone = Manifest::new(FIRST, PageSize::MIN, None, None);
    tombstone.mark_deleted();
    cluster.store.set_object(&get_manifest_key(FIRST), tombstone.encode());
    assert!(cluster.create_sealer().trim_sealed_log(log_id).await.unwrap());
    assert_eq!(cluster.list_keys(".pack"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn memory_of_the_next_checkpoint_is_known_during_a_store_outage() {
    let cluster = Cluster::start().await;
    cluster.store.set_outage(true);
    // This checkpoint lasts for the whole outage.
    cluster.measure_commits(1..=1).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.log.estimate_checkpoint_bytes(), 0);
    cluster.measure_commits(2..=1001).await;
    let byte_count = cluster.log.estimate_checkpoint_bytes();
    assert!((200_000..cluster.log.get_statistics().tail_bytes).contains(&byte_count));
    cluster.store.set_outage(false);
    advance_until_idle().await;
    assert_eq!(cluster.log.estimate_checkpoint_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn member_that_has_missed_trimmed_segments_rejoins_during_a_store_outage() {
    for (is_store_silent, restarts_member) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::start().await;
        cluster.measure_commits(1..=5).await;
        cluster.network.isolate_host(&get_host(0));
        cluster.store.set_disconnected(&get_host(0), true);
        cluster.measure_commits(6..=200).await;
        assert!(cluster.get_stored_header().trim_position > 100);
        let stall = is_store_silent.then(|| {
            cluster.store.intercept_requests(RequestFilter::default(), Interception::Stall)
        });
        cluster.store.set_outage(!is_store_silent);
        cluster.store.set_disconnected(&get_host(0), false);
        cluster.network.heal_all();
        sleep(Duration::from_secs(5)).await;
        cluster.network.crash_host(&get_host(1));
        assert!(cluster.measure_commits(201..=220).await <= REPLICATED_LATENCY);

        // The member with the gap supplies the last commits, and does not report the gap as a loss.
        cluster.isolate_owner();
        cluster.store.set_outage(false);
        drop(stall);
        if restarts_member {
            cluster.restart_server(0).await;
            cluster.restart_server(1).await;
            cluster.restart_on_disk(2, Default::default()).await;
        }
        assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=220));
    }
}
