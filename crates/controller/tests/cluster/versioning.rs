//! Versioning that is turned on during a purge.

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_manifest::get_layer_prefix;
use pagestore_types::ErrorCode;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_purge_fails_if_versioning_starts_before_its_layers_are_deleted() {
    for (is_undeleted, has_versioning) in [(false, false), (false, true), (true, true)] {
        let mut cluster = Cluster::new();
        cluster.is_store_third_party = true;
        let cluster = cluster.start_nodes(1).await;
        let counter = cluster.create_counter("orders", 0).await;
        counter.database.flush().await.unwrap();
        let (mut id, prefix) = (counter.id, get_layer_prefix(counter.id));
        if is_undeleted {
            cluster.client.delete_database(id).await.unwrap();
            let undelete = cluster.client.undelete_database(parse_name("orders"), None, None);
            id = undelete.await.unwrap().id;
        }
        let filter = RequestFilter::new(RequestKind::Delete, ".delta");
        let stall = cluster.store.intercept_requests(filter, Interception::Stall);
        let enable_versioning = async {
            stall.wait_until_reached().await;
            has_versioning.then(|| cluster.store.enable_versioning());
            stall.release();
        };
        let purge = async {
            let result = cluster.client.purge_database(id).await;
            (get_error_code(result), cluster.store.list_keys(&prefix))
        };
        let expected_code = has_versioning.then_some(ErrorCode::PermissionDenied);
        assert_eq!(futures::join!(purge, enable_versioning).0, (expected_code, Vec::new()));
    }
}
