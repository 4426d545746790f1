//! Failures of the VFS, and the SQLite result code of each.

use std::{ffi::c_int, io};

use pagestore_client::{ApiError, ErrorCode, Lsn};

use crate::ffi;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("another connection has the write lock")]
    Locked,
    #[error("another connection has committed since this transaction began")]
    StaleSnapshot,
    #[error("the transaction is not stored: another writer has taken over since its LSN {0}")]
    Fenced(Lsn),
    #[error("the transaction may or may not be stored as LSN {lsn}: {cause}")]
    UnknownCommitOutcome { lsn: Lsn, cause: ApiError },
    #[error("the transaction is not stored: its changes exceed max_commit_bytes {0}")]
    CommitTooLarge(u64),
    #[error(
        "the transaction is not stored: it writes or locks several attached databases, \
         which cannot commit atomically"
    )]
    SeveralDatabases,
    #[error("{0}")]
    Unsupported(&'static str),
    #[error("{0}")]
    InvalidOption(String),
    #[error("the connection was opened before fork(); open a new one in this process")]
    InheritedConnection,
    #[error("internal error: {0}")]
    Internal(&'static str),
    #[error("local I/O failed: {0}")]
    Io(#[from] io::Error),
    #[error(transparent)]
    Api(#[from] ApiError),
}

impl Error {
    /// Returns the specific result code, or else `default_code`.
    pub fn get_result_code(&self, default_code: c_int) -> c_int {
        match self {
            Self::Locked => ffi::SQLITE_BUSY,
            Self::StaleSnapshot => ffi::SQLITE_BUSY_SNAPSHOT,
            // Not BUSY: SQLite has marked its pages clean by now, so a second COMMIT would succeed
            // without writing them. Only IOERR and FULL make it discard the transaction.
            Self::Fenced(_) => ffi::SQLITE_IOERR_LOCK,
            Self::UnknownCommitOutcome { .. } => ffi::SQLITE_IOERR_FSYNC,
            Self::CommitTooLarge(_) => ffi::SQLITE_FULL,
            Self::SeveralDatabases => ffi::SQLITE_IOERR_COMMIT_ATOMIC,
            Self::Io(error) if error.kind() == io::ErrorKind::StorageFull => ffi::SQLITE_FULL,
            Self::Api(error)
                if error.code == ErrorCode::PermissionDenied
                    && default_code == ffi::SQLITE_IOERR_LOCK =>
            {
                ffi::SQLITE_READONLY
            }
            _ => default_code,
        }
    }

    /// Returns whether the error is lock contention, which is routine and is not logged.
    pub fn is_busy(&self) -> bool {
        matches!(self, Self::Locked | Self::StaleSnapshot)
    }
}
