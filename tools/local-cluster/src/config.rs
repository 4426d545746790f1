//! The shape of a local cluster.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use crate::Role;

/// Describes the cluster that [`LocalCluster::start`](crate::LocalCluster::start) starts.
#[derive(Clone)]
pub struct ClusterConfig {
    /// The `pagestore` executable.
    pub executable: PathBuf,
    /// The cluster directory. A cluster started again on it has the same data.
    pub data_directory: PathBuf,
    /// The parent of the object servers' data directories, if not `data_directory`.
    pub object_store_directory: Option<PathBuf>,
    /// The port of the first controller. Other nodes take the following ports. `None` selects
    /// free ports.
    pub first_port: Option<u16>,
    /// A delay that the object servers add to every request.
    pub object_store_latency: Duration,
    /// For tests against a third-party store: runs this MinIO executable in place of each object
    /// server. It supports neither `object_store_latency` nor `tls`.
    pub minio_executable: Option<PathBuf>,
    /// Whether the controller moves databases by load.
    pub rebalance: bool,
    /// Whether the cluster starts on a store that may be an older copy.
    pub accepts_store: bool,
    /// Whether every listener uses TLS, with a certificate authority in `data_directory/tls`.
    pub tls: bool,
    /// Whether the first object server has a second bucket, which the controllers use for backups.
    pub has_backup_bucket: bool,
    /// A file from which the nodes read the admin token, so that it can be rotated. It is overwritten.
    pub admin_token_file: Option<PathBuf>,
    /// One entry per page server: `server-0`, `server-1` and so on.
    pub servers: Vec<NodeConfig>,
    /// One entry per controller. Those after the first start as standbys.
    pub controllers: Vec<NodeConfig>,
    /// One entry per object server. The count is fixed at the first start.
    pub object_servers: Vec<NodeConfig>,
    /// One entry per log server, each in a zone of its own. There must be none or at least three.
    pub log_servers: Vec<NodeConfig>,
    /// Replaces the addresses in the nodes' options, for example with those of proxies.
    pub link_hook: Option<LinkHook>,
}

/// Returns the `host:port` to use instead of a link's `target_address`.
pub type LinkHook = Arc<dyn Fn(Link) -> io::Result<String> + Send + Sync>;

/// An address in the options of a node: a controller, an object server, or the address that a
/// server or log server advertises for itself.
#[derive(Clone, Debug)]
pub struct Link {
    pub node_id: String,
    pub target_role: Role,
    pub target_address: String,
}

impl ClusterConfig {
    /// Describes one object server, one controller and `server_count` servers on free ports.
    pub fn new(
        executable: impl Into<PathBuf>,
        data_directory: impl Into<PathBuf>,
        server_count: usize,
    ) -> Self {
        Self {
            executable: executable.into(),
            data_directory: data_directory.into(),
            object_store_directory: None,
            first_port: None,
            object_store_latency: Duration::ZERO,
            minio_executable: None,
            rebalance: false,
            accepts_store: false,
            tls: false,
            has_backup_bucket: false,
            admin_token_file: None,
            servers: vec![NodeConfig::default(); server_count],
            controllers: vec![NodeConfig::default()],
            object_servers: vec![NodeConfig::default()],
            log_servers: Vec::new(),
            link_hook: None,
        }
    }
}

/// The settings of one node, applied at each of its starts.
#[derive(Clone, Default)]
pub struct NodeConfig {
    /// The memory limit of a page server.
    pub memory_bytes: Option<u64>,
    /// The local disk limit of a page server or a log server.
    pub local_disk_bytes: Option<u64>,
    /// Appended to the command line.
    pub extra_arguments: Vec<String>,
    pub environment_variables: Vec<(String, String)>,
    pub pre_exec_hook: Option<PreExecHook>,
    /// If not empty, a program and its arguments, to which the node's command line is appended. It
    /// must call [`bind_to_launcher`](crate::bind_to_launcher) and then `exec` the node. Without
    /// a `pre_exec_hook`, the launcher then avoids `fork`, which blocks its threads' page faults
    /// while it copies the page tables.
    pub wrapper_command: Vec<String>,
}

/// Runs in the child between `fork` and `exec`, for example to ignore a signal.
#[derive(Clone)]
pub struct PreExecHook(pub(crate) Arc<dyn Fn() -> io::Result<()> + Send + Sync>);

impl PreExecHook {
    /// # Safety
    ///
    /// `hook` must be async-signal-safe: it may not allocate or take a lock.
    pub unsafe fn new(hook: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> Self {
        Self(Arc::new(hook))
    }
}
