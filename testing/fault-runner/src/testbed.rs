//! A local cluster in which every link of a server or controller passes through a proxy.

use std::sync::Arc;

use anyhow::Result;
use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_client::ClientConfig;
use pagestore_local_cluster::{
    ClusterConfig, Link, LocalCluster, NodeConfig, PreExecHook, Role, TcpProxy,
};
use parking_lot::Mutex;

use crate::RunConfig;

const SERVER_COUNT: usize = 3;
const CONTROLLER_COUNT: usize = 2;

pub(crate) struct Testbed {
    pub cluster: LocalCluster,
    pub proxies: Vec<(Link, TcpProxy)>,
    /// Reaches the object server without a proxy.
    pub bucket: Bucket,
}

impl Testbed {
    pub async fn start(run_config: &RunConfig) -> Result<Self> {
        let mut config = ClusterConfig::new(&run_config.executable, &run_config.directory, 0);
        config.minio_executable = run_config.minio_executable.clone();
        config.servers = (0..SERVER_COUNT).map(create_server_config).collect();
        for server in &mut config.servers {
            server.extra_arguments.extend_from_slice(&run_config.server_arguments);
        }
        let log_server = NodeConfig {
            // Without a cache, sealers read older segments from the disk.
            extra_arguments: vec!["--cache-size=0".to_owned()],
            local_disk_bytes: Some(64 << 20),
            pre_exec_hook: Some(create_file_size_hook()),
            ..NodeConfig::default()
        };
        config.log_servers = vec![log_server; run_config.log_server_count];
        config.controllers = vec![NodeConfig::default(); CONTROLLER_COUNT];
        // Pooled connections then close soon after the load, so they do not look like leaks.
        config.object_servers[0].extra_arguments.push("--idle-timeout=10s".to_owned());
        let proxies = Arc::new(Mutex::new(Vec::new()));
        config.link_hook = Some(Arc::new({
            let proxies = proxies.clone();
            move |link| {
                let proxy = TcpProxy::start(link.target_address.clone())?;
                let address = proxy.address.clone();
                proxies.lock().push((link, proxy));
                Ok(address)
            }
        }));
        let cluster = LocalCluster::start(config).await?;
        let secrets = cluster.get_secrets();
        let bucket = Bucket::connect(&BucketConfig::new(
            cluster.get_node(Role::ObjectServer, 0).get_url(),
            &secrets.access_key_id,
            &secrets.secret_access_key,
        ))?;
        let proxies = std::mem::take(&mut *proxies.lock());
        Ok(Self { cluster, proxies, bucket })
    }

    pub fn create_client_config(&self) -> ClientConfig {
        let urls = self.cluster.list_urls(Role::Controller).join(",");
        ClientConfig::new(&urls, self.cluster.get_admin_token())
    }
}

/// Small layers and a small disk keep flush, compaction and eviction running. The first server
/// flushes by age rarely, so that its recoveries replay long logs.
fn create_server_config(index: usize) -> NodeConfig {
    let max_unflushed_age = if index == 0 { "2m" } else { "1s" };
    let arguments = [
        "--enable-failpoints",
        "--reactor-count=2",
        "--target-layer-size=256KiB",
        &format!("--max-unflushed-age={max_unflushed_age}"),
    ];
    NodeConfig {
        memory_bytes: Some(256 << 20),
        local_disk_bytes: Some(32 << 20),
        extra_arguments: arguments.map(String::from).into(),
        environment_variables: Vec::new(),
        wrapper_command: Vec::new(),
        pre_exec_hook: Some(create_file_size_hook()),
    }
}

/// With SIGXFSZ ignored, a write beyond the file size limit fails instead of ending the process.
fn create_file_size_hook() -> PreExecHook {
    let ignore_file_size_signal = || {
        // SAFETY: `SIG_IGN` is a valid disposition for SIGXFSZ.
        unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
        Ok(())
    };
    // SAFETY: the hook only calls `signal`, which is async-signal-safe.
    unsafe { PreExecHook::new(ignore_file_size_signal) }
}
