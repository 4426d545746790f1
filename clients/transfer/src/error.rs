//! Why a transfer fails.

use std::{
    io,
    path::{Path, PathBuf},
};

use pagestore_client::ApiError;

pub type Result<T, E = TransferError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("cannot {action} {}: {source}", path.display())]
    File { action: &'static str, path: PathBuf, source: io::Error },
    #[error("cannot write the output: {0}")]
    Output(#[source] io::Error),
    #[error("{} {reason}", path.display())]
    UnsuitableFile { path: PathBuf, reason: String },
    #[error("the database differs from the file: {0}")]
    Mismatch(String),
}

impl TransferError {
    pub(crate) fn wrap_io(action: &'static str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::File { action, path: path.to_owned(), source }
    }

    pub(crate) fn refuse_file(path: &Path, reason: impl Into<String>) -> Self {
        Self::UnsuitableFile { path: path.to_owned(), reason: reason.into() }
    }
}
