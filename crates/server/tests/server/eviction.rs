//! After the `evict` request, no answer depends on an object that only the server's memory has.

use pagestore_protocol::control::ServerRequest;
use pagestore_types::ErrorCode;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn an_eviction_reports_a_lost_or_corrupt_manifest_or_layer_list() {
    for (suffix, is_lost) in
        [(".list", true), (".list", false), ("/manifest", true), ("/manifest", false)]
    {
        let node = TestServer::start_simulated(|settings| {
            settings.storage.layer_list_length = 2;
            settings.storage.max_concurrent_compactions = 0;
        })
        .await;
        let (id, mut client) = (node.create_database(1).await, node.connect().await);
        for lsn in 2..8 {
            client.call(create_commit(id, lsn, 1)).await.unwrap();
            client.call(create_control(id, ServerRequest::Flush)).await.unwrap();
        }
        client.call(create_control(id, ServerRequest::Evict)).await.unwrap();
        let mut keys = node.store.list_keys(&format!("databases/{id}/"));
        keys.retain(|key| key.ends_with(suffix));
        keys.iter().for_each(|key| match is_lost {
            true => node.store.remove_object(key),
            false => node.store.corrupt_object(key, 20),
        });
        let outcome = client.call(create_control(id, ServerRequest::Evict)).await;
        assert_error(outcome, ErrorCode::DataCorrupt, suffix);
    }
}
