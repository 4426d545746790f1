//! A cluster that the run starts on this machine, under the workload's limits.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::ExitStatus,
    time::Duration,
};

use pagestore_local_cluster::{ClusterConfig, LocalCluster, Node, NodeConfig, Role, Signal};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::{
    NodeOperation, cgroup::MemoryCgroups, cpu_layout::CpuLayout, wrapper::create_wrapper_command,
};
use crate::{BenchError, options::LaunchOptions, workload::ClusterSettings};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The fields are dropped in order: the processes, then their cgroups and their directories.
pub(crate) struct LaunchedCluster {
    pub nodes: LocalCluster,
    /// The error says why the memory limit is not enforced.
    pub cgroups: std::io::Result<MemoryCgroups>,
    _directories: [TempDir; 2],
    log_directory: Option<PathBuf>,
    /// The nodes that the run itself has stopped or killed.
    stopped_ids: Mutex<BTreeSet<String>>,
}

impl LaunchedCluster {
    pub async fn start(
        settings: &ClusterSettings,
        options: &LaunchOptions,
        layout: &CpuLayout,
    ) -> Result<Self, BenchError> {
        let data_parent = &options.get_data_directory();
        let object_parent = &options.get_object_store_directory();
        let directories = [create_directory(data_parent)?, create_directory(object_parent)?];
        let cgroup_prefix = format!("pagestore-bench-{}", std::process::id());
        let memory_bytes = settings.memory_mib << 20;
        let cgroups = MemoryCgroups::create(&cgroup_prefix, settings.server_count, memory_bytes);

        let executable = options.node_binary.clone().map_or_else(std::env::current_exe, Ok);
        let executable = executable.map_err(BenchError::for_system("find this executable"))?;
        let mut config = ClusterConfig::new(executable, directories[0].path(), 0);
        config.object_store_directory = Some(directories[1].path().to_owned());
        config.object_store_latency =
            Duration::from_secs_f64(settings.object_store_latency_ms / 1e3);
        config.tls = options.tls;
        config.rebalance = settings.rebalance;
        let mut extra_arguments = options.server_args.clone();
        let has_exclusive_cpus = layout.is_generator_exclusive
            && layout.count_server_cpus() == layout.servers.concat().len();
        if has_exclusive_cpus && !options.no_pin_threads {
            extra_arguments.push("--pin-threads".to_owned());
        }
        for (index, cpus) in layout.servers.iter().enumerate() {
            let cgroup_directory = cgroups.as_ref().ok().map(|set| set.get_directory(index));
            config.servers.push(NodeConfig {
                memory_bytes: Some(memory_bytes),
                local_disk_bytes: Some(settings.local_disk_mib << 20),
                extra_arguments: extra_arguments.clone(),
                wrapper_command: create_wrapper_command(cpus, cgroup_directory),
                ..NodeConfig::default()
            });
        }
        config.log_servers.extend(layout.log_servers.iter().map(|cpus| NodeConfig {
            wrapper_command: create_wrapper_command(cpus, None),
            ..NodeConfig::default()
        }));
        for node in config.controllers.iter_mut().chain(&mut config.object_servers) {
            node.wrapper_command = create_wrapper_command(&layout.support, None);
        }
        for node in &mut config.object_servers {
            if let Some(p99_ms) = settings.object_store_latency_p99_ms {
                node.extra_arguments.push(format!("--latency-p99-ms={p99_ms}"));
            }
            if let Some(mib_per_s) = settings.object_store_connection_mib_per_s {
                node.extra_arguments.push(format!("--connection-bandwidth={mib_per_s}MiB"));
            }
        }
        Ok(Self {
            nodes: LocalCluster::start(config).await?,
            cgroups,
            _directories: directories,
            log_directory: options.log_dir.clone(),
            stopped_ids: Mutex::default(),
        })
    }

    pub async fn control_node(
        &self,
        node: &Node,
        operation: NodeOperation,
    ) -> Result<(), BenchError> {
        let mark_stopped = || self.stopped_ids.lock().insert(node.get_id().to_owned());
        match operation {
            NodeOperation::Stop => {
                mark_stopped();
                let status = node.stop().await?;
                if status.code().is_none() {
                    return Err(self.create_exit_error(node, status));
                }
            }
            NodeOperation::Kill => {
                mark_stopped();
                node.kill().await?;
            }
            NodeOperation::Erase => tokio::task::block_in_place(|| node.erase_disk())?,
            NodeOperation::Start => {
                node.start().await?;
                self.stopped_ids.lock().remove(node.get_id());
            }
            NodeOperation::Suspend => node.send_signal(Signal::STOP)?,
            NodeOperation::Resume => node.send_signal(Signal::CONT)?,
        }
        Ok(())
    }

    /// Accepts the store, because the servers will start with empty disks.
    pub async fn start_controller(&self) -> Result<(), BenchError> {
        let controller = self.nodes.get_node(Role::Controller, 0);
        self.control_node(controller, NodeOperation::Start).await?;
        self.nodes.accept_store().await?;
        Ok(controller.wait_until_healthy().await?)
    }

    /// Waits until a node exits that the run has not stopped.
    pub async fn wait_for_unexpected_exit(&self) -> BenchError {
        loop {
            let has_exited = |node: &&Node| {
                !node.is_running() && !self.stopped_ids.lock().contains(node.get_id())
            };
            if let Some(node) = self.nodes.get_nodes().iter().find(has_exited) {
                return self.create_exit_error(node, node.wait_for_exit().await);
            }
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        }
    }

    fn create_exit_error(&self, node: &Node, status: ExitStatus) -> BenchError {
        let id = node.get_id().to_owned();
        let server_index =
            self.nodes.list_nodes(Role::Server).position(|server| server.get_id() == id);
        if let (Ok(cgroups), Some(index)) = (&self.cgroups, server_index)
            && cgroups.read_oom_kill_count(index).is_some_and(|count| count > 0)
        {
            return BenchError::MemoryLimitExceeded { id };
        }
        BenchError::NodeExited { id, status, log_tail: node.read_log_tail() }
    }

    fn copy_logs(&self, directory: &Path) -> std::io::Result<()> {
        fs::create_dir_all(directory)?;
        self.nodes.get_nodes().iter().try_for_each(|node| {
            fs::copy(node.get_log_path(), directory.join(format!("{}.log", node.get_id())))
                .map(drop)
        })
    }
}

impl Drop for LaunchedCluster {
    fn drop(&mut self) {
        if let Some(directory) = &self.log_directory
            && let Err(error) = self.copy_logs(directory)
        {
            eprintln!("cannot copy the logs to {}: {error}", directory.display());
        }
    }
}

fn create_directory(parent: &Path) -> Result<TempDir, BenchError> {
    fs::create_dir_all(parent)
        .and_then(|()| TempDir::with_prefix_in("pagestore-bench-", parent))
        .map_err(BenchError::for_system(format!("create a directory in {}", parent.display())))
}
