//! A seal finds everything acknowledged, or refuses and says why.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{Coverage, LogClosed, LogError};
use pagestore_log_server::SimulatedJournalDisk;
use pagestore_types::Lsn;
use tokio::time::{sleep, timeout};

use super::cluster::*;
use crate::fixture::*;

/// LSNs 1 to 3 are in a checkpoint, 4 to 6 on all members, and 7 to 9 on members 0 and 1. Also
/// returns the disk of member 0 as of LSN 6.
async fn start_with_uneven_replicas() -> (Cluster, SimulatedJournalDisk) {
    let cluster = Cluster::start().await;
    cluster.measure_commits(1..=3).await;
    advance_until_idle().await;
    cluster.measure_commits(4..=6).await;
    let old_disk = cluster.disks[0].create_snapshot();
    cluster.network.partition_hosts("owner", &get_host(2));
    cluster.measure_commits(7..=9).await;
    cluster.isolate_owner();
    (cluster, old_disk)
}

#[tokio::test(start_paused = true)]
async fn seal_fences_a_live_owner_that_cannot_reach_the_store() {
    let cluster = Cluster::start().await;
    cluster.measure_commits(1..=3).await;
    cluster.store.set_disconnected("owner", true);
    assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=3));
    assert_eq!(cluster.log.confirm_ownership().await, Err(LogClosed.into()));
    assert_eq!(cluster.append(FIRST, create_small_commit(4)).await, Err(LogClosed));
}

#[tokio::test(start_paused = true)]
async fn one_silent_member_does_not_block_the_seal() {
    for silent_index in 0..3 {
        let (cluster, _) = start_with_uneven_replicas().await;
        cluster.network.isolate_host(&get_host(silent_index));
        let payloads = timeout(Duration::from_secs(1), cluster.seal_and_read(FIRST)).await.unwrap();
        assert_eq!(payloads.unwrap(), create_small_commits(1..=9));
    }
}

#[tokio::test(start_paused = true)]
async fn power_loss_everywhere_with_one_bad_disk_loses_nothing() {
    for damage in ["none", "empty", "old", "corrupt"] {
        let (mut cluster, old_disk) = start_with_uneven_replicas().await;
        let disk = match damage {
            "empty" => SimulatedJournalDisk::default(),
            "old" => old_disk,
            _ => cluster.disks[0].create_snapshot(),
        };
        disk.corrupt_blocks(|_, block_index| damage == "corrupt" && block_index > 1);
        cluster.port = 2;
        cluster.restart_on_disk(0, disk).await;
        cluster.restart_server(2).await;
        cluster.network.crash_host(&get_host(1));
        let error = cluster.seal_and_read(FIRST).await.unwrap_err();
        assert!(matches!(error, LogError::ReplicasUnavailable { .. }), "{error}");
        assert!(error.to_string().contains("log-1:1 has not answered"), "{error}");

        cluster.restart_server(1).await;
        assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=9));
    }
}

#[tokio::test(start_paused = true)]
async fn two_lost_disks_are_reported_until_the_log_is_salvaged() {
    let (mut cluster, _) = start_with_uneven_replicas().await;
    let (sealer, log_id) = (cluster.create_sealer(), cluster.log.get_id());
    let salvage_log = || sealer.salvage_log(log_id, "server".parse().unwrap());
    cluster.restart_on_disk(0, SimulatedJournalDisk::default()).await;
    cluster.network.crash_host(&get_host(1));
    assert!(matches!(salvage_log().await, Err(LogError::ReplicasUnavailable { .. })));

    cluster.restart_on_disk(1, SimulatedJournalDisk::default()).await;
    let error = cluster.seal_and_read(FIRST).await.unwrap_err();
    assert!(matches!(error, LogError::Corrupt { .. }), "{error}");
    assert!(error.to_string().contains("log server log-1 has lost data"), "{error}");
    assert_eq!(salvage_log().await.unwrap().unwrap().databases[0].recovered_lsn, Lsn(6));
    assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=6));
}

#[tokio::test(start_paused = true)]
async fn salvage_without_a_header_keeps_the_commits_that_only_log_servers_have() {
    let (mut cluster, _) = start_with_uneven_replicas().await;
    let (sealer, log_id) = (cluster.create_sealer(), cluster.log.get_id());
    let salvage_log = || sealer.salvage_log(log_id, "server".parse().unwrap());
    cluster.store.remove_object(&format!("logs/{log_id}/header"));
    (0..2).for_each(|index| cluster.network.crash_host(&get_host(index)));
    assert!(matches!(salvage_log().await, Err(LogError::ReplicasUnavailable { .. })));
    // The header of the unfinished salvage must not let anyone seal the log without its tail.
    let error = cluster.seal_and_read(FIRST).await.unwrap_err();
    assert!(matches!(error, LogError::Corrupt { .. }), "{error}");

    cluster.restart_server(1).await;
    assert_eq!(salvage_log().await.unwrap().unwrap().databases[0].recovered_lsn, Lsn(9));
    assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=9));
}

#[tokio::test(start_paused = true)]
async fn change_with_an_unknown_outcome_needs_both_destinations() {
    let (first, second) = (Some([0, 1, 2]), Some([2, 3, 4]));
    for (old, new) in [(first, second), (first, None), (None, second)] {
        for action in [Interception::Stall, Interception::StallResponse] {
            let cluster = Cluster::start().await;
            cluster.advise_ensemble(old);
            cluster.wait_for_ensemble(old).await;
            cluster.measure_commits(1..=3).await;
            let stall = cluster.intercept_owner_puts("header", action);
            cluster.advise_ensemble(new);
            stall.wait_until_reached().await;
            cluster.measure_commits(4..=6).await;

            // The owner hears only from the destination that the sealer does not fence.
            let header_reads = RequestFilter::new(RequestKind::Get, "header");
            let fenced =
                if action == Interception::Stall { old } else { new }.map_or(vec![], Vec::from);
            let unfenced_hosts =
                (0..SERVER_COUNT).filter(|index| !fenced.contains(index)).map(get_host);
            let _failures: Vec<_> = (unfenced_hosts.chain(["owner".to_owned()]))
                .map(|host| header_reads.clone().with_client(host))
                .map(|filter| cluster.store.intercept_requests(filter, Interception::Fail))
                .collect();
            fenced
                .iter()
                .for_each(|&index| cluster.network.partition_hosts("owner", &get_host(index)));
            assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=6));
            let ticket = cluster.append(FIRST, create_small_commit(7));
            assert!(
                cluster.log.confirm_ownership().await.is_err(),
                "{old:?} to {new:?}, {action:?}"
            );
            sleep(Duration::from_secs(1)).await;
            assert!(!ticket.is_durable(), "{old:?} to {new:?}, {action:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn ensemble_is_not_named_before_a_quorum_has_the_tail() {
    let cluster = Cluster::start().await;
    [3, 4].iter().for_each(|&index| cluster.disks[index].set_sync_latency(Duration::from_secs(60)));
    cluster.measure_commits(1..=3).await;
    let ensemble = cluster.get_stored_header().ensemble;
    cluster.advise_ensemble(Some([2, 3, 4]));
    assert!(cluster.measure_commits(4..=100).await <= REPLICATED_LATENCY);
    assert_eq!(cluster.get_stored_header().ensemble, ensemble);
}

#[tokio::test(start_paused = true)]
async fn long_tail_is_sealed_by_concurrent_sealers() {
    let cluster = Cluster::start().await;
    cluster.store.set_disconnected("owner", true);
    let payloads: Vec<_> = (1..=2000).map(|lsn| create_commit(lsn, &[20_000])).collect();
    for payload in &payloads {
        cluster.append(FIRST, payload.clone()).await.unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    let (first, second) = tokio::join!(cluster.seal_and_read(FIRST), cluster.seal_and_read(FIRST));
    assert!(first.unwrap() == payloads && second.unwrap() == payloads);
    cluster.store_manifest(FIRST, |manifest| manifest.mark_deleted());
    assert!(cluster.create_sealer().trim_sealed_log(cluster.log.get_id()).await.unwrap());
    assert_eq!(cluster.list_keys(""), cluster.list_keys("header"));
}

#[tokio::test(start_paused = true)]
async fn closing_needs_log_servers_only_for_uncovered_entries() {
    for is_covered in [false, true] {
        let cluster = Cluster::start().await;
        cluster.store_manifest(FIRST, |_| {});
        cluster.measure_commits(1..=3).await;
        if is_covered {
            cluster.log.mark_covered(FIRST, GENERATION, Coverage::All);
            cluster.network.isolate_host("owner");
        }
        cluster.log.close().await.unwrap();
        cluster.network.isolate_host("sealer");
        let expected = if is_covered { Vec::new() } else { create_small_commits(1..=3) };
        assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn new_ensemble_has_what_was_acknowledged_while_it_caught_up() {
    let mut cluster = Cluster::start().await;
    for index in [3, 4] {
        cluster.disks[index].set_sync_latency(Duration::from_millis(300));
    }
    cluster.measure_commits(1..=1).await;
    let (old_ensemble, mut tickets) = (cluster.get_stored_header().ensemble, Vec::new());
    cluster.advise_ensemble(Some([2, 3, 4]));
    while cluster.get_stored_header().ensemble == old_ensemble {
        tickets.push(cluster.append(SECOND, create_small_commit(tickets.len() as u64 + 1)));
        assert!(tickets.len() < 1000, "the ensemble has not changed");
        sleep(Duration::from_millis(10)).await;
    }
    cluster.isolate_owner();
    let disks = [3, 4].map(|index| (index, cluster.disks[index].create_snapshot()));
    for (index, disk) in disks.into_iter().chain([(2, SimulatedJournalDisk::default())]) {
        cluster.restart_on_disk(index, disk).await;
    }
    let durable_count = tickets.iter().filter(|ticket| ticket.is_durable()).count();
    assert!(durable_count > 20);
    assert!(cluster.seal_and_read(SECOND).await.unwrap().len() >= durable_count);
}

#[tokio::test(start_paused = true)]
async fn older_header_does_not_truncate_a_replicated_log() {
    let cluster = Cluster::start().await;
    let key = cluster.list_keys("header").remove(0);
    let older_header = cluster.store.get_object(&key).unwrap();
    cluster.measure_commits(1..=3).await;
    cluster.mark_flushed(FIRST, 3, 0);
    advance_until_idle().await;
    cluster.measure_commits(4..=6).await;
    cluster.isolate_owner();
    cluster.store.set_object(&key, older_header);
    let error = cluster.seal_and_read(FIRST).await.unwrap_err();
    assert!(matches!(error, LogError::Corrupt { .. }), "{error}");
}

#[tokio::test(start_paused = true)]
async fn stale_sealer_does_not_report_a_trimmed_checkpoint_as_corruption() {
    let cluster = Cluster::start().await;
    cluster.measure_commits(1..=3).await;
    advance_until_idle().await;
    let filter = RequestFilter::new(RequestKind::Get, ".checkpoint").with_client("sealer");
    let stall = cluster.store.intercept_requests(filter, Interception::Stall);
    let close_log = async {
        stall.wait_until_reached().await;
        cluster.log.mark_covered(FIRST, GENERATION, Coverage::All);
        cluster.log.close().await.unwrap();
        assert!(cluster.list_keys(".checkpoint").is_empty());
        drop(stall);
    };
    let sealer = cluster.create_sealer();
    assert_eq!(tokio::join!(sealer.seal(cluster.log.get_id()), close_log).0, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn header_from_before_the_seal_loses_no_commit() {
    for restart_count in 0..=3 {
        let mut cluster = Cluster::start().await;
        cluster.store_manifest(FIRST, |_| ());
        cluster.measure_commits(1..=3).await;
        cluster.isolate_owner();
        let key = cluster.list_keys("header").remove(0);
        let open_header = cluster.store.get_object(&key).unwrap();
        cluster.seal_and_read(FIRST).await.unwrap();
        advance_until_idle().await;
        cluster.store.set_object(&key, open_header);
        for index in 0..restart_count {
            cluster.restart_server(index).await;
        }
        // Only members that have restarted accept a fence.
        if restart_count < 3 {
            let error = cluster.seal_and_read(FIRST).await.unwrap_err();
            let is_expected = matches!(&error, LogError::Corrupt { key: it, .. } if *it == key);
            assert!(is_expected, "{error}");
            let (sealer, log_id) = (cluster.create_sealer(), cluster.log.get_id());
            sealer.salvage_log(log_id, "server".parse().unwrap()).await.unwrap();
        }
        assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=3));
    }
}

#[tokio::test(start_paused = true)]
async fn header_from_before_the_seal_is_reported_if_the_final_checkpoint_lacks_a_pack() {
    let mut cluster = Cluster::start().await;
    cluster.measure_commits(1..=3).await;
    cluster.isolate_owner();
    let key = cluster.list_keys("header").remove(0);
    let open_header = cluster.store.get_object(&key).unwrap();
    cluster.seal_and_read(FIRST).await.unwrap();
    advance_until_idle().await;
    cluster.store.set_object(&key, open_header);
    cluster.store.remove_object(&cluster.list_keys(".pack")[0]);
    for index in 0..3 {
        cluster.restart_server(index).await;
    }
    let error = cluster.seal_and_read(FIRST).await.unwrap_err();
    assert!(matches!(&error, LogError::Corrupt { key: actual, .. } if *actual == key), "{error}");
}

#[tokio::test(start_paused = true)]
async fn checkpoint_of_an_interrupted_seal_is_no_damage_after_all_members_have_restarted() {
    let (mut cluster, _) = start_with_uneven_replicas().await;
    let filter = RequestFilter::new(RequestKind::Put, ".checkpoint").with_client("sealer");
    let failure = cluster.store.intercept_requests(filter, Interception::LoseResponse);
    cluster.seal_and_read(FIRST).await.unwrap_err();
    drop(failure);
    assert_eq!(cluster.list_keys(".checkpoint").len(), 2);
    for index in 0..3 {
        cluster.restart_server(index).await;
    }
    assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=9));
}

#[tokio::test(start_paused = true)]
async fn header_from_before_the_ensemble_is_reported() {
    let cluster = Cluster::start_without_ensemble(Default::default(), 0).await;
    let key = cluster.list_keys("header").remove(0);
    let first_header = cluster.store.get_object(&key).unwrap();
    cluster.advise_ensemble(Some([0, 1, 2]));
    cluster.wait_for_ensemble(Some([0, 1, 2])).await;
    cluster.store_manifest(FIRST, |_| ());
    cluster.measure_commits(1..=3).await;
    cluster.isolate_owner();
    cluster.seal_and_read(FIRST).await.unwrap();
    cluster.store.set_object(&key, first_header);
    let error = cluster.seal_and_read(FIRST).await.unwrap_err();
    assert!(matches!(&error, LogError::Corrupt { key: actual, .. } if *actual == key), "{error}");
}

#[tokio::test(start_paused = true)]
async fn interrupted_seal_outlasts_the_loss_of_the_only_copy_of_an_unacknowledged_segment() {
    for (failed_key, interception, last_lsn) in [
        (".checkpoint", Interception::LoseResponse, 4),
        (".checkpoint", Interception::Fail, 3),
        (".pack", Interception::Fail, 3),
    ] {
        for is_disk_empty in [true, false] {
            let mut cluster = Cluster::start().await;
            cluster.measure_commits(1..=3).await;
            let older_disk = cluster.disks[2].create_snapshot();
            (0..2).for_each(|index| cluster.network.partition_hosts("owner", &get_host(index)));
            let append = cluster.append(FIRST, create_small_commit(4));
            tokio::time::timeout(Duration::from_millis(20), append).await.unwrap_err();
            cluster.isolate_owner();
            for index in 0..3 {
                cluster.restart_server(index).await;
            }
            let filter = RequestFilter::new(RequestKind::Put, failed_key).with_client("sealer");
            let failure = cluster.store.intercept_requests(filter, interception);
            cluster.seal_and_read(FIRST).await.unwrap_err();
            drop(failure);
            let disk = if is_disk_empty { SimulatedJournalDisk::default() } else { older_disk };
            cluster.restart_on_disk(2, disk).await;
            let commits = cluster.seal_and_read(FIRST).await.unwrap();
            assert_eq!(commits, create_small_commits(1..=last_lsn), "{failed_key}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn trim_keeps_no_stored_segment_of_a_log_on_an_ensemble() {
    let cluster = Cluster::start().await;
    cluster.measure_commits(1..=3).await;
    cluster.isolate_owner();
    let (sealer, log_id) = (cluster.create_sealer(), cluster.log.get_id());
    sealer.seal(log_id).await.unwrap();
    // During a change of its destination, the owner also writes its segments to the store.
    let end = cluster.get_stored_header().trim_position;
    cluster.store.set_object(&cluster.get_segment_key(end), "segment");
    cluster.store_manifest(FIRST, |manifest| manifest.mark_deleted());
    assert!(sealer.trim_sealed_log(log_id).await.unwrap());
    assert_eq!(cluster.list_keys(""), [format!("logs/{log_id}/header")]);
}
