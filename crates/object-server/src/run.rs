//! Runs the object server as a process.

use pagestore_node::ProcessSignals;
use pagestore_platform::{Environment, raise_descriptor_limit};

use crate::{ObjectServer, ObjectServerConfig, StartError};

/// Serves until SIGTERM or SIGINT.
pub fn run(config: ObjectServerConfig) -> Result<(), StartError> {
    raise_descriptor_limit().map_err(StartError::Process)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(StartError::Process)?.block_on(async {
        let mut signals = ProcessSignals::install().map_err(StartError::Process)?;
        let server = ObjectServer::start(config, &Environment::system()).await?;
        tracing::info!(address = server.get_address(), "the object server is listening");
        signals.wait_for_termination().await;
        tracing::info!("shutting down");
        server.shut_down().await;
        Ok(())
    })
}
