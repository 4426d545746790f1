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
            let (first_version, addresses) =
                list_server_addresses(&reader).await.unwrap_or_default();
            // The handshake presents no process id, which a server without the store could not verify.
            let announce = async |address: String| {
                let connection = Connection::connect(&environment, &address, &token).await?;
                let send_announcement = |is_on_copy| {
                    let address = Some(own_address.clone());
                    let request =
                        ServerRequest::AnnounceController { process_id, address, is_on_copy };
                    connection.call_server::<u64>(DatabaseId(0), request, CALL_TIMEOUT)
                };
                let known_version = send_announcement(false).await?;
                // A server without the store cannot tell by itself that this controller runs on a copy.
                // Only a read that follows the server's reply proves it.
                if first_version < known_version
                    && reader
                        .read_head(HEAD_KEY)
                        .await
                        .is_ok_and(|it| it.head.version < known_version)
                {
                    send_announcement(true).await?;
                }
                Ok::<_, ApiError>(())
            };
            join_all(addresses.into_iter().map(announce)).await;
        }
        sleep(ANNOUNCEMENT_INTERVAL).await;
    }
}

/// Also returns the version of the head.
async fn list_server_addresses(reader: &CatalogReader) -> Result<(u64, Vec<String>), CatalogError> {
    let mut head = reader.read_head(HEAD_KEY).await?.head;
    let state = reader.load_state(&mut head).await?;
    Ok((head.version, state.servers.values().map(|server| server.address.clone()).collect()))
}
