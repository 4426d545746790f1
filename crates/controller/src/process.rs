//! Runs a controller as an operating system process.

use std::{env, sync::Arc};

use axum::Router;
use pagestore_bucket::Bucket;
use pagestore_node::ProcessSignals;
use pagestore_platform::{NameResolver, Reactors, RuntimeConfig, raise_descriptor_limit};
use pagestore_store_identity::StoreIdentity;
use tokio::runtime::Builder;

use crate::{ControllerError, ControllerOptions, ControllerServices, RouterContext, start};

/// A connection stays on one reactor, so an HTTP read wakes no other thread of this process.
const MAX_REACTOR_COUNT: usize = 8;

/// Blocks until SIGTERM or SIGINT.
pub fn run(
    options: ControllerOptions,
    create_router: impl FnOnce(RouterContext) -> Router,
) -> Result<(), ControllerError> {
    let ControllerOptions { mut config, security, bucket } = options;
    config.store_location = Some(bucket.describe_location());
    // An upgrade can replace the file later, after which the kernel reports it as deleted.
    let executable = env::current_exe()?;
    let authenticator = security.load_authenticator()?;
    // A quarter of the descriptors is for object storage, page servers and refusals.
    let connection_limit = usize::try_from(raise_descriptor_limit()? / 4 * 3).unwrap_or(usize::MAX);
    config.max_connections = config.max_connections.min(connection_limit);
    let reactor_count = RuntimeConfig::default().reactor_count.min(MAX_REACTOR_COUNT);
    let reactor_threads = Reactors::start(reactor_count, |_| None)?;
    let reactors = reactor_threads.get_runtimes().to_vec();
    Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let addresses = (NameResolver::default().resolve_address(&config.listen).await)
            .map_err(|source| ControllerError::Listen { address: config.listen.clone(), source })?;
        addresses.into_iter().try_for_each(|address| security.check_listen_address(address))?;
        let environment = security.create_environment()?;
        let (bucket, catalog_bucket) = (Bucket::connect(&bucket)?, Bucket::connect(&bucket)?);

        let mut signals = ProcessSignals::install()?;
        let identity = Arc::new(StoreIdentity::new(&bucket, &environment));
        let services = ControllerServices {
            environment,
            bucket,
            catalog_bucket,
            identity,
            authenticator,
            reactors,
        };
        let controller = tokio::select! {
            biased;
            controller = start(config, services, create_router) => controller?,
            _ = signals.wait_for_termination() => return Ok(()),
        };
        let termination = async {
            signals.wait_for_termination().await;
            tracing::info!("shutting down");
        };
        match controller.run_until(termination).await {
            Err(ControllerError::Vetoed) => Ok(signals.restart_process(&executable, &[]).await?),
            result => result,
        }
    })
}
