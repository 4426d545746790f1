//! The errors of a local cluster.

use std::{io, path::PathBuf, process::ExitStatus, time::Duration};

/// Why a local cluster or one of its nodes cannot be started or controlled.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("{0}")]
    InvalidConfig(String),
    #[error("cannot {action} {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("another cluster is running in {}", .0.display())]
    DirectoryInUse(PathBuf),
    #[error(
        "the object store is empty, but {} belongs to an existing cluster; restore the objects, or \
         use a new data directory",
        .0.display()
    )]
    MissingObjects(PathBuf),
    #[error("{0}. For `pagestore dev`, that command is the option --accept-store")]
    UnconfirmedStore(String),
    #[error("port {port} is unavailable: {cause}")]
    PortUnavailable { port: u16, cause: io::Error },
    #[error("cannot create a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("no loopback port is free")]
    NoFreePort,
    #[error("cannot create the HTTP client: {0}")]
    HttpClient(reqwest::Error),
    #[error("cannot {action} {id}: {cause}")]
    Process { action: &'static str, id: String, cause: io::Error },
    #[error("{0} is still running")]
    StillRunning(String),
    #[error("{id} ended during start-up with {status}; its log ends with:\n{log_tail}")]
    ExitedDuringStartup { id: String, status: ExitStatus, log_tail: String },
    #[error("{id} was not ready within {timeout:?}; its log ends with:\n{log_tail}")]
    StartupTimeout { id: String, timeout: Duration, log_tail: String },
    #[error("{id} did not exit within {timeout:?} of SIGTERM and was killed")]
    ShutdownTimeout { id: String, timeout: Duration },
}

impl ClusterError {
    /// Returns a `map_err` argument for a failed file operation.
    pub(crate) fn for_file(
        action: &'static str,
        path: impl Into<PathBuf>,
    ) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { action, path: path.into(), cause }
    }
}
