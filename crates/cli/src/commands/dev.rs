//! `pagestore dev`: a cluster on this machine.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use futures::{StreamExt, future::join, stream::FuturesUnordered};
use pagestore_local_cluster::{ClusterConfig, LocalCluster, NodeConfig, Secrets};
use pagestore_node::{ProcessSignals, claim_directory};
use pagestore_server::{MIN_MEMORY_LIMIT, get_default_memory_limit};
use pagestore_types::ENSEMBLE_SIZE;

use super::demo::{EXAMPLE_DATABASE, run_demo};
use crate::{
    connection::{DEFAULT_DATA_DIRECTORY, DEFAULT_PORT},
    output::{format_table, print_progress},
};

#[derive(clap::Args)]
pub struct DevOptions {
    /// The number of page servers
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1000))]
    servers: u16,
    /// The number of log servers: 0, which keeps the commit log in object storage alone, or at
    /// least 3 [default: 3, or as many as have data in DIR]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(0..=100))]
    log_servers: Option<u16>,
    /// Holds all data, the logs and cluster.json
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    data_dir: PathBuf,
    /// The controller's port. The other nodes take the following ports. 0 selects free ports
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
    /// A delay added to every object store request
    #[arg(long, value_name = "MS", default_value = "0", value_parser = parse_milliseconds)]
    object_store_latency_ms: Duration,
    /// The number of object servers. It is fixed at the first start in a directory
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=64))]
    object_servers: u16,
    /// Also start a standby controller
    #[arg(long)]
    standby: bool,
    /// Move databases between servers by load
    #[arg(long)]
    rebalance: bool,
    /// Continue although the objects in DIR may be an older copy, as after restoring only them
    #[arg(long)]
    accept_store: bool,
    /// Use TLS on every listener, with a certificate authority in DIR/tls
    #[arg(long)]
    tls: bool,
    /// The memory limit of each server [default: an equal share of the available memory]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The local disk limit of each server [default: that of `pagestore server`]
    #[arg(long, value_name = "SIZE")]
    local_disk_limit: Option<ByteSize>,
    /// Run a small verified workload with moves and deletes, and then keep running
    #[arg(long)]
    demo: bool,
}

fn parse_milliseconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse::<f64>()? / 1e3)?)
}

impl DevOptions {
    /// After a crash, the log servers of the previous run hold acknowledged commits.
    fn count_log_servers(&self) -> usize {
        let has_data = |index: &usize| self.data_dir.join(format!("log-server-{index}")).exists();
        let default_count = (0..).take_while(has_data).count().max(ENSEMBLE_SIZE);
        self.log_servers.map_or(default_count, usize::from)
    }

    fn to_cluster_config(&self) -> Result<ClusterConfig> {
        let executable = std::env::current_exe().context("cannot locate the executable")?;
        // One further share is for the other nodes.
        let memory_share =
            (get_default_memory_limit() / (u64::from(self.servers) + 1)).max(MIN_MEMORY_LIMIT.0);
        let server_config = NodeConfig {
            memory_bytes: Some(self.memory_limit.map_or(memory_share, |size| size.0)),
            local_disk_bytes: self.local_disk_limit.map(|size| size.0),
            ..NodeConfig::default()
        };
        Ok(ClusterConfig {
            first_port: Some(self.port).filter(|&port| port != 0),
            object_store_latency: self.object_store_latency_ms,
            tls: self.tls,
            has_backup_bucket: true,
            rebalance: self.rebalance,
            accepts_store: self.accept_store,
            servers: vec![server_config; self.servers.into()],
            log_servers: vec![NodeConfig::default(); self.count_log_servers()],
            controllers: vec![NodeConfig::default(); 1 + usize::from(self.standby)],
            object_servers: vec![NodeConfig::default(); self.object_servers.into()],
            ..ClusterConfig::new(executable, &self.data_dir, 0)
        })
    }
}

/// Recognizes a cluster directory of release 0.1.0 by the two files that every start created.
fn has_unmarked_layout(directory: &Path) -> io::Result<bool> {
    let secrets = fs::read(directory.join("secrets.json")).unwrap_or_default();
    Ok(directory.join("cluster.lock").try_exists()?
        && serde_json::from_slice::<Secrets>(&secrets).is_ok())
}

pub async fn run_cluster(options: DevOptions) -> Result<()> {
    claim_directory(&options.data_dir, "dev", has_unmarked_layout)
        .with_context(|| format!("cannot use --data-dir {}", options.data_dir.display()))?;
    let mut stop_signals = ProcessSignals::install()?;
    let cluster = tokio::select! {
        result = LocalCluster::start(options.to_cluster_config()?) => result?,
        () = stop_signals.wait_for_termination() => return Ok(()),
    };
    print_progress(&format_overview(&cluster));

    let mut demo_result = Ok(());
    let introduce_cluster = async {
        if options.demo {
            demo_result = run_demo(&cluster).await.context("the demo failed");
            if let Err(error) = &demo_result {
                print_progress(&format!("error: {error:#}\n"));
            }
        }
        print_progress(&format_usage(&cluster, &options));
        std::future::pending::<()>().await;
    };
    tokio::select! {
        _ = join(introduce_cluster, report_exits(&cluster)) => {}
        () = stop_signals.wait_for_termination() => {}
    }
    print_progress("Stopping the cluster.");
    cluster.stop().await?;
    demo_result
}

async fn report_exits(cluster: &LocalCluster) {
    let exits = cluster.get_nodes().iter().map(async |node| (node, node.wait_for_exit().await));
    let mut exits: FuturesUnordered<_> = exits.collect();
    while let Some((node, status)) = exits.next().await {
        print_progress(&format!(
            "{} ended with {status}. Its log is {}. Its command in cluster.json restarts it.",
            node.get_id(),
            node.get_log_path().display()
        ));
    }
}

fn format_overview(cluster: &LocalCluster) -> String {
    let rows =
        cluster.describe().nodes.into_iter().map(|node| {
            [node.id, node.pid.to_string(), node.url, node.log_file.display().to_string()]
        });
    let table =
        format_table([["NODE", "PID", "URL", "LOG"].map(String::from)].into_iter().chain(rows));
    format!("{table}\n")
}

fn format_usage(cluster: &LocalCluster, options: &DevOptions) -> String {
    let program = std::env::args().next().unwrap_or_default();
    let directory_flag = match options.data_dir.to_string_lossy() {
        directory if directory == DEFAULT_DATA_DIRECTORY => String::new(),
        directory => format!(" --data-dir {}", shlex::try_quote(&directory).unwrap_or_default()),
    };
    let example = match options.demo {
        true => format!("db read {EXAMPLE_DATABASE} 0 --lsn 2"),
        false => "db create example".to_owned(),
    };
    let url = cluster.get_controller_url();
    format!(
        "The cluster is running. Ctrl-C stops it and keeps the data.\n  \
         Status page   {url}/status\n  \
         HTTP API      {url}/openapi.json\n  \
         Admin token   admin_token in {}\n  \
         Try           {program} {example}{directory_flag}",
        cluster.get_description_path().display()
    )
}
