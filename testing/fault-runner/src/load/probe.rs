//! Requests to one server without routing or retries. They reach former owners, and they expose
//! the refusals that the client library hides.

use std::time::Duration;

use pagestore_client::{ApiError, ClientConfig, ServerId, ServerInfo};
use pagestore_protocol::{Connection, Request, Response};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Exceeds the longest pause, so that a server answers requests that it received while suspended.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Probe {
    pub server_id: ServerId,
    address: String,
    config: ClientConfig,
    connection: Mutex<Option<Connection>>,
}

impl Probe {
    pub fn new(server: ServerInfo, config: &ClientConfig) -> Self {
        let (server_id, address) = (server.id, server.address);
        Self { server_id, address, config: config.clone(), connection: None.into() }
    }

    pub async fn send_request(&self, request: Request) -> Result<Response, ApiError> {
        let open_connection =
            self.connection.lock().clone().filter(|connection| !connection.is_closed());
        let connection = match open_connection {
            Some(connection) => connection,
            None => {
                let ClientConfig { environment, token, .. } = &self.config;
                let connection = Connection::connect(environment, &self.address, token).await?;
                self.connection.lock().insert(connection).clone()
            }
        };
        connection.send(&request, Instant::now() + PROBE_TIMEOUT).await
    }
}
