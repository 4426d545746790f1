//! The content of `cluster.json`.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{ClusterError, files::read_json_file};

/// The type of a node. Its text form is the `pagestore` subcommand that runs the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Server,
    Controller,
    ObjectServer,
    LogServer,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Server => "server",
            Self::Controller => "controller",
            Self::ObjectServer => "object-server",
            Self::LogServer => "log-server",
        })
    }
}

/// What a script needs to use a running cluster and to restart its nodes.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub controller_url: String,
    pub admin_token: String,
    /// With TLS: the certificate authority that clients must trust.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    pub nodes: Vec<NodeDescription>,
}

impl ClusterDescription {
    pub(crate) fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("cluster.json")
    }

    /// Returns `None` if no cluster is ready in `data_directory`.
    pub fn read(data_directory: &Path) -> Result<Option<Self>, ClusterError> {
        read_json_file(&Self::get_path(data_directory))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    pub id: String,
    pub role: Role,
    pub pid: u32,
    /// Starts the node again, from any working directory. It contains no secret.
    pub command: Vec<String>,
    pub data_dir: PathBuf,
    pub url: String,
    pub log_file: PathBuf,
}
