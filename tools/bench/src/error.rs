//! Errors that prevent a run. What goes wrong during a run is a violation in its report instead.

use std::{io, path::PathBuf};

use pagestore_local_cluster::ClusterError;
use pagestore_types::ApiError;

use crate::WorkloadError;

#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error("{}: {cause}", path.display())]
    Workload { path: PathBuf, cause: WorkloadError },
    #[error("cannot {operation}: {cause}")]
    System { operation: String, cause: io::Error },
    #[error("cannot {operation}: {cause}")]
    Request { operation: String, cause: ApiError },
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error("{0}")]
    InvalidArgument(String),
    #[error("the initial load ended {delay_s:.1} s after --start-at")]
    LateStart { delay_s: f64 },
    #[error("{url}/health did not become {expected_state} in time")]
    NotObserved { url: String, expected_state: &'static str },
    #[error("{id} exited unexpectedly ({status}); its log ends with:\n{log_tail}")]
    NodeExited { id: String, status: std::process::ExitStatus, log_tail: String },
    #[error("{id} exceeded memory_mib, and the kernel killed it")]
    MemoryLimitExceeded { id: String },
    #[error("a generator thread panicked")]
    GeneratorPanicked,
    #[error("the run was interrupted")]
    Interrupted,
}

impl BenchError {
    pub(crate) fn for_system(operation: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::System { operation: operation.into(), cause }
    }

    pub(crate) fn for_request(operation: impl Into<String>) -> impl FnOnce(ApiError) -> Self {
        |cause| Self::Request { operation: operation.into(), cause }
    }
}
