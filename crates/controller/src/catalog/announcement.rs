//! Tells the servers that this controller may take over.
//!
//! A server keeps serving reads without a confirmation only while no controller can be active. It must
//! therefore know of a controller that is missing from its configuration.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::Bucket;
use pagestore_platform::Environment;
use pagestore_protocol::{Authenticator, Connection, control::ServerRequest};
use pagestore_types::{ApiError, ClusterId, DatabaseId};
use tokio::time::sleep;

use super::{CatalogError, format::HEAD_KEY, reader::CatalogReader};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns. It skips the rounds in which `is_active` holds, since the servers that can reach an
/// active controller know it.
pub(crate) async fn run_announcements(
    (bucket, cluster_id): (Bucket, ClusterId),
    environment: Environment,
    authenticator: Authenticator,
    own_address: String,
    is_active: impl Fn() -> bool,
) {
    let reader = CatalogReader { bucket, cluster_id };
    while let Some(process_id) = authenticator.get_process_id() {
        if !is_active() {
            let token = authenticator.get_admin_token().get_secret();
            // The handshake presents no process id, which a server without the store could not verify.
            let announce = async |address: String| {
                let connection = Connection::connect(&environment, &address, &token).await?;
                let request = ServerRequest::AnnounceController {
                    process_id,
                    address: Some(own_address.clone()),
                };
                connection.call_server::<()>(DatabaseId(0), request, CALL_TIMEOUT).await?;
                Ok::<_, ApiError>(())
            };
            let addresses = list_server_addresses(&reader).await.unwrap_or_default();
            join_all(addresses.into_iter().map(announce)).await;
        }
        sleep(ANNOUNCEMENT_INTERVAL).await;
    }
}

async fn list_server_addresses(reader: &CatalogReader) -> Result<Vec<String>, CatalogError> {
    let state = reader.load_state(&mut reader.read_head(HEAD_KEY).await?.head).await?;
    Ok(state.servers.values().map(|server| server.address.clone()).collect())
}
