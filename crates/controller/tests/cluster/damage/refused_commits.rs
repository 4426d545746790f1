//! Recovery without the current manifest, while a log still has the commits that a release has refused.

use futures::future::join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_manifest::Ownership;
use pagestore_types::{Commit, Lsn, Operation, RecordBatchBuilder, WriterToken};
use tokio::time::{Duration, sleep, timeout};

use super::{Snapshot, copy_objects};
use crate::{branches::add_value, harness::*};

#[tokio::test(start_paused = true)]
async fn a_commit_that_a_release_has_refused_does_not_return() {
    for later_commit_count in [0, 1] {
        let mut cluster = Cluster::start(1).await;
        let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
        let epoch = database.open_epoch(WriterToken(2)).await.unwrap().epoch;
        let older_objects = copy_objects(&cluster.store);
        let filter = RequestFilter::new(RequestKind::Put, ".copy");
        let stall = cluster.store.intercept_requests(filter, Interception::StallResponse);
        let send_commit = |lsn: u64| {
            let mut records = RecordBatchBuilder::default();
            records.push(0, Operation::Add { offset: 0, value: 100 });
            let (previous_lsn, lsn) = (Lsn(lsn - 1), Lsn(lsn));
            database.commit(
                epoch,
                Commit { previous_lsn, lsn, page_count: 1, batches: records.finish() },
            )
        };
        timeout(Duration::from_millis(100), join_all([2, 3].map(send_commit))).await.unwrap_err();
        database.detach().await.unwrap();
        assert!(matches!(cluster.get_manifest(id).await.ownership, Ownership::Released { .. }));
        sleep(Duration::from_millis(100)).await;
        // The log stays like this if its owner crashes before its next checkpoint.
        let mut log_objects = copy_objects(&cluster.store);
        log_objects.retain(|key, _| key.starts_with("logs/"));
        stall.release();
        for is_manifest_lost in [false, true] {
            let mut snapshot =
                Snapshot { objects: older_objects.clone(), start_count: 1, ..Snapshot::default() };
            snapshot.objects.retain(|key, _| !(is_manifest_lost && key.ends_with("/manifest")));
            snapshot.objects.extend(log_objects.clone());
            let findings = snapshot.accept_and_recover(false).await;
            assert!(findings.iter().all(|it| it.recovered_lsn == Some(Lsn(1))), "{findings:?}");
            assert_eq!(snapshot.read_version(id).await, Ok(1));
        }

        cluster.terminate_server(0).await;
        cluster.start_server(0);
        assert_eq!(database.open_writer().await.unwrap().get_durable_lsn(), Lsn(1));
        for _ in 0..later_commit_count {
            add_value(&database, [0], 1, 1).await;
        }
        cluster.crash_controller(CONTROLLER);
        cluster.terminate_server(0).await;

        let mut snapshot = Snapshot::default();
        snapshot.capture_state(&cluster);
        snapshot.objects.extend(log_objects);
        snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
        snapshot.run_recovery(false).await.unwrap();
        assert_eq!(snapshot.read_version(id).await, Ok(1 + later_commit_count));
    }
}
