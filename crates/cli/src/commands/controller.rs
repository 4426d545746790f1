//! `pagestore controller`: the controller together with the HTTP API.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use pagestore_backup::{BackupBucketConfig, BackupStore};
use pagestore_bucket::Bucket;
use pagestore_client::{Client, ClientConfig};
use pagestore_controller::{ControllerOptions, RouterContext};
use pagestore_http_api::BackupService;
use tokio::runtime::Builder;

const BACKUP_THREAD_COUNT: usize = 2;

#[derive(clap::Args)]
pub struct ControllerArguments {
    /// The URLs of all controllers, this one included. The HTTP API sends its calls to the active
    /// one, so a standby can serve it too [default: --listen]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    controller: Vec<String>,
    #[command(flatten)]
    pub options: ControllerOptions,
    #[command(flatten)]
    backup_bucket: BackupBucketConfig,
}

pub fn run_controller(arguments: ControllerArguments) -> Result<()> {
    let ControllerArguments { controller: urls, options, backup_bucket } = arguments;
    let listen = options.config.listen.clone();
    let is_wildcard = listen.parse().is_ok_and(|address: SocketAddr| address.ip().is_unspecified());
    ensure!(
        !(urls.is_empty() && is_wildcard && options.security.tls.tls_cert_file.is_some()),
        "no certificate names the listen address {listen}; set --controller to a URL of this node"
    );
    if !urls.is_empty() {
        // Refuses a malformed URL now instead of in every call.
        let ca_file = options.security.tls.tls_ca_file.as_ref();
        Client::new(ClientConfig::new(&urls.join(","), "").with_optional_ca_file(ca_file)?)?;
    }
    let backup_runtime;
    let mut backups = None;
    if let Some(config) = backup_bucket.into_bucket_config() {
        let store =
            BackupStore::new(Bucket::connect(&config).context("a backup-s3 option is invalid")?);
        backup_runtime = Builder::new_multi_thread()
            .worker_threads(BACKUP_THREAD_COUNT)
            .thread_name("backup")
            .enable_all()
            .build()?;
        backups = Some(BackupService::new(
            store,
            Bucket::connect(&options.bucket)?,
            backup_runtime.handle().clone(),
        ));
    }
    let create_router = |context: RouterContext| {
        let urls = match urls.join(",") {
            urls if !urls.is_empty() => urls,
            _ if listen.ends_with(":0") => context.local_address,
            _ => listen,
        };
        let lookup = move |selector: &_| context.catalog.find_database(selector);
        let client_config = ClientConfig {
            environment: context.environment,
            max_spare_database_count: context.max_spare_connection_count,
            ..ClientConfig::new(&urls, "")
        };
        pagestore_http_api::create_router(client_config, context.authenticator, backups, lookup)
    };
    Ok(pagestore_controller::run(options, create_router)?)
}
