//! Recovery of a database whose unflushed commits are spread over the logs of three generations.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_manifest::{get_manifest_key, read_existing_manifest};
use pagestore_types::{DatabaseId, LogId, Lsn, WriterEpoch};

use super::{CLEANUP_DURATION, Snapshot, copy_objects, mixed_cluster::read_version, run_paused};
use crate::{branches::add_value, harness::Cluster};

/// Returns a crashed cluster in which the log at index `i` has a writer epoch and, if `i` is below
/// `commit_count`, the commit with LSN `i + 1`.
///
/// With `has_late_objects`, each fenced owner has stored a further commit in a segment above the seal.
fn create_chain(
    commit_count: u64,
    has_late_objects: bool,
) -> (Snapshot, DatabaseId, Vec<LogId>, WriterEpoch) {
    let (mut snapshot, mut database_id, mut late_objects) = (Snapshot::default(), None, Vec::new());
    loop {
        let (id, streams, epoch) = run_paused(async {
            let mut cluster = snapshot.create_cluster();
            cluster.start_controller(crate::harness::CONTROLLER).await;
            cluster.start_server_with(0, |options| options.disk = Some(snapshot.disks[0].clone()));
            tokio::time::sleep(Duration::from_secs(2)).await;
            let database = match database_id {
                None => cluster.create_counter("orders", 0).await.database,
                Some(id) => {
                    let database = cluster.client.open_database(id).await.unwrap();
                    if database.get_status().await.unwrap().durable_lsn.0 < commit_count {
                        add_value(&database, [0], 1, 1).await;
                    } else {
                        database.open_writer().await.unwrap();
                    }
                    database
                }
            };
            let epoch = database.get_status().await.unwrap().writer_epoch;
            snapshot.capture_state(&cluster);
            let stored = read_existing_manifest(&cluster.bucket, database.get_id()).await.unwrap();
            for (key, content) in late_objects.drain(..) {
                snapshot.objects.entry(key).or_insert(content);
            }
            if has_late_objects {
                add_value(&database, [0], 100, 1).await;
                late_objects.extend(copy_objects(&cluster.store).into_iter().filter(|(key, _)| {
                    (key.ends_with(".copy") || key.ends_with(".segment"))
                        && !snapshot.objects.contains_key(key)
                }));
                assert!(!late_objects.is_empty());
            }
            (database.get_id(), stored.manifest.owner.list_log_streams(), epoch)
        });
        database_id = Some(id);
        assert_eq!(streams.len() as u64, snapshot.start_count);
        if streams.len() == 3 {
            return (snapshot, id, streams.iter().map(|stream| stream.log_id).collect(), epoch);
        }
    }
}

#[test]
fn recovery_keeps_the_commits_before_the_first_lost_log_and_fences_the_writer() {
    check_recovery_of_chain(false);
}

#[test]
fn recovery_discards_the_commits_that_a_fenced_owner_has_sent_after_the_seal() {
    check_recovery_of_chain(true);
}

#[test]
fn recovery_adds_no_commit_of_a_writer_that_a_later_owner_has_fenced() {
    let (mut snapshot, id, log_ids, _) = create_chain(1, true);
    snapshot.objects.remove(&format!("logs/{}/header", log_ids[0])).unwrap();
    run_paused(snapshot.run_recovery(false)).unwrap();
    run_paused(async {
        let mut cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        assert_eq!(read_version(&cluster, id).await, Ok(1));
    });
}

#[test]
fn recovery_keeps_a_copy_of_an_intact_log_whose_commits_it_discards() {
    let (mut snapshot, _, log_ids, _) = create_chain(3, false);
    snapshot.objects.retain(|key, _| !key.contains(&log_ids[0].to_string()));
    let mut expected = snapshot.objects.clone();
    expected.retain(|key, _| key.starts_with("logs/") && key.ends_with(".segment"));
    run_paused(snapshot.run_recovery(false)).unwrap();
    for (key, content) in &expected {
        let is_copy = |(other, copy): (&String, _)| {
            other.starts_with("replaced/") && other.ends_with(key) && copy == content
        };
        assert!(snapshot.objects.iter().any(is_copy), "{key}");
    }
}

/// Returns a cluster with LSN 1 in a layer and LSN 2 in a log, after `crash_count` crashes without a flush.
/// The last owner has opened a writer. It also returns the first log.
async fn create_crashed_owners(crash_count: usize) -> (Snapshot, DatabaseId, LogId) {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    counter.increment().await.unwrap();
    let log_id = cluster.get_manifest(counter.id).await.owner.list_log_streams()[0].log_id;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    for index in 1..=crash_count {
        let mut cluster = snapshot.create_cluster();
        let uploads = RequestFilter::new(RequestKind::Put, ".delta");
        let _stall = cluster.store.intercept_requests(uploads, Interception::Stall);
        snapshot.start_nodes(&mut cluster).await.unwrap();
        let database = cluster.client.open_database(counter.id).await.unwrap();
        database.get_status().await.unwrap();
        if index == crash_count {
            database.open_writer().await.unwrap();
        }
        snapshot.capture_state(&cluster);
    }
    (snapshot, counter.id, log_id)
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_keeps_a_log_that_several_idle_owners_have_inherited() {
    let (mut snapshot, id, _) = create_crashed_owners(3).await;
    snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
    snapshot.run_recovery(false).await.unwrap();
    assert_eq!(snapshot.read_version(id).await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn a_lost_log_is_reported_although_objects_of_its_database_return_only_later() {
    let (intact, id, log_id) = create_crashed_owners(1).await;
    for suffixes in [&[".delta"][..], &[".delta", "manifest"]] {
        let mut snapshot = intact.clone();
        let is_absent = |key: &String, _: &mut _| suffixes.iter().any(|it| key.ends_with(it));
        let absent_objects = Vec::from_iter(snapshot.objects.extract_if(.., is_absent));
        snapshot.objects.retain(|key, _| !key.contains(&log_id.to_string()));
        let mut findings = snapshot.run_recovery(false).await.unwrap();
        snapshot.objects.extend(absent_objects);
        findings.extend(snapshot.run_recovery(false).await.unwrap());
        findings.retain(|finding| finding.database_id == Some(id));
        assert!(findings.iter().any(|it| it.recovered_lsn == Some(Lsn(1))), "{findings:?}");
        assert_eq!(snapshot.run_recovery(false).await.unwrap(), []);
        assert_eq!(snapshot.read_version(id).await, Ok(1));
    }
}

fn check_recovery_of_chain(has_late_objects: bool) {
    let (intact, id, log_ids, last_epoch) = create_chain(3, has_late_objects);
    let mut cases = vec![(vec![get_manifest_key(id)], 3), (vec![format!("databases/{id}/")], 3)];
    for (index, log_id) in log_ids.iter().enumerate() {
        cases.push((vec![format!("logs/{log_id}/header")], 3));
        cases.push((vec![format!("logs/{log_id}/")], index as u64));
    }
    cases.push((vec![format!("logs/{}/", log_ids[1]), get_manifest_key(id)], 1));
    cases.push((log_ids.iter().map(|log_id| format!("logs/{log_id}/header")).collect(), 3));
    for (lost_prefixes, expected_lsn) in cases {
        println!("case: {lost_prefixes:?}");
        let mut snapshot = intact.clone();
        snapshot.objects.retain(|key, _| !lost_prefixes.iter().any(|it| key.starts_with(it)));
        let findings = run_paused(snapshot.run_recovery(false)).unwrap();
        let mut reported_lsns =
            Vec::from_iter(findings.iter().filter_map(|it| Some(it.recovered_lsn?.0)));
        reported_lsns.dedup();
        assert_eq!(reported_lsns, [expected_lsn], "{findings:?}");
        assert_eq!(run_paused(snapshot.run_recovery(false)).unwrap(), []);
        for (lsn, idle_duration) in
            (expected_lsn + 1..).zip([Duration::ZERO, CLEANUP_DURATION, Duration::ZERO])
        {
            run_paused(async {
                let mut cluster = snapshot.create_cluster();
                snapshot.start_nodes(&mut cluster).await.unwrap();
                let database = cluster.client.open_database(id).await.unwrap();
                assert!(database.get_status().await.unwrap().writer_epoch > last_epoch);
                add_value(&database, [0], 1, 1).await;
                assert_eq!(read_version(&cluster, id).await, Ok(lsn));
                tokio::time::sleep(idle_duration).await;
                snapshot.capture_state(&cluster);
            });
        }
    }
}
