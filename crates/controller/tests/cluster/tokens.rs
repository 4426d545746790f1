//! The token generations of the catalog.

use std::time::Duration;

use pagestore_client::{Access, ErrorCode};
use pagestore_protocol::control::ControllerRequest;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn revocation_works_after_any_accepted_token_generation() {
    let cluster = Cluster::start(1).await;
    let database_id = cluster.create_counter("a", 0).await.id;
    let refusal = Some(ErrorCode::InvalidArgument);
    for (token_generation, expected) in
        [(u64::MAX, refusal), (i64::MAX as u64, refusal), ((1 << 62) - 1, None)]
    {
        let request = ControllerRequest::RevokeTokens { database_id, token_generation };
        let result = cluster.call_controller::<()>(CONTROLLER, request).await;
        assert_eq!(get_error_code(result), expected, "{token_generation}");
        let issue = cluster.client.issue_token(database_id, Access::Read, Duration::from_secs(600));
        let client = create_client(&cluster.network, issue.await.unwrap().token.expose());
        let database = client.open_database(database_id).await.unwrap();
        database.get_status().await.unwrap();
        cluster.client.revoke_tokens(database_id).await.unwrap();
        assert_eq!(get_error_code(database.get_status().await), Some(ErrorCode::Unauthenticated));
    }
}
