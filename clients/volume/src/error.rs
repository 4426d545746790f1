//! Why a volume cannot be opened, or has stopped.

use std::{io, path::PathBuf, sync::Arc};

use pagestore_client::{ApiError, ErrorCode};
use pagestore_transfer::TransferError;

pub type Result<T, E = VolumeError> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum VolumeError {
    #[error(transparent)]
    Api(ApiError),
    #[error("the database is not a volume: {0}")]
    NotVolume(String),
    #[error("the volume has format version {0}, which needs a later release of pagestore")]
    UnsupportedVersion(u32),
    #[error("the volume is damaged: {0}; `pagestore db rewind` restores an earlier version")]
    Damaged(String),
    #[error("this instance is fenced, because another writer has opened the volume")]
    Fenced,
    #[error("the volume is no longer mounted at {}, so its command was ended", .0.display())]
    Unmounted(PathBuf),
    #[error("{0}")]
    InvalidArgument(String),
    #[error("cannot {action}: {source}")]
    System { action: String, source: Arc<io::Error> },
}

impl VolumeError {
    pub(crate) fn wrap_io<E: Into<io::Error>>(action: impl Into<String>) -> impl FnOnce(E) -> Self {
        move |source| Self::System { action: action.into(), source: Arc::new(source.into()) }
    }
}

impl From<ApiError> for VolumeError {
    fn from(error: ApiError) -> Self {
        if error.code == ErrorCode::WriterFenced { Self::Fenced } else { Self::Api(error) }
    }
}

impl From<TransferError> for VolumeError {
    fn from(error: TransferError) -> Self {
        match error {
            TransferError::Api(error) => error.into(),
            error => Self::wrap_io("hold the version")(io::Error::other(error)),
        }
    }
}
