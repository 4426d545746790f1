//! Runs a log server as an operating system process: a control thread and a journal thread.

use std::{env, future::pending, io, path::PathBuf, sync::Arc, thread};

use bytesize::ByteSize;
use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_node::{ProcessSignals, SecurityConfig};
use pagestore_platform::raise_descriptor_limit;
use pagestore_protocol::parse_node_url;
use pagestore_store_identity::{SentinelFiles, StoreIdentity, WitnessId};
use pagestore_types::{ApiError, ServerId, Zone};
use tokio::runtime::{Builder, Handle};

use crate::{
    JOURNAL_FILE_BYTES, LogServer, LogServerError, LogServerServices, LogServerSettings,
    SystemJournalDisk,
    node::{DEFAULT_CACHE_BYTES, DEFAULT_DISK_LIMIT_BYTES},
};

const MIN_DISK_LIMIT: ByteSize = ByteSize(4 * JOURNAL_FILE_BYTES as u64);

#[derive(Clone, Debug, clap::Args)]
pub struct LogServerConfig {
    /// The name of this log server. It must be unique in the cluster and the same after a restart.
    #[arg(long)]
    pub id: ServerId,

    /// The address for other nodes, /health and /metrics.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6430")]
    pub listen: String,

    /// The address at which other nodes reach this log server. It must be the same after a restart
    /// [default: the listen address].
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise_address: Option<String>,

    /// The directory of the journal. It holds acknowledged commits, so it must survive a restart
    /// and a power loss.
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: PathBuf,

    /// The failure domain, such as an availability zone or a rack. The three copies of a log are in
    /// different zones, so log servers that can fail together must have the same zone.
    #[arg(long)]
    pub zone: Zone,

    /// The URLs of the controllers, separated by commas.
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    pub controller: Vec<String>,

    /// The size to which the journal may grow while object storage is unavailable.
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(DEFAULT_DISK_LIMIT_BYTES))]
    pub disk_limit: ByteSize,

    /// The memory for the newest segments, which a failover then need not read from the disk.
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(DEFAULT_CACHE_BYTES))]
    pub cache_size: ByteSize,

    #[command(flatten)]
    pub security: SecurityConfig,

    #[command(flatten)]
    pub bucket: BucketConfig,
}

/// Runs a log server until SIGTERM or SIGINT. Call it outside any runtime, and exit when it returns.
pub fn run(config: LogServerConfig) -> Result<(), LogServerError> {
    raise_descriptor_limit().map_err(LogServerError::wrap_system("raise RLIMIT_NOFILE"))?;
    let runtime = (Builder::new_current_thread().enable_all().build())
        .map_err(LogServerError::wrap_system("start the main runtime"))?;
    let result = runtime.block_on(serve_until_stopped(config));
    // It does not wait for a thread, which may be stuck in the disk.
    runtime.shutdown_background();
    result
}

async fn serve_until_stopped(config: LogServerConfig) -> Result<(), LogServerError> {
    // An upgrade can replace the file later, after which the kernel reports it as deleted.
    let executable =
        env::current_exe().map_err(LogServerError::wrap_system("find the executable"))?;
    let mut signals = ProcessSignals::install()
        .map_err(LogServerError::wrap_system("install signal handlers"))?;
    let mut server = tokio::select! {
        biased;
        () = signals.wait_for_termination() => return Ok(()),
        server = start_server(config) => server?,
    };
    tokio::select! {
        biased;
        () = signals.wait_for_termination() => {
            tracing::info!("shutting down");
            server.shut_down().await;
        }
        () = server.wait_until_vetoed() => {
            let result = signals.restart_process(&executable, &[]).await;
            return result.map_err(LogServerError::wrap_system("restart after a veto"));
        }
        () = server.wait_for_panic() => {
            return Err(LogServerError::wrap_system("serve")(io::Error::other("a task panicked")));
        }
    }
    Ok(())
}

async fn start_server(config: LogServerConfig) -> Result<LogServer, LogServerError> {
    validate_config(&config).await?;
    let environment = config.security.create_environment()?;
    let controller_addresses = (config.controller.iter())
        .map(|url| parse_node_url(url, &*environment.network))
        .collect::<Result<_, _>>()?;
    let open_directory = format!("open data_dir {}", config.data_dir.display());
    let bucket = Bucket::connect(&config.bucket)?;
    let identity = StoreIdentity::new(&bucket, &environment).with_files(
        WitnessId::LogServer(config.id.clone()),
        &config.bucket.describe_location(),
        SentinelFiles::Directory(config.data_dir.clone()),
    );
    let services = LogServerServices {
        environment,
        authenticator: config.security.load_authenticator()?,
        bucket,
        identity: Arc::new(identity),
        disk: Arc::new(
            SystemJournalDisk::open(&config.data_dir)
                .map_err(LogServerError::wrap_system(open_directory))?,
        ),
        journal_runtime: start_journal_thread()
            .map_err(LogServerError::wrap_system("start the journal thread"))?,
    };
    let settings = LogServerSettings {
        id: config.id,
        zone: config.zone,
        listen: config.listen,
        advertise_address: config.advertise_address,
        controller_addresses,
        disk_limit_bytes: config.disk_limit.0,
        cache_bytes: config.cache_size.0,
    };
    LogServer::start(settings, services).await
}

async fn validate_config(config: &LogServerConfig) -> Result<(), LogServerError> {
    let addresses =
        (pagestore_platform::NameResolver::default().resolve_address(&config.listen).await)
            .map_err(LogServerError::wrap_system(format!("listen on {}", config.listen)))?;
    for address in addresses {
        config.security.check_listen_address(address)?;
        if address.ip().is_unspecified() && config.advertise_address.is_none() {
            return Err(LogServerError::InvalidConfig(ApiError::invalid_argument(format!(
                "nodes cannot connect to the wildcard address {address}; set advertise_address"
            ))));
        }
    }
    if config.disk_limit < MIN_DISK_LIMIT {
        let message =
            format!("disk_limit is {}; the minimum is {MIN_DISK_LIMIT}", config.disk_limit);
        return Err(ApiError::invalid_argument(message).into());
    }
    Ok(())
}

/// The thread runs until the process exits.
fn start_journal_thread() -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new()
        .name("journal".into())
        .spawn(move || runtime.block_on(pending::<()>()))?;
    Ok(handle)
}
