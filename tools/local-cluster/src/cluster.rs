//! Starts and stops the nodes of a cluster in dependency order.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use futures::future::join_all;
use serde_json::Value;

use crate::{
    CertificateAuthority, CertificateFiles, ClusterConfig, ClusterDescription, ClusterError, Node,
    Role, Secrets,
    files::{DirectoryLock, create_directory, ignore_not_found, lock_directory, write_json_file},
    minio::replace_with_minio,
    node_options::SharedOptions,
    ports::PortReservation,
};

const HTTP_TIMEOUT: Duration = Duration::from_secs(5);
const CERTIFICATE_VALIDITY_DAYS: u16 = 365;

/// A cluster of child processes. Dropping it kills those that still run.
pub struct LocalCluster {
    nodes: Vec<Node>,
    secrets: Secrets,
    certificate: Option<CertificateFiles>,
    data_directory: PathBuf,
    _directory_lock: DirectoryLock,
}

impl LocalCluster {
    /// Starts all nodes, waits until the controller lists every server, and writes `cluster.json`.
    pub async fn start(config: ClusterConfig) -> Result<Self, ClusterError> {
        let cluster = Self::prepare(&config)?;
        cluster.start_stopped_nodes(config.accepts_store).await?;
        write_json_file(&cluster.get_description_path(), &cluster.describe())?;
        Ok(cluster)
    }

    /// Stops all nodes with SIGTERM and removes `cluster.json`.
    ///
    /// Controllers stop first, so that they do not move databases between stopping servers.
    /// Object servers stop last, because they receive the servers' final flushes.
    pub async fn stop(&self) -> Result<(), ClusterError> {
        let mut results = Vec::new();
        for role in [Role::Controller, Role::Server, Role::LogServer, Role::ObjectServer] {
            results.extend(join_all(self.list_nodes(role).map(Node::stop)).await);
        }
        self.remove_description()?;
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Waits until a controller lists `server` as `active` or as drained by an operator.
    pub async fn wait_until_registered(&self, server: &Node) -> Result<(), ClusterError> {
        let is_listed_by = async |controller: &Node| -> reqwest::Result<bool> {
            let request = server.http_client.get(format!("{}/v1/servers", controller.get_url()));
            let body: Value =
                request.bearer_auth(self.get_admin_token()).send().await?.json().await?;
            Ok(body["servers"].as_array().into_iter().flatten().any(|entry| {
                entry["id"] == server.get_id()
                    && matches!(entry["state"].as_str(), Some("active" | "draining" | "drained"))
            }))
        };
        let is_registered = || async {
            let results = join_all(self.list_nodes(Role::Controller).map(&is_listed_by)).await;
            results.into_iter().any(|result| result.unwrap_or(false))
        };
        server.wait_until_ready(is_registered).await
    }

    pub fn get_nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// # Panics
    ///
    /// If the cluster has no node with this `role` and `index`.
    pub fn get_node(&self, role: Role, index: usize) -> &Node {
        self.list_nodes(role).nth(index).unwrap_or_else(|| panic!("no node is {role}-{index}"))
    }

    pub fn get_server(&self, index: usize) -> &Node {
        self.get_node(Role::Server, index)
    }

    /// Returns the URL of the first controller.
    pub fn get_controller_url(&self) -> String {
        self.get_node(Role::Controller, 0).get_url()
    }

    pub fn list_urls(&self, role: Role) -> Vec<String> {
        self.list_nodes(role).map(Node::get_url).collect()
    }

    pub fn get_admin_token(&self) -> &str {
        &self.secrets.admin_token
    }

    /// With TLS, returns the certificate authority that clients must trust.
    pub fn get_ca_file(&self) -> Option<&Path> {
        self.certificate.as_ref().map(|files| files.authority_path.as_path())
    }

    pub fn get_secrets(&self) -> &Secrets {
        &self.secrets
    }

    pub fn get_description_path(&self) -> PathBuf {
        ClusterDescription::get_path(&self.data_directory)
    }

    pub fn describe(&self) -> ClusterDescription {
        ClusterDescription {
            controller_url: self.get_controller_url(),
            admin_token: self.secrets.admin_token.clone(),
            ca_file: self.get_ca_file().map(Path::to_owned),
            nodes: self.nodes.iter().map(Node::describe).collect(),
        }
    }

    /// Reserves the directory and the ports, and writes the configuration files.
    fn prepare(config: &ClusterConfig) -> Result<Self, ClusterError> {
        let data_directory = create_directory(&config.data_directory)?;
        let mut cluster = Self {
            _directory_lock: lock_directory(&data_directory)?,
            secrets: Secrets::load_or_generate(&data_directory)?,
            certificate: config.tls.then(|| issue_certificate(&data_directory)).transpose()?,
            nodes: Vec::new(),
            data_directory,
        };
        cluster.remove_description()?;
        let http_client = create_http_client(cluster.get_ca_file())?;
        cluster.nodes = create_nodes(config, &cluster.data_directory, &http_client)?;
        let options = SharedOptions {
            config,
            secrets: &cluster.secrets,
            certificate: cluster.certificate.as_ref(),
            executable: &std::path::absolute(&config.executable)
                .map_err(ClusterError::for_file("resolve", &config.executable))?,
            config_directory: &create_directory(&cluster.data_directory.join("config"))?,
            addresses: cluster.nodes.iter().map(|node| (node.role, node.get_address())).collect(),
        };
        for node in &mut cluster.nodes {
            match (&config.minio_executable, node.role) {
                (Some(executable), Role::ObjectServer) => {
                    replace_with_minio(node, executable, &cluster.secrets)?
                }
                _ => node.command = options.prepare_command(node)?,
            }
        }
        Ok(cluster)
    }

    fn remove_description(&self) -> Result<(), ClusterError> {
        let path = self.get_description_path();
        ignore_not_found(fs::remove_file(&path))
            .map(drop)
            .map_err(ClusterError::for_file("remove", path))
    }
}

fn issue_certificate(data_directory: &Path) -> Result<CertificateFiles, ClusterError> {
    let authority = CertificateAuthority::load_or_generate(&data_directory.join("tls"))?;
    let (files, hosts) = (authority.get_files("node"), ["127.0.0.1", "localhost"]);
    authority.issue_certificate(
        &files,
        hosts.map(String::from).into(),
        CERTIFICATE_VALIDITY_DAYS,
    )?;
    Ok(files)
}

/// Returns a client for `/health` and `/metrics` that trusts only `ca_file` and uses no proxy.
pub fn create_http_client(ca_file: Option<&Path>) -> Result<reqwest::Client, ClusterError> {
    let authorities = match ca_file {
        Some(path) => fs::read(path).map_err(ClusterError::for_file("read", path))?,
        None => Vec::new(),
    };
    let builder =
        reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(HTTP_TIMEOUT);
    reqwest::Certificate::from_pem_bundle(&authorities)
        .and_then(|authorities| builder.tls_certs_only(authorities).build())
        .map_err(ClusterError::HttpClient)
}

fn create_nodes(
    config: &ClusterConfig,
    data_directory: &Path,
    http_client: &reqwest::Client,
) -> Result<Vec<Node>, ClusterError> {
    if config.controllers.is_empty() || config.object_servers.is_empty() {
        let message = "a cluster needs at least one controller and one object server";
        return Err(ClusterError::InvalidConfig(message.to_owned()));
    }
    if let count @ 1..=2 = config.log_servers.len() {
        let message = format!("the log server count is {count}; it must be 0 or at least 3");
        return Err(ClusterError::InvalidConfig(message));
    }
    let log_directory = create_directory(&data_directory.join("logs"))?;
    let object_store_directory =
        create_directory(config.object_store_directory.as_deref().unwrap_or(data_directory))?;
    let groups = [
        (Role::Controller, &config.controllers, data_directory),
        (Role::ObjectServer, &config.object_servers, &object_store_directory),
        (Role::Server, &config.servers, data_directory),
        (Role::LogServer, &config.log_servers, data_directory),
    ];
    let node_count = groups.iter().map(|(_, node_configs, _)| node_configs.len()).sum();
    let mut ports = PortReservation::reserve_ports(config.first_port, node_count)?.into_iter();
    let mut nodes = Vec::with_capacity(node_count);
    for (role, node_configs, parent_directory) in groups {
        for ((index, node_config), port) in node_configs.iter().enumerate().zip(&mut ports) {
            let id = format!("{role}-{index}");
            nodes.push(Node {
                role,
                port,
                health_path: "/health",
                url_scheme: if config.tls { "https" } else { "http" },
                data_directory: parent_directory.join(&id),
                log_path: log_directory.join(format!("{id}.log")),
                config: node_config.clone(),
                command: Vec::new(),
                http_client: http_client.clone(),
                process: None.into(),
                id,
            });
        }
    }
    Ok(nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn early_exit_names_the_node_and_releases_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            let config = ClusterConfig::new("/bin/false", directory.path(), 1);
            let error = tokio::spawn(LocalCluster::start(config)).await.unwrap().err().unwrap();
            assert!(error.to_string().starts_with("object-server-0 ended during"), "{error}");
        }
    }
}
