//! Requests that need an attach, when there is no memory for them to wait.

use std::time::Duration;

use pagestore_protocol::{Request, control::ServerRequest};
use pagestore_types::{DatabaseId, ErrorCode, Lsn};
use tokio::time::sleep;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_request_without_memory_to_wait_is_refused_but_its_attach_is_queued() {
    let create_requests: [fn(DatabaseId) -> Request; 5] = [
        |id| create_read(id, 1, [0]),
        |id| create_commit(id, 1, 1),
        create_open_writer,
        |database_id| Request::GetStatus { database_id },
        |id| create_control(id, ServerRequest::ListWrittenPages { first_page: 0, lsn: Lsn::ZERO }),
    ];
    let node = TestServer::start_simulated(|settings| settings.wait_memory_bytes = 1).await;
    let (busy_id, mut client) = (node.create_manifest().await, node.connect().await);
    // A request that exceeds the capacity is admitted while no other waits.
    client.send(create_read(busy_id, 1, [0])).await;
    for create_request in create_requests {
        let id = node.create_manifest().await;
        let refusal = client.call(create_request(id)).await;
        assert_error(refusal, ErrorCode::Throttled, "waiting_request_bytes");
        sleep(Duration::from_secs(1)).await;
        assert!(node.server.get_engine().get_attachment(id).is_some());
    }
}
