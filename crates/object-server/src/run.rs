//! Runs the object server as a process.

use pagestore_platform::Environment;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{ObjectServer, ObjectServerConfig, StartError};

/// Serves until SIGTERM or SIGINT.
pub fn run(config: ObjectServerConfig) -> Result<(), StartError> {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "cannot raise the limit on file descriptors");
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(StartError::Runtime)?.block_on(async {
        let mut terminate = signal(SignalKind::terminate()).map_err(StartError::Runtime)?;
        let mut interrupt = signal(SignalKind::interrupt()).map_err(StartError::Runtime)?;
        let server = ObjectServer::start(config, &Environment::system()).await?;
        tracing::info!(address = server.get_address(), "the object server is listening");
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        server.shut_down().await;
        Ok(())
    })
}
