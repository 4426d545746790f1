//! Starts the nodes of a cluster, and takes the operator's part in the confirmation of its store.

use std::{fs, sync::OnceLock, time::Duration};

use futures::future::try_join_all;

use crate::{ClusterError, LocalCluster, Node, Role};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);

impl LocalCluster {
    /// Starts every node that is not running, and waits until the controller lists every server. With
    /// `accepts_store`, it continues on a store that may be an older copy.
    pub async fn start_stopped_nodes(&self, accepts_store: bool) -> Result<(), ClusterError> {
        let list_stopped_nodes = |role| self.list_nodes(role).filter(|node| !node.is_running());
        try_join_all(list_stopped_nodes(Role::ObjectServer).map(Node::start)).await?;
        // The first controller starts alone, so that it becomes the active one.
        let controller = self.get_node(Role::Controller, 0);
        if !controller.is_running() {
            controller.start().await?;
        }
        self.initialize_empty_store(controller).await?;
        let witnesses = Vec::from_iter(
            list_stopped_nodes(Role::LogServer).chain(list_stopped_nodes(Role::Server)),
        );
        witnesses.iter().try_for_each(|node| node.spawn_process())?;
        futures::try_join!(
            self.wait_for_confirmation(controller, witnesses.len(), accepts_store),
            try_join_all(witnesses.iter().map(|node| node.wait_until_healthy()))
        )?;
        try_join_all(list_stopped_nodes(Role::Controller).map(Node::start)).await?;
        for server in self.list_nodes(Role::Server) {
            self.wait_until_registered(server).await?;
        }
        Ok(())
    }

    /// Sends `cluster accept-store` to the first controller, which must be running.
    pub async fn accept_store(&self) -> Result<(), ClusterError> {
        let controller = self.get_node(Role::Controller, 0);
        controller.wait_until_ready(|| self.post_command(controller, "accept-store")).await
    }

    /// Sends `cluster init` if `controller` waits for it, unless a node of this cluster has run before.
    async fn initialize_empty_store(&self, controller: &Node) -> Result<(), ClusterError> {
        if controller.get_health().await.is_none_or(|(_, body)| body["status"] != "uninitialized") {
            return Ok(());
        }
        let mut nodes = self.list_nodes(Role::Server).chain(self.list_nodes(Role::LogServer));
        let has_files = |node: &&Node| {
            fs::read_dir(&node.data_directory).is_ok_and(|mut it| it.next().is_some())
        };
        if let Some(node) = nodes.find(has_files) {
            return Err(ClusterError::MissingObjects(node.data_directory.clone()));
        }
        controller.wait_until_ready(|| self.post_command(controller, "init")).await
    }

    /// All nodes and objects are in one place, so no further witness will start. Unless a node objects, this
    /// accepts the store of an earlier release, and one that last ran with other ports or more nodes.
    async fn wait_for_confirmation(
        &self,
        controller: &Node,
        witness_count: usize,
        accepts_store: bool,
    ) -> Result<(), ClusterError> {
        let objection = OnceLock::new();
        let is_decided = || async {
            let Some((_, health)) = controller.get_health().await else { return false };
            if health["status"] != "unconfirmed" {
                return health["status"] == "ok";
            }
            if health["waiting_node_count"].as_u64() < Some(witness_count as u64) {
                return false;
            }
            if accepts_store || health["has_objection"] == false {
                self.post_command(controller, "accept-store").await;
            } else {
                _ = objection.set(health["reason"].as_str().unwrap_or_default().to_owned());
            }
            objection.get().is_some()
        };
        controller.wait_until_ready(is_decided).await?;
        objection.into_inner().map_or(Ok(()), |reason| Err(ClusterError::UnconfirmedStore(reason)))
    }

    /// Returns whether `controller` has executed `pagestore cluster {command}`.
    async fn post_command(&self, controller: &Node, command: &str) -> bool {
        let url = format!("{}/v1/cluster/{command}", controller.get_url());
        let request = controller.http_client.post(url).bearer_auth(self.get_admin_token());
        request
            .timeout(COMMAND_TIMEOUT)
            .send()
            .await
            .is_ok_and(|response| response.status().is_success())
    }
}
