//! Failures of the VFS, and the SQLite result code of each.

use std::{ffi::c_int, io};

use pagestore_client::{ApiError, ErrorCode, Lsn};
pub use pagestore_session::Error as SessionError;

use crate::interface::ffi;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its result code makes `sqlite3_step` prepare and run the statement again.
    #[error("another connection has created the database since this statement began")]
    ConcurrentCreation,
    /// Its result code has the same effect.
    #[error("the schema has been discarded after a failure of a virtual table")]
    SchemaReset,
    #[error(
        "a virtual table has failed, and cannot be connected again now; end all statements and the \
         transaction and query this database, or open a new connection"
    )]
    FailedVirtualTable,
    #[error("the pagestore VFS cannot wrap SQLite's module {0}: {1}")]
    UnwrappedModule(&'static str, String),
    /// [`SessionError::Fenced`], at a point where SQLite must discard the transaction.
    #[error("{}", SessionError::Fenced(*.0))]
    FencedWithRollback(Lsn),
    /// [`SessionError::Interrupted`], at a point where SQLite must discard the transaction.
    #[error("the transaction is not stored: a write was interrupted")]
    InterruptedWithRollback,
    #[error("the transaction is stored, but a later write of COMMIT failed with result code {0}")]
    FailedWriteAfterCommit(c_int),
    #[error("the commit of a statement that was reset, or of a closed blob, has failed: {message}")]
    FailedCommitInReset { result_code: c_int, message: String },
    #[error("the transaction is rolled back, because a nested statement has failed: {message}")]
    FailedNestedStatement { result_code: c_int, message: String },
    #[error("an earlier error has ended the transaction; call rollback() to start another: {0}")]
    UnacknowledgedRollback(String),
    #[error(
        "the rekey has failed, so this connection can write again only after another rekey; a new \
         connection needs the old key, or after SQLITE_IOERR_FSYNC either key: {message}"
    )]
    FailedRekey { result_code: c_int, message: String },
    /// Its result code leaves the transaction intact, and SQLite continues without statistics.
    #[error("the statistics of ANALYZE are not loaded: {0}")]
    SkippedStatistics(Box<Error>),
    /// An error that may have been discarded, for a later transaction, to which its result code does not apply.
    #[error("this statement is refused to report an earlier error: {0}")]
    EarlierFailure(Box<Error>),
    #[error(
        "the transaction is not stored: it changes or locks several attached databases, which \
         cannot commit atomically; change one, and use a plain BEGIN or attach the others with mode=ro"
    )]
    SeveralDatabases,
    #[error(
        "the transaction is not stored: its changes to a temporary database, or one in memory, \
         cannot commit atomically while it locks a later database that is in WAL mode or has no \
         journal; attach that database first, or use a plain BEGIN"
    )]
    TemporaryChangesBeforeLockedDatabase,
    #[error(
        "the transaction is not stored: its changes to a temporary database, or one in memory, \
         cannot commit atomically with an attached encrypted database; commit them separately, or \
         open the encrypted database as the main one"
    )]
    TemporaryChangesBeforeOpaqueDatabase,
    #[error(
        "the backup is not stored: an encrypted database may be in WAL mode, and could then not be \
         opened; copy it with VACUUM INTO or sqlcipher_export()"
    )]
    OpaqueBackup,
    #[error(
        "the encrypted database may have been rewound or restored, which can replace its schema; \
         open a new connection"
    )]
    OpaqueRewind,
    #[error(
        "SQLite3 Multiple Ciphers would ignore the key of this database, and store plaintext; open \
         both it and the main database with vfs=multipleciphers-pagestore"
    )]
    IgnoredKey,
    #[error(
        "locking_mode EXCLUSIVE is not supported by the pagestore VFS; for a local main database, \
         use PRAGMA main.locking_mode"
    )]
    ExclusiveLocking,
    #[error(
        "a PRAGMA locking_mode=EXCLUSIVE may have applied to this database, and the authorizer \
         denies the pragma that would tell; run one statement on it before setting the authorizer"
    )]
    UnknownLockingMode,
    #[error(
        "a pagestore database cannot be attached to a main database without a file; open \
         'file:main?vfs=memdb' instead of ':memory:', or make the pagestore database the main one"
    )]
    MainDatabaseWithoutFile,
    #[error(
        "a URI was opened as a file name; turn on URIs in the driver, for example with uri=true \
         or SQLITE_USE_URI=1"
    )]
    UnparsedUri,
    #[error("vfs=pagestore requires a database name, and excludes :memory: and mode=memory")]
    UnnamedDatabase,
    #[error(
        "attached database {name:?} {cause}; write 'file:{name}?vfs=unix' for a local file, or \
         add vfs=pagestore"
    )]
    AmbiguousName { name: String, cause: &'static str },
    /// An expired or revoked token, when a lock is taken.
    #[error(transparent)]
    RefusedToken(Box<Error>),
    #[error(transparent)]
    Open(Box<Error>),
    #[error("{0}")]
    Unsupported(&'static str),
    #[error("{0}")]
    InvalidOption(String),
    #[error(transparent)]
    Session(#[from] SessionError),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Session(error.into())
    }
}

impl From<ApiError> for Error {
    fn from(error: ApiError) -> Self {
        Self::Session(error.into())
    }
}

impl Error {
    pub fn create_internal(cause: &'static str) -> Self {
        Self::Session(SessionError::Internal(cause))
    }

    pub fn wrap_open(self) -> Self {
        if matches!(self, Self::Session(SessionError::Interrupted)) {
            self
        } else {
            Self::Open(Box::new(self))
        }
    }

    /// Converts an error of a lock, which precedes the changes of its statement. A later error must
    /// remain an `IOERR`, because after another code SQLite can keep half of those changes.
    pub fn wrap_lock(self) -> Self {
        match self.has_code(ErrorCode::Unauthenticated) {
            true => Self::RefusedToken(Box::new(self)),
            false => self,
        }
    }

    /// Converts an error of a write. Only `IOERR` and `FULL` make SQLite discard its changed pages;
    /// after another code it would keep those that a rollback has not restored yet.
    pub fn require_rollback(self) -> Self {
        match self {
            Self::Session(SessionError::Fenced(lsn)) => Self::FencedWithRollback(lsn),
            Self::Session(SessionError::Interrupted) => Self::InterruptedWithRollback,
            error => error,
        }
    }

    pub fn has_code(&self, code: ErrorCode) -> bool {
        matches!(self, Self::Session(SessionError::Api(error)) if error.code == code)
    }

    /// Returns the specific result code, or else `default_code`.
    pub fn get_result_code(&self, default_code: c_int) -> c_int {
        match self {
            Self::Session(SessionError::Locked) | Self::Session(SessionError::Fenced(_)) => {
                ffi::SQLITE_BUSY
            }
            Self::Session(SessionError::StaleSnapshot) => ffi::SQLITE_BUSY_SNAPSHOT,
            Self::FencedWithRollback(_) => ffi::SQLITE_IOERR_LOCK,
            Self::Session(SessionError::Interrupted) => ffi::SQLITE_INTERRUPT,
            Self::FailedCommitInReset { result_code, .. }
            | Self::FailedRekey { result_code, .. }
            | Self::FailedNestedStatement { result_code, .. } => *result_code,
            Self::SkippedStatistics(_) => ffi::SQLITE_ERROR,
            Self::ConcurrentCreation | Self::SchemaReset => ffi::SQLITE_SCHEMA,
            Self::RefusedToken(_) => ffi::SQLITE_PERM,
            Self::Open(_) => ffi::SQLITE_CANTOPEN,
            Self::Session(SessionError::UnknownCommitOutcome { .. })
            | Self::FailedWriteAfterCommit(_) => ffi::SQLITE_IOERR_FSYNC,
            Self::Session(SessionError::CommitTooLarge(_))
            | Self::Session(SessionError::CommitRefusedAsTooLarge(_)) => ffi::SQLITE_FULL,
            Self::SeveralDatabases
            | Self::TemporaryChangesBeforeLockedDatabase
            | Self::TemporaryChangesBeforeOpaqueDatabase => ffi::SQLITE_IOERR_COMMIT_ATOMIC,
            Self::Session(SessionError::Io(error))
                if error.kind() == io::ErrorKind::StorageFull =>
            {
                ffi::SQLITE_FULL
            }
            Self::Session(SessionError::Api(error))
                if error.code == ErrorCode::PermissionDenied
                    && default_code == ffi::SQLITE_IOERR_LOCK =>
            {
                ffi::SQLITE_READONLY
            }
            _ => default_code,
        }
    }

    /// Returns whether the error is lock contention or an interrupt, which are not logged.
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Self::ConcurrentCreation
                | Self::SchemaReset
                | Self::Session(
                    SessionError::Locked | SessionError::StaleSnapshot | SessionError::Interrupted
                )
        )
    }
}
