//! The recovery of the marker together with the objects that name its cluster.

use pagestore_recovery::RecoveryError;
use pagestore_store_identity::ClusterMarker;
use pagestore_types::envelope::{FormatLevel, StoredFormat};

use super::{check_all_right, run_paused, snapshot::*};

fn decode_marker(snapshot: &Snapshot) -> ClusterMarker {
    ClusterMarker { nonce: 0, ..ClusterMarker::decode(&snapshot.objects["cluster"]).unwrap() }
}

#[test]
fn recovery_keeps_the_cluster_id_and_the_format_level() {
    for level in [FormatLevel::MIN_WRITABLE, FormatLevel::LATEST] {
        let (mut snapshot, _) = run_paused(Snapshot::create(level));
        let expected = decode_marker(&snapshot);
        snapshot.objects.retain(|key, _| key != "cluster" && key != "catalog/head");
        run_paused(snapshot.run_recovery(false)).unwrap();
        assert_eq!(decode_marker(&snapshot), expected);
        check_all_right(run_paused(snapshot.run_cluster()), "after a recovery").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_asks_for_a_cluster_id_that_no_object_shows() {
    let (mut snapshot, _) = Snapshot::create(FormatLevel::LATEST).await;
    let expected = decode_marker(&snapshot);
    snapshot.objects.retain(|key, _| key.starts_with("databases/") || key.starts_with("logs/"));
    let objects = snapshot.objects.clone();
    let result = snapshot.run_recovery(false).await;
    assert!(matches!(result, Err(RecoveryError::UnknownClusterId(_))), "{result:?}");
    assert!(snapshot.objects == objects);

    let cluster = snapshot.create_cluster();
    recover_cluster(&cluster, false, Some(expected.cluster_id)).await.unwrap();
    snapshot.capture_state(&cluster);
    assert_eq!(decode_marker(&snapshot), expected);
}
