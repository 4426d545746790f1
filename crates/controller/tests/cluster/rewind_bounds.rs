//! The change feed's `max_rewind_lsn` in a manifest that has not recorded the rewind itself.

use pagestore_manifest::{Manifest, get_manifest_key};
use pagestore_types::{DatabaseId, Lsn, VersionQuery, envelope::StoredFormat};

use crate::{branches::add_value, finalization::start_unfinalized_cluster, harness::*};

const REWIND_LSN: Lsn = Lsn(3);

pub async fn create_rewound_database(cluster: &Cluster) -> DatabaseId {
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.verify().await;
    assert_eq!(counter.database.rewind_to_version(VersionQuery::Lsn(Lsn(1))).await, Ok(REWIND_LSN));
    counter.id
}

/// Checks that the bound includes the rewind, and does not follow later commits.
pub async fn check_rewind_bound(cluster: &Cluster) {
    let database = cluster.client.open_database(parse_name("orders")).await.unwrap();
    database.flush().await.unwrap();
    for _ in 0..2 {
        add_value(&database, [0], 1, 1).await;
        database.flush().await.unwrap();
        let changes = database.read_changes(Lsn(2), Default::default()).await.unwrap();
        assert_eq!(changes.max_rewind_lsn, REWIND_LSN);
    }
}

#[tokio::test(start_paused = true)]
async fn an_undeleted_database_does_not_deny_a_rewind() {
    let cluster = Cluster::start(1).await;
    cluster.client.delete_database(create_rewound_database(&cluster).await).await.unwrap();
    cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
    check_rewind_bound(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_finalized_cluster_does_not_deny_an_earlier_rewind() {
    let (cluster, _) = start_unfinalized_cluster().await;
    let id = create_rewound_database(&cluster).await;
    cluster.client.move_database(id, get_server_id(1)).await.unwrap();
    cluster.client.finalize_cluster().await.unwrap();
    cluster.client.move_database(id, get_server_id(0)).await.unwrap();
    check_rewind_bound(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_manifest_of_release_0_4_0_without_a_bound_does_not_deny_a_rewind() {
    let cluster = Cluster::start(1).await;
    let id = create_rewound_database(&cluster).await;
    cluster.client.open_database(id).await.unwrap().detach().await.unwrap();
    let manifest = Manifest { max_rewind_lsn: Lsn::ZERO, ..cluster.get_manifest(id).await };
    cluster.store.set_object(&get_manifest_key(id), manifest.encode());
    check_rewind_bound(&cluster).await;
}
