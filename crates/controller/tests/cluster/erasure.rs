//! Purged and expired content leaves the logs, the log servers and the layers of former ids.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_log_server::{JournalDisk, LogServer, SimulatedJournalDisk};
use pagestore_manifest::get_manifest_key;
use pagestore_protocol::control::ServerRequest;
use pagestore_types::Lsn;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    damage::snapshot::{Snapshot, copy_objects},
    harness::*,
};

const SECRET: &str = "secret content";
const REDACTION: &str = "--------------";

fn has_secret(content: &[u8]) -> bool {
    content.windows(SECRET.len()).any(|window| window == SECRET.as_bytes())
}

fn list_keys_with_secret(cluster: &Cluster, prefix: &str) -> Vec<String> {
    let mut keys = cluster.store.list_keys(prefix);
    keys.retain(|key| has_secret(&cluster.store.get_object(key).unwrap()));
    keys
}

async fn has_secret_in_journal(disk: &SimulatedJournalDisk) -> bool {
    let disk = disk.create_snapshot();
    for name in disk.list_files().await.unwrap() {
        if has_secret(&disk.read_file(&name).await.unwrap()) {
            return true;
        }
    }
    false
}

/// Returns a database with `SECRET` in a log pack, which also has an unflushed commit of another database.
async fn create_shared_pack(cluster: &Cluster) -> Counter {
    cluster.create_counter("other", 0).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.increment_and_write(SECRET).await.unwrap();
    sleep(Duration::from_secs(6)).await;
    assert!(
        matches!(&list_keys_with_secret(cluster, "logs/")[..], [key] if key.ends_with(".pack"))
    );
    counter
}

/// Returns three log servers, of which the first has `SECRET` on its disk.
async fn replicate_secret(cluster: &Cluster) -> (Vec<LogServer>, Arc<SimulatedJournalDisk>) {
    let disks = [(); 3].map(|()| Arc::<SimulatedJournalDisk>::default());
    let mut servers = Vec::new();
    for (index, disk) in disks.iter().enumerate() {
        servers.push(cluster.start_log_server(&format!("log-{index}"), disk.clone()).await);
    }
    sleep(Duration::from_secs(10)).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.increment_and_write(&SECRET.repeat(2)).await.unwrap();
    sleep(Duration::from_millis(20)).await;
    assert!(has_secret_in_journal(&disks[0]).await);
    (servers, disks[0].clone())
}

#[tokio::test(start_paused = true)]
async fn a_purge_erases_the_log_of_a_crashed_server_while_no_server_runs() {
    let mut cluster = Cluster::start(1).await;
    let counter = create_shared_pack(&cluster).await;
    counter.database.flush().await.unwrap();
    cluster.kill_server(0).await;
    // The first erasure of the log has passed.
    sleep(Duration::from_secs(60)).await;
    assert!(!list_keys_with_secret(&cluster, "logs/").is_empty());
    cluster.client.purge_database(counter.id).await.unwrap();
    sleep(Duration::from_secs(50)).await;
    assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_compaction_and_a_purge_erase_their_content_from_a_shared_log_pack() {
    for is_purge in [false, true] {
        let cluster = Cluster::start(1).await;
        let mut counter = create_shared_pack(&cluster).await;
        if is_purge {
            cluster.client.purge_database(counter.id).await.unwrap();
        } else {
            counter.increment_and_write(REDACTION).await.unwrap();
            counter.database.expire_versions(Lsn(3)).await.unwrap();
            counter.database.compact().await.unwrap();
        }
        sleep(Duration::from_secs(20)).await;
        assert_eq!(list_keys_with_secret(&cluster, "logs/"), [""; 0], "is_purge: {is_purge}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_returns_only_once_the_log_has_no_expired_content() {
    for is_in_pack in [false, true] {
        let cluster = Cluster::start(1).await;
        let mut counter = create_shared_pack(&cluster).await;
        if !is_in_pack {
            counter.increment_and_write(SECRET).await.unwrap();
        }
        counter.increment_and_write(REDACTION).await.unwrap();
        let lsn = counter.database.get_status().await.unwrap().durable_lsn;
        counter.database.expire_versions(lsn).await.unwrap();
        timeout(Duration::from_secs(1), counter.database.compact()).await.unwrap().unwrap();
        assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0], "is_in_pack: {is_in_pack}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_directly_after_a_move_erases_the_log_of_the_former_owner() {
    let cluster = Cluster::start(2).await;
    let mut counter = create_shared_pack(&cluster).await;
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    counter.increment_and_write(REDACTION).await.unwrap();
    counter.database.expire_versions(Lsn(3)).await.unwrap();
    counter.database.compact().await.unwrap();
    let keys = list_keys_with_secret(&cluster, "logs/");
    assert_eq!(keys, [""; 0], "the log of the former owner has expired content");
}

#[tokio::test(start_paused = true)]
async fn a_compaction_after_a_failover_erases_a_log_that_a_damaged_database_keeps() {
    let mut cluster = Cluster::start(2).await;
    let mut counter = create_shared_pack(&cluster).await;
    let other_id = cluster.client.get_database(parse_name("other")).await.unwrap().id;
    cluster.store.corrupt_object(&get_manifest_key(other_id), 20);
    cluster.kill_server(0).await;
    sleep(Duration::from_secs(20)).await;
    counter.increment_and_write(REDACTION).await.unwrap();
    counter.database.expire_versions(Lsn(3)).await.unwrap();
    assert!(!list_keys_with_secret(&cluster, "logs/").is_empty());
    counter.database.compact().await.unwrap();
    assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_compaction_fails_without_a_controller_only_if_the_database_has_a_former_owner() {
    for is_moved in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let mut counter = create_shared_pack(&cluster).await;
        if is_moved {
            cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
            sleep(Duration::from_secs(60)).await;
        }
        counter.increment_and_write(REDACTION).await.unwrap();
        counter.database.expire_versions(Lsn(3)).await.unwrap();
        cluster.crash_controller(CONTROLLER);
        let result = cluster.call_server(is_moved.into(), counter.id, ServerRequest::Compact).await;
        assert_eq!(result.err().map(|error| error.is_retryable()), is_moved.then_some(true));
        assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0], "is_moved: {is_moved}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_fails_for_as_long_as_a_former_owner_cannot_erase_its_log() {
    let cluster = Cluster::start(2).await;
    let mut counter = create_shared_pack(&cluster).await;
    let filter = RequestFilter::new(RequestKind::Delete, ".pack");
    let failure = cluster
        .store
        .intercept_requests(filter.with_client(cluster.get_store_client(0)), Interception::Reject);
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    counter.increment_and_write(REDACTION).await.unwrap();
    counter.database.expire_versions(Lsn(3)).await.unwrap();
    for _ in 0..3 {
        let error = cluster.call_server(1, counter.id, ServerRequest::Compact).await.unwrap_err();
        assert!(error.message.contains("the commit log of a former owner"), "{error}");
        sleep(Duration::from_secs(35)).await;
    }
    drop(failure);
    counter.database.compact().await.unwrap();
    assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_compactions_share_their_passes_over_a_sealed_log() {
    let mut cluster = Cluster::start(2).await;
    let mut counters = Vec::new();
    for index in 0..10 {
        counters.push(cluster.create_counter(&format!("orders-{index}"), 0).await);
    }
    create_shared_pack(&cluster).await;
    let other_id = cluster.client.get_database(parse_name("other")).await.unwrap().id;
    cluster.store.corrupt_object(&get_manifest_key(other_id), 20);
    let pack_key = list_keys_with_secret(&cluster, "logs/").remove(0);
    cluster.kill_server(0).await;
    sleep(Duration::from_secs(20)).await;
    for counter in &mut counters {
        counter.increment().await.unwrap();
        counter.database.expire_versions(Lsn(2)).await.unwrap();
    }
    // The first pass waits here until all requests have arrived.
    let filter = RequestFilter::new(RequestKind::Get, &pack_key);
    let stall = cluster.store.intercept_requests(filter, Interception::Stall);
    cluster.store.take_requests();
    let compactions = try_join_all(counters.iter().map(|counter| counter.database.compact()));
    let release_stall = async move {
        sleep(Duration::from_secs(1)).await;
        stall.release();
    };
    futures::join!(compactions, release_stall).0.unwrap();
    let mut requests = cluster.store.take_requests();
    requests.retain(|request| request.key == pack_key);
    // Each of two passes reads the pack twice, and writes it.
    assert!((3..=6).contains(&requests.len()), "{requests:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "versioning could still keep the purged content")]
async fn a_purge_on_a_store_that_can_get_versioning_returns_once_the_log_is_erased() {
    let mut cluster = Cluster::new();
    cluster.is_store_third_party = true;
    let cluster = cluster.start_nodes(1).await;
    let counter = create_shared_pack(&cluster).await;
    cluster.client.purge_database(counter.id).await.unwrap();
    let keys = list_keys_with_secret(&cluster, "");
    assert_eq!(keys, [""; 0], "versioning could still keep the purged content");
}

#[tokio::test(start_paused = true)]
async fn a_compaction_reports_a_failure_to_delete_log_objects() {
    let cluster = Cluster::start(1).await;
    let counter = create_shared_pack(&cluster).await;
    counter.database.expire_versions(Lsn(2)).await.unwrap();
    let filter = RequestFilter::new(RequestKind::List, "logs/");
    let _failure = cluster.store.intercept_requests(filter, Interception::Reject);
    let compaction = cluster.call_server(0, counter.id, ServerRequest::Compact);
    let error = timeout(Duration::from_secs(5), compaction).await.unwrap().unwrap_err();
    assert!(error.message.contains("the commit log keeps expired data"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_journal_file_that_cannot_be_erased_does_not_block_a_drain() {
    let cluster = Cluster::start(1).await;
    let (_servers, disk) = replicate_secret(&cluster).await;
    sleep(Duration::from_secs(5)).await;
    disk.protect_written_files();
    let drain = cluster.client.drain_log_server("log-0".parse().unwrap());
    let info = timeout(Duration::from_secs(20), drain).await.unwrap().unwrap();
    assert!(info.failure.unwrap().contains("cannot erase journal-"));
    assert!(info.has_unerased_commits);
    let other_info = cluster.client.drain_log_server("log-1".parse().unwrap()).await.unwrap();
    assert!(!other_info.has_unerased_commits);
}

#[tokio::test(start_paused = true)]
async fn purged_content_promptly_leaves_the_log_of_a_former_owner() {
    for (is_flushed, is_moved) in [(false, false), (false, true), (true, true)] {
        let cluster = Cluster::start(2).await;
        let counter = create_shared_pack(&cluster).await;
        if is_flushed {
            counter.database.flush().await.unwrap();
        }
        if is_moved {
            cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
        } else {
            cluster.client.delete_database(counter.id).await.unwrap();
        }
        cluster.client.purge_database(counter.id).await.unwrap();
        sleep(Duration::from_secs(16)).await;
        assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0], "{is_flushed}, {is_moved}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_and_a_purge_erase_the_layers_of_a_former_id() {
    for is_purge in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        counter.increment_and_write(SECRET).await.unwrap();
        counter.increment_and_write(REDACTION).await.unwrap();
        cluster.client.delete_database(counter.id).await.unwrap();
        let info =
            cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
        sleep(Duration::from_secs(80)).await;
        let former_prefix = format!("databases/{}/layers/", counter.id);
        assert!(!cluster.store.list_keys(&former_prefix).is_empty());
        if is_purge {
            cluster.restart_controller().await;
            cluster.client.purge_database(info.id).await.unwrap();
            sleep(Duration::from_secs(3)).await;
        } else {
            let database = cluster.client.open_database_from_info(info);
            database.expire_versions(Lsn(3)).await.unwrap();
            database.compact().await.unwrap();
        }
        assert_eq!(cluster.store.list_keys(&former_prefix), [""; 0], "is_purge: {is_purge}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drained_log_server_has_erased_its_journal() {
    let cluster = Cluster::start(1).await;
    let (_servers, disk) = replicate_secret(&cluster).await;
    cluster.client.drain_log_server("log-0".parse().unwrap()).await.unwrap();
    assert!(!has_secret_in_journal(&disk).await);
}

#[tokio::test(start_paused = true)]
async fn a_log_server_erases_a_log_without_a_header_only_if_the_catalog_lacks_it() {
    for is_in_catalog in [false, true] {
        let mut cluster = Cluster::start(0).await;
        let older_objects = copy_objects(&cluster.store);
        cluster.start_server(0);
        let (_servers, disk) = replicate_secret(&cluster).await;
        cluster.crash_controller(CONTROLLER);
        cluster.kill_server(0).await;
        for prefix in
            if is_in_catalog { &["logs/"][..] } else { &["logs/", "databases/", "catalog"] }
        {
            cluster.store.list_keys(prefix).iter().for_each(|key| cluster.store.remove_object(key));
            for (key, content) in older_objects.iter().filter(|(key, _)| key.starts_with(prefix)) {
                cluster.store.set_object(key, content.clone());
            }
        }
        cluster.start_controller(CONTROLLER).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(has_secret_in_journal(&disk).await, is_in_catalog);
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_erases_a_segment_that_lands_late_in_an_idle_log() {
    for delay in [6, 12, 18, 24, 30].map(Duration::from_secs) {
        let cluster = Cluster::start(1).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let filter = RequestFilter::new(RequestKind::Put, ".segment").with_max_match_count(1);
        let first_attempt = cluster.store.intercept_requests(filter, Interception::StallThenApply);
        counter.increment_and_write(SECRET).await.unwrap();
        cluster.client.purge_database(counter.id).await.unwrap();
        let deadline = Instant::now() + Duration::from_secs(45);
        sleep(delay).await;
        assert_eq!(list_keys_with_secret(&cluster, "logs/"), [""; 0]);
        drop(first_attempt);
        sleep(Duration::from_millis(100)).await;
        assert_eq!(list_keys_with_secret(&cluster, "logs/").len(), 1);
        sleep_until(deadline).await;
        assert_eq!(list_keys_with_secret(&cluster, "logs/"), [""; 0], "delay: {delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_and_a_purge_erase_a_former_log_that_cannot_be_sealed() {
    for (is_purge, is_header_restored) in [(false, false), (false, true), (true, false)] {
        let mut cluster = Cluster::start(2).await;
        let mut counter = create_shared_pack(&cluster).await;
        let other_id = cluster.client.get_database(parse_name("other")).await.unwrap().id;
        let header_key = format!("logs/{}/header", cluster.list_processes().await[0].1);
        cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
        cluster.kill_server(0).await;
        let header = cluster.store.get_object(&header_key).unwrap();
        cluster.store.remove_object(&header_key);
        sleep(Duration::from_secs(20)).await;
        assert!(!list_keys_with_secret(&cluster, "logs/").is_empty());
        if is_purge {
            cluster.client.purge_database(counter.id).await.unwrap();
            sleep(Duration::from_secs(50)).await;
        } else {
            counter.increment_and_write(REDACTION).await.unwrap();
            counter.database.expire_versions(Lsn(3)).await.unwrap();
            counter.database.compact().await.unwrap();
        }
        assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0], "is_purge: {is_purge}");

        let mut snapshot = Snapshot::default();
        snapshot.capture_state(&cluster);
        if is_header_restored {
            snapshot.objects.insert(header_key, header);
        } else {
            let findings = snapshot.run_recovery(false).await.unwrap();
            assert!(findings.iter().all(|it| it.database_id != Some(counter.id)), "{findings:?}");
        }
        assert_eq!(snapshot.read_version(other_id).await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_erases_a_pack_with_a_corrupt_index_in_the_log_of_a_crashed_server() {
    let mut cluster = Cluster::start(2).await;
    let counter = create_shared_pack(&cluster).await;
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    // This database keeps the log from being trimmed.
    let other_id = cluster.client.get_database(parse_name("other")).await.unwrap().id;
    cluster.store.corrupt_object(&get_manifest_key(other_id), 20);
    cluster.kill_server(0).await;
    cluster.store.corrupt_object(&list_keys_with_secret(&cluster, "logs/")[0], 20);
    cluster.client.purge_database(counter.id).await.unwrap();
    sleep(Duration::from_secs(120)).await;
    let keys = list_keys_with_secret(&cluster, "logs/");
    assert_eq!(keys, [""; 0], "the damaged pack keeps purged content");
}
