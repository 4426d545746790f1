//! Recovery of a database whose unflushed commits are spread over the logs of three generations.

use std::time::Duration;

use pagestore_manifest::{get_manifest_key, read_existing_manifest};
use pagestore_types::{DatabaseId, LogId, WriterEpoch};

use super::{CLEANUP_DURATION, Snapshot, mixed_cluster::read_version, run_paused};
use crate::branches::add_value;

/// Returns a crashed cluster in which the log at index `i` has the commit with LSN `i + 1`.
fn create_chain() -> (Snapshot, DatabaseId, Vec<LogId>, WriterEpoch) {
    let (mut snapshot, mut database_id) = (Snapshot::default(), None);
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
                    add_value(&database, [0], 1, 1).await;
                    database
                }
            };
            let epoch = database.get_status().await.unwrap().writer_epoch;
            snapshot.capture_state(&cluster);
            let stored = read_existing_manifest(&cluster.bucket, database.get_id()).await.unwrap();
            (database.get_id(), stored.manifest.list_log_streams(), epoch)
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
    let (intact, id, log_ids, last_epoch) = create_chain();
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
