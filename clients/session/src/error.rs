//! Failures of snapshots and transactions.

use std::io;

use pagestore_client::{ApiError, DatabaseName, ErrorCode, Lsn};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("another connection has the write lock")]
    Locked,
    #[error("another connection has committed since this transaction began")]
    StaleSnapshot,
    #[error("the transaction is not stored: another writer has taken over since its LSN {0}")]
    Fenced(Lsn),
    #[error("the version at LSN {0} has been discarded by a restore of the cluster")]
    DiscardedSnapshot(Lsn),
    #[error("the database that was opened as {0} has been renamed; open a new connection")]
    Renamed(DatabaseName),
    #[error(
        "the database that was opened as {name} may have been renamed, and the lookup of that name \
         has failed: {cause}"
    )]
    UnconfirmedName { name: DatabaseName, cause: Box<ApiError> },
    #[error("interrupted")]
    Interrupted,
    #[error("the transaction may or may not be stored as LSN {lsn}: {cause}")]
    UnknownCommitOutcome { lsn: Lsn, cause: ApiError },
    #[error("the transaction is not stored: its changes exceed max_commit_bytes {0}")]
    CommitTooLarge(u64),
    #[error("the transaction is not stored: {0}")]
    CommitRefusedAsTooLarge(ApiError),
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
    pub fn has_code(&self, code: ErrorCode) -> bool {
        matches!(self, Self::Api(error) if error.code == code)
    }
}
