//! The cluster of one test.

use std::{ops::Deref, path::PathBuf, sync::Arc};

use tempfile::TempDir;

use crate::{ClusterConfig, LocalCluster};

/// A cluster in a temporary directory. If it is dropped by a panic, it prints the end of each log.
pub struct TemporaryCluster {
    cluster: LocalCluster,
    pub directory: Arc<TempDir>,
}

impl TemporaryCluster {
    /// Calls `adjust` on [`ClusterConfig::new`] with two reactors per server, and starts the result.
    ///
    /// # Panics
    ///
    /// If the cluster does not start.
    pub async fn start(
        executable: impl Into<PathBuf>,
        server_count: usize,
        adjust: impl FnOnce(&mut ClusterConfig),
    ) -> Self {
        let directory = Arc::new(tempfile::tempdir().expect("cannot create a temporary directory"));
        let mut config = ClusterConfig::new(executable, directory.path(), server_count);
        for server in &mut config.servers {
            server.extra_arguments.push("--reactor-count=2".to_owned());
        }
        adjust(&mut config);
        let cluster = LocalCluster::start(config).await.unwrap_or_else(|error| panic!("{error}"));
        Self { cluster, directory }
    }
}

impl Deref for TemporaryCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.get_nodes() {
                eprintln!("--- end of the log of {}\n{}", node.get_id(), node.read_log_tail());
            }
        }
    }
}
