//! A recovery that is interrupted, or that runs beside a page server or an unfinished restore.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_manifest::{get_layer_prefix, get_manifest_key};
use pagestore_recovery::RecoveryError;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{mixed_cluster::*, run_paused, snapshot::*};
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn recovery_beside_a_page_server_changes_no_manifest() {
    let mut cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    cluster.crash_controller(CONTROLLER);
    let listing = RequestFilter::new(RequestKind::List, get_layer_prefix(counter.id));
    let stall =
        cluster.store.intercept_requests(listing.with_client("recovery"), Interception::Stall);
    let commits = async {
        stall.wait_until_reached().await;
        // The seal has fenced the server, which restarts itself with a new log.
        counter.verify().await;
        counter.database.flush().await.unwrap();
        counter.verify().await;
        stall.release();
    };
    let (result, ()) = tokio::join!(recover_cluster(&cluster, false, None), commits);
    assert!(matches!(result, Err(RecoveryError::ServerRunning(_))), "{result:?}");
    assert_eq!(cluster.store.list_keys("replaced/"), [""; 0]);
    cluster.start_controller(CONTROLLER).await;
    counter.verify().await;
}

#[test]
fn recovery_beside_a_page_server_loses_no_commit_at_any_step() {
    for request_count in 0.. {
        let is_finished = run_paused(async {
            let mut cluster = Cluster::start(1).await;
            let mut counter = cluster.create_counter("orders", 0).await;
            let other = cluster.create_counter("other", 0).await;
            other.database.flush().await.unwrap();
            other.database.detach().await.unwrap();
            cluster.crash_controller(CONTROLLER);
            for key in [&get_manifest_key(other.id), "catalog/head"] {
                cluster.bucket.delete(&[key.to_owned()]).await.unwrap();
            }
            // The recovery first waits for one lease of a controller.
            let start_time =
                Instant::now() + Duration::from_secs(2) + STORE_LATENCY * request_count;
            let recovery = async {
                let result = recover_cluster(&cluster, false, None).await;
                (result, Instant::now() < start_time)
            };
            let commits = async {
                sleep_until(start_time).await;
                counter.verify().await;
                counter.database.flush().await.unwrap();
                counter.verify().await;
            };
            let ((result, is_finished), ()) = tokio::join!(recovery, commits);
            println!("case: {request_count}, {result:?}");
            assert!(matches!(result, Ok(_) | Err(RecoveryError::ServerRunning(_))), "{result:?}");
            cluster.kill_server(0).await;
            let findings = recover_cluster(&cluster, false, None).await.unwrap();
            assert!(findings.iter().all(|it| it.database_id != Some(counter.id)), "{findings:?}");
            cluster.start_controller(CONTROLLER).await;
            cluster.start_server_with(0, |_| {});
            counter.verify().await;
            assert_eq!(read_version(&cluster, other.id).await, Ok(1));
            is_finished
        });
        if is_finished {
            break;
        }
    }
}

#[test]
fn the_run_after_an_interrupted_recovery_reports_every_loss() {
    let mut damaged = run_paused(MixedCluster::create());
    let objects = &mut damaged.snapshot.objects;
    objects.retain(|key, _| !(key.starts_with("logs/") && key.ends_with(".copy")));
    let segment_key = objects.keys().filter(|key| key.ends_with(".segment")).nth_back(3).cloned();
    let manifest_key = get_manifest_key(damaged.databases["branch"].0);
    for key in [&segment_key.unwrap(), &manifest_key, "catalog/head", "cluster"] {
        objects.remove(key);
    }
    sweep_interruptions(&damaged, false);
}

#[test]
fn the_run_after_an_interrupted_recovery_of_every_manifest_finishes_it() {
    let intact = run_paused(MixedCluster::create());
    for is_catalog_lost in [false, true] {
        let mut damaged = intact.clone();
        damaged.snapshot.objects.retain(|key, _| {
            !(key.ends_with("/manifest")
                || key == "cluster"
                || is_catalog_lost && key.starts_with("catalog"))
        });
        sweep_interruptions(&damaged, is_catalog_lost);
    }
}

#[test]
fn concurrent_recoveries_lose_no_more_than_one() {
    let mut damaged = run_paused(MixedCluster::create());
    let objects = &mut damaged.snapshot.objects;
    objects.retain(|key, _| !(key.starts_with("logs/") && key.ends_with(".copy")));
    let segment_key = objects.keys().filter(|key| key.ends_with(".segment")).nth_back(3).cloned();
    let manifest_key = get_manifest_key(damaged.databases["branch"].0);
    for key in [&segment_key.unwrap(), &manifest_key, "catalog/head", "cluster"] {
        objects.remove(key);
    }
    let mut recovered = damaged.clone();
    let expected = run_paused(recovered.snapshot.run_recovery(false)).unwrap();
    let expected_versions = run_paused(recovered.read_versions(Duration::ZERO));
    for request_count in 0.. {
        let mut raced = damaged.clone();
        let (mut findings, is_finished) = run_paused(async {
            let cluster = raced.snapshot.create_cluster();
            let start_time = Instant::now() + STORE_LATENCY * request_count;
            let run_recovery = async |start_time| {
                sleep_until(start_time).await;
                (recover_cluster(&cluster, false, None).await, Instant::now())
            };
            let ((first, end_time), (second, _)) =
                tokio::join!(biased; run_recovery(Instant::now()), run_recovery(start_time));
            println!("case: {request_count}, {:?}", [&first, &second].map(|it| it.as_ref().err()));
            raced.snapshot.capture_state(&cluster);
            (Vec::from_iter([first, second].into_iter().flatten().flatten()), end_time < start_time)
        });
        findings.extend(run_paused(raced.snapshot.run_recovery(false)).unwrap());
        for lost in expected.iter().filter(|finding| finding.recovered_lsn.is_some()) {
            let mut results = findings.iter().map(|it| (it.database_id, it.recovered_lsn));
            let result = (lost.database_id, lost.recovered_lsn);
            assert!(results.any(|it| it == result), "{request_count}: {lost:?}, {findings:?}");
        }
        assert_eq!(run_paused(raced.read_versions(Duration::ZERO)), expected_versions);
        if is_finished {
            break;
        }
    }
}

#[test]
fn recovery_after_an_erasure_in_a_sealed_log_loses_no_commit() {
    for lost_suffix in ["/manifest", ".delta"] {
        run_paused(async {
            let mut cluster = Cluster::start(1).await;
            let counters = cluster.create_counters(2, 0).await;
            cluster.kill_server(0).await;
            cluster.store.set_object(&get_manifest_key(counters[0].id), "damaged");
            cluster.start_server(0);
            sleep(Duration::from_secs(60)).await;
            cluster.crash_controller(CONTROLLER);
            cluster.kill_server(0).await;
            let mut keys = cluster.store.list_keys(&format!("databases/{}/", counters[1].id));
            keys.retain(|key| key.ends_with(lost_suffix));
            let content = cluster.store.get_object(&keys[0]).unwrap();
            cluster.store.remove_object(&keys[0]);
            recover_cluster(&cluster, false, None).await.unwrap();
            if lost_suffix == ".delta" {
                cluster.store.set_object(&keys[0], content);
            }
            cluster.start_controller(CONTROLLER).await;
            cluster.start_server_with(0, |_| {});
            for counter in counters {
                counter.check_value().await.unwrap();
            }
        });
    }
}

/// Interrupts the recovery of `damaged`, which must lack its marker, after each of its writes.
fn sweep_interruptions(damaged: &MixedCluster, is_catalog_lost: bool) {
    let mut recovered = damaged.clone();
    let expected = run_paused(recovered.snapshot.run_recovery(false)).unwrap();
    // Without the catalog, a lost tombstone stays unknown.
    let remaining = run_paused(recovered.snapshot.run_recovery(false)).unwrap();
    assert!(is_catalog_lost || remaining.is_empty(), "{remaining:?}");
    assert!(remaining.iter().all(|finding| finding.database_name.is_none()), "{remaining:?}");
    let mut previous_objects = Objects::new();
    for request_count in 0.. {
        let mut interrupted = damaged.clone();
        let is_finished = run_paused(async {
            let cluster = interrupted.snapshot.create_cluster();
            let interruption = async {
                wait_until(async || cluster.store.get_object("cluster").is_some()).await;
                sleep(STORE_LATENCY * request_count).await;
            };
            let recovery = create_recovery(&cluster, false);
            let is_finished = tokio::select! {
                biased;
                () = interruption => false,
                _ = recovery.recover_cluster(None) => true,
            };
            interrupted.snapshot.capture_state(&cluster);
            is_finished
        });
        if interrupted.snapshot.objects != previous_objects {
            previous_objects = interrupted.snapshot.objects.clone();
            let findings = run_paused(interrupted.snapshot.run_recovery(false)).unwrap();
            for lost in expected.iter().filter(|finding| finding.recovered_lsn.is_some()) {
                let mut results = findings.iter().map(|it| (it.database_id, it.recovered_lsn));
                let result = (lost.database_id, lost.recovered_lsn);
                assert!(results.any(|it| it == result), "{request_count}: {lost:?}, {findings:?}");
            }
            assert_eq!(run_paused(interrupted.snapshot.run_recovery(false)).unwrap(), remaining);
            let versions = run_paused(interrupted.read_versions(Duration::ZERO));
            assert!(versions.values().all(Result::is_ok), "{request_count}: {versions:?}");
            interrupted.check_versions(&versions, &findings).unwrap();
        }
        if is_finished {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_does_not_finish_an_interrupted_restore() {
    let cluster = Cluster::start(1).await;
    let counter = cluster.create_counter("orders", 0).await;
    add_flushed_commit(&counter.database).await;
    add_flushed_commit(&counter.database).await;
    let uploads = RequestFilter::new(RequestKind::Put, "-1.delta").with_client("backup");
    let stall = cluster.store.intercept_requests(uploads, Interception::Stall);
    timeout(Duration::from_secs(2), prepare_restore(&cluster, "orders").await).await.unwrap_err();
    assert!(stall.get_match_count() > 0);
    let mut intact = Snapshot::default();
    intact.capture_state(&cluster);
    let layer_key = intact.objects.keys().find(|key| key.contains("/1000000-")).unwrap();
    let id = layer_key.split('/').nth(1).unwrap().parse().unwrap();
    assert_eq!(intact.clone().run_recovery(false).await.unwrap(), []);

    intact.objects.remove(&get_manifest_key(id));
    intact.run_recovery(false).await.unwrap();
    let manifest = intact.create_cluster().get_manifest(id).await;
    assert_eq!((manifest.owner.generation.0, manifest.layers.inline.len()), (0, 0));
}
