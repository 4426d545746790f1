//! The cluster under test: one that the run starts, or one that already exists.

mod cgroup;
pub(crate) mod cpu_layout;
mod launched;
pub(crate) mod usage;
pub(crate) mod wrapper;

use std::{
    io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use futures::future::try_join_all;
use pagestore_client::{ApiError, Client, ClientConfig, ClusterInfo, ServerState};
use pagestore_local_cluster::{Role, create_http_client};
use pagestore_types::ServerId;
use serde::Serialize;

use self::cpu_layout::CpuLayout;
pub(crate) use self::launched::LaunchedCluster;
use crate::{
    BenchError, BenchOptions, ExistingClusterOptions,
    workload::{Action, ClusterSettings, InitialState, Workload, format_variant},
};

const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A step of a server action or of an outage.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum NodeOperation {
    /// Sends SIGTERM and waits for the exit.
    Stop,
    /// Sends SIGKILL and waits for the exit.
    Kill,
    Erase,
    /// Starts the process and waits until it answers.
    Start,
    Suspend,
    Resume,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum NodeTarget {
    Server(usize),
    LogServer(usize),
    ObjectStore,
}

pub(crate) struct Cluster {
    pub client_config: ClientConfig,
    /// The id and the URL of each server, by `server_index`.
    pub servers: Vec<(ServerId, String)>,
    /// The same for the log servers, by `log_server_index`.
    pub log_servers: Vec<(ServerId, String)>,
    pub object_server_urls: Vec<String>,
    pub launched: Option<LaunchedCluster>,
    pub http_client: reqwest::Client,
    /// Whether someone else performs the server actions and outages.
    pub are_actions_observed: bool,
    node_command: Option<PathBuf>,
}

impl Cluster {
    /// Starts the cluster that `workload` describes, or finds the one that `options` names.
    pub async fn acquire(
        workload: &Workload,
        options: &BenchOptions,
        layout: &CpuLayout,
    ) -> Result<Self, BenchError> {
        if let Some(controller_url) = &options.existing.controller {
            return Self::find_existing(workload, options, controller_url).await;
        }
        let launched = LaunchedCluster::start(&workload.cluster, &options.launch, layout).await?;
        let nodes = &launched.nodes;
        let list_servers = |role| {
            (nodes.list_nodes(role))
                .map(|node| (node.get_id().parse().expect("a node id is valid"), node.get_url()))
                .collect()
        };
        Ok(Self {
            client_config: create_client_config(
                &nodes.get_controller_url(),
                nodes.get_admin_token(),
                nodes.get_ca_file(),
            )?,
            servers: list_servers(Role::Server),
            log_servers: list_servers(Role::LogServer),
            object_server_urls: nodes.list_urls(Role::ObjectServer),
            http_client: create_http_client(nodes.get_ca_file())?,
            launched: Some(launched),
            are_actions_observed: false,
            node_command: None,
        })
    }

    async fn find_existing(
        workload: &Workload,
        options: &BenchOptions,
        controller_url: &str,
    ) -> Result<Self, BenchError> {
        let options = &options.existing;
        let refuse = |message: &str| BenchError::InvalidArgument(message.to_owned());
        let admin_token = options.token.as_deref();
        let admin_token =
            admin_token.ok_or_else(|| refuse("--controller needs PAGESTORE_TOKEN"))?;
        if workload.resources.is_some() {
            return Err(refuse("a workload with [resources] cannot use --controller"));
        }
        check_node_control(workload, options).map_err(refuse)?;

        let ca_file = options.tls_ca_file.as_deref();
        let scheme = if ca_file.is_some() { "https" } else { "http" };
        let client_config = create_client_config(controller_url, admin_token, ca_file)?;
        let listing = async { Client::connect(client_config.clone()).await?.get_cluster().await };
        let ClusterInfo { mut servers, replication, .. } =
            listing.await.map_err(BenchError::for_request("list the servers"))?;
        let mut log_servers =
            Vec::from_iter(replication.log_servers.into_iter().map(|info| info.member));
        let ClusterSettings { server_count, log_server_count, .. } = workload.cluster;
        for (key, count, actual_count) in [
            ("server_count", server_count, servers.len()),
            ("log_server_count", log_server_count, log_servers.len()),
        ] {
            if actual_count < count {
                return Err(refuse(&format!("{key} is {count}; the cluster has {actual_count}")));
            }
        }
        log_servers.sort_by_key(|server| (server.id.as_str().len(), server.id.clone()));
        servers.sort_by_key(|server| (server.id.as_str().len(), server.id.clone()));
        Ok(Self {
            client_config,
            servers: (servers.into_iter().take(server_count))
                .map(|server| (server.id, format!("{scheme}://{}", server.address)))
                .collect(),
            log_servers: (log_servers.into_iter().take(log_server_count))
                .map(|server| (server.id, format!("{scheme}://{}", server.address)))
                .collect(),
            object_server_urls: options.object_servers.clone(),
            launched: None,
            http_client: create_http_client(ca_file)?,
            are_actions_observed: options.observe_actions,
            node_command: options.node_command.clone(),
        })
    }

    pub fn get_server_id(&self, index: usize) -> &ServerId {
        &self.servers[index].0
    }

    pub fn get_target_url(&self, target: NodeTarget) -> &str {
        match target {
            NodeTarget::Server(index) => &self.servers[index].1,
            NodeTarget::LogServer(index) => &self.log_servers[index].1,
            NodeTarget::ObjectStore => &self.object_server_urls[0],
        }
    }

    pub fn get_target_name(&self, target: NodeTarget) -> &str {
        match target {
            NodeTarget::Server(index) => self.get_server_id(index).as_str(),
            NodeTarget::LogServer(index) => self.log_servers[index].0.as_str(),
            NodeTarget::ObjectStore => "object-store",
        }
    }

    pub async fn control_node(
        &self,
        target: NodeTarget,
        operation: NodeOperation,
    ) -> Result<(), BenchError> {
        if let Some(launched) = &self.launched {
            let node = match target {
                NodeTarget::Server(index) => launched.nodes.get_server(index),
                NodeTarget::LogServer(index) => launched.nodes.get_node(Role::LogServer, index),
                NodeTarget::ObjectStore => launched.nodes.get_node(Role::ObjectServer, 0),
            };
            return launched.control_node(node, operation).await;
        }
        let program = self.node_command.as_ref().expect("find_existing requires --node-command");
        let arguments = [&format_variant(operation), self.get_target_name(target)];
        let mut command = std::process::Command::new(program);
        command.args(arguments);
        let status = tokio::task::spawn_blocking(move || command.status())
            .await
            .expect("`status` does not panic");
        let result = status.and_then(|status| match status.success() {
            true => Ok(()),
            false => Err(io::Error::other(status.to_string())),
        });
        let command_line = format!("{} {}", program.display(), arguments.join(" "));
        result.map_err(BenchError::for_system(format!("run {command_line}")))
    }

    /// Shuts all servers down, erases their local disks and starts them.
    pub async fn restart_with_empty_disks(&self) -> Result<Vec<(&ServerId, Duration)>, BenchError> {
        let shutdown_times = self.stop_servers().await?;
        if let Some(launched) = &self.launched {
            launched.start_controller().await?;
        }
        try_join_all((0..self.servers.len()).map(async |index| {
            self.control_node(NodeTarget::Server(index), NodeOperation::Erase).await?;
            self.control_node(NodeTarget::Server(index), NodeOperation::Start).await
        }))
        .await?;
        self.wait_until_settled().await?;
        Ok(shutdown_times)
    }

    /// Stops all servers at once, and returns the time from SIGTERM to exit of each. The
    /// controller of a started cluster stops first, so that it moves nothing.
    pub async fn stop_servers(&self) -> Result<Vec<(&ServerId, Duration)>, BenchError> {
        if let Some(launched) = &self.launched {
            let controller = launched.nodes.get_node(Role::Controller, 0);
            launched.control_node(controller, NodeOperation::Stop).await?;
        }
        let start_time = Instant::now();
        try_join_all((0..self.servers.len()).map(async |index| {
            self.control_node(NodeTarget::Server(index), NodeOperation::Stop).await?;
            Ok((self.get_server_id(index), start_time.elapsed()))
        }))
        .await
    }

    /// Waits until every server is active and the controller has no operation in progress.
    async fn wait_until_settled(&self) -> Result<(), BenchError> {
        let polling = async {
            let client = Client::new(self.client_config.clone())?;
            loop {
                let cluster = client.get_cluster().await?;
                let is_active = |id: &ServerId| {
                    cluster
                        .servers
                        .iter()
                        .any(|server| server.id == *id && server.state == ServerState::Active)
                };
                if cluster.operation_count == 0 && self.servers.iter().all(|(id, _)| is_active(id))
                {
                    return Ok(());
                }
                tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
            }
        };
        let timeout_error =
            ApiError::unavailable(format!("the timeout of {SETTLE_TIMEOUT:?} elapsed"));
        let result =
            tokio::time::timeout(SETTLE_TIMEOUT, polling).await.unwrap_or(Err(timeout_error));
        result.map_err(BenchError::for_request("wait for the restarted servers"))
    }

    /// Waits until a node of a started cluster exits by itself.
    pub async fn wait_for_unexpected_exit(&self) -> BenchError {
        match &self.launched {
            Some(launched) => launched.wait_for_unexpected_exit().await,
            None => std::future::pending().await,
        }
    }

    /// Says which limit is not enforced and why, if there is one.
    pub fn describe_unenforced_limit(&self) -> Option<String> {
        match self.launched.as_ref().map(|launched| &launched.cgroups) {
            Some(Ok(_)) => None,
            Some(Err(error)) => Some(format!("memory_mib is not enforced: {error}")),
            None => Some("the limits of an existing cluster are not enforced".to_owned()),
        }
    }
}

/// Checks that the options for an existing cluster allow what the workload does to its nodes.
fn check_node_control(
    workload: &Workload,
    options: &ExistingClusterOptions,
) -> Result<(), &'static str> {
    let has_command = options.node_command.is_some();
    let list_actions = || workload.events.iter().map(|event| event.action);
    let has_cold_group =
        workload.groups.iter().any(|group| group.initial_state == InitialState::Cold);
    if has_cold_group && (!has_command || options.shard.is_some()) {
        return Err("a cold group on an existing cluster needs --node-command, and no --shard");
    }
    if !has_command && !options.observe_actions && !list_actions().all(Action::is_database_action) {
        return Err("server actions and outages need --node-command or --observe-actions");
    }
    let has_outage = list_actions().any(|action| action == Action::ObjectStoreOutage);
    if has_outage && options.observe_actions && options.object_servers.is_empty() {
        return Err("observing an outage needs --object-servers");
    }
    Ok(())
}

fn create_client_config(
    controller_url: &str,
    admin_token: &str,
    ca_file: Option<&Path>,
) -> Result<ClientConfig, BenchError> {
    let config = ClientConfig::new(controller_url, admin_token).with_optional_ca_file(ca_file);
    config.map_err(BenchError::for_request("set up TLS"))
}
