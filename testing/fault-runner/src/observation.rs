//! Observes a local cluster from outside its processes.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use pagestore_bucket::Bucket;
use pagestore_commit_log::{LogHeader, LogRecovery};
use pagestore_local_cluster::{LocalCluster, Node, Role, create_http_client};
use pagestore_object_server::AdminClient;
use pagestore_platform::Environment;
use walkdir::{DirEntry, WalkDir};

/// Lists the files and directories under `directory`, parents first. It ignores those that
/// disappear meanwhile.
pub fn list_paths(directory: &Path) -> Vec<PathBuf> {
    WalkDir::new(directory).min_depth(1).into_iter().flatten().map(DirEntry::into_path).collect()
}

/// Returns the directory that holds the local files of all databases of `server`.
pub fn get_cache_directory(server: &Node) -> PathBuf {
    server.get_data_directory().join("attachments")
}

/// Lists the targets of the open descriptors of `node`.
pub fn list_descriptors(node: &Node) -> Result<Vec<PathBuf>> {
    let pid = node.get_pid().with_context(|| format!("{} is not running", node.get_id()))?;
    let entries = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
    Ok(entries.filter_map(|entry| fs::read_link(entry.path()).ok()).collect())
}

/// Returns the value of the metric `name`, which must have no labels.
pub async fn fetch_metric(node: &Node, name: &str) -> Result<u64> {
    let client = create_http_client(None)?;
    let request =
        client.get(format!("{}/metrics", node.get_url())).timeout(Duration::from_secs(10));
    let text = request.send().await?.text().await?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    Ok(value.with_context(|| format!("{} has no metric {name}", node.get_id()))?.parse()?)
}

/// Returns a client for the faults of the first object server.
pub fn connect_to_object_server(cluster: &LocalCluster) -> AdminClient {
    let secrets = cluster.get_secrets();
    let address = cluster.get_node(Role::ObjectServer, 0).get_address();
    let environment = Environment::system();
    AdminClient::new(&environment, &address, &secrets.access_key_id, &secrets.secret_access_key)
}

pub async fn list_unsealed_headers(bucket: &Bucket) -> Result<Vec<LogHeader>> {
    let recovery = LogRecovery::new(bucket.clone(), Environment::system());
    let reads = recovery.list_logs().await?.into_iter().map(|log_id| recovery.get_header(log_id));
    Ok(try_join_all(reads).await?.into_iter().filter(|header| !header.is_sealed()).collect())
}
