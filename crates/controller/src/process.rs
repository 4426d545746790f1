//! Runs a controller as an operating system process.

use axum::Router;
use pagestore_bucket::Bucket;
use pagestore_node::ProcessSignals;
use pagestore_platform::{RuntimeConfig, Runtimes, raise_descriptor_limit};
use tokio::net::lookup_host;

use crate::{ControllerError, ControllerOptions, ControllerServices, RouterContext, start};

/// A connection stays on one reactor, so an HTTP read wakes no other thread of this process.
const MAX_REACTOR_COUNT: usize = 8;

/// Blocks until SIGTERM or SIGINT.
pub fn run(
    options: ControllerOptions,
    create_router: impl FnOnce(RouterContext) -> Router,
) -> Result<(), ControllerError> {
    let ControllerOptions { config, security, bucket } = options;
    let authenticator = security.load_authenticator()?;
    raise_descriptor_limit()?;
    let runtimes = Runtimes::start(RuntimeConfig {
        reactor_count: RuntimeConfig::default().reactor_count.min(MAX_REACTOR_COUNT),
        pins_threads: false,
        foreground_thread_count: 2,
        background_thread_count: 1,
    })?;
    let reactors = runtimes.get_reactors().to_vec();
    runtimes.block_on(async {
        let mut addresses = (lookup_host(config.listen.clone()).await)
            .map_err(|source| ControllerError::Listen { address: config.listen.clone(), source })?;
        addresses.try_for_each(|address| security.check_listen_address(address))?;
        let environment = security.create_environment()?;
        let (bucket, catalog_bucket) = (Bucket::connect(&bucket)?, Bucket::connect(&bucket)?);

        let mut signals = ProcessSignals::install()?;
        let services =
            ControllerServices { environment, bucket, catalog_bucket, authenticator, reactors };
        let controller = tokio::select! {
            biased;
            controller = start(config, services, create_router) => controller?,
            _ = signals.wait_for_termination() => return Ok(()),
        };
        controller.run_until(signals.wait_for_termination()).await
    })
}
