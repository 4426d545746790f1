//! Runs a controller as an operating system process.

use axum::Router;
use pagestore_bucket::{Bucket, verify_cluster};
use pagestore_node::ProcessSignals;
use pagestore_platform::raise_descriptor_limit;
use tokio::{net::lookup_host, runtime};

use crate::{ControllerError, ControllerOptions, ControllerServices, RouterContext, start};

/// The controller's own work needs one thread. The others serve the HTTP API.
const MAX_THREAD_COUNT: usize = 8;

/// Blocks until SIGTERM or SIGINT.
pub fn run(
    options: ControllerOptions,
    create_router: impl FnOnce(RouterContext) -> Router,
) -> Result<(), ControllerError> {
    let ControllerOptions { config, security, bucket } = options;
    let authenticator = security.load_authenticator()?;
    raise_descriptor_limit()?;
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    let runtime =
        runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    runtime.block_on(async {
        let mut addresses = (lookup_host(config.listen.clone()).await)
            .map_err(|source| ControllerError::Listen { address: config.listen.clone(), source })?;
        addresses.try_for_each(|address| security.check_listen_address(address))?;
        let environment = security.create_environment()?;
        let bucket = Bucket::connect(&bucket)?;
        let cluster_id = verify_cluster(&bucket, &environment).await?;

        let mut signals = ProcessSignals::install()?;
        let services = ControllerServices { environment, bucket, authenticator };
        let controller = start(config, services, create_router).await?;
        tracing::info!(%cluster_id, address = controller.get_local_address(), "controller started");
        controller.run_until(signals.wait_for_termination()).await
    })
}
