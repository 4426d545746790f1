//! What the pagestore files of one connection share: the credentials that attached databases
//! inherit, and the rule that a transaction with the write lock of a pagestore database changes no
//! other durable one. They could not commit atomically, and only a database's own commit detects the
//! loss of its lock.
//!
//! Invariant: `STATES` and `ConnectionState::inner` are never held together, or during a call into
//! SQLite.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use pagestore_platform::sync::Mutex;
use pagestore_session::Credentials;

use crate::{
    error::{Error, Result},
    interface::{Connection, LocalFileObserver, OtherDatabase, PendingFailure, ffi},
    virtual_file::Operation,
};

/// By the id of the connection. Only a connection's own callbacks upgrade its entry, so the state ends
/// before the id can be reused.
static STATES: Mutex<BTreeMap<usize, Entry>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Entry {
    state: Weak<ConnectionState>,
    /// The main database, if that is a pagestore database, and its path.
    main_file: Option<(Connection, String)>,
    /// The file whose commit waits for the deletion of a super-journal, and the path of that.
    awaited_super_journal: Option<(Connection, String)>,
}

/// The phase of SQLite's commit in which a transaction is sent.
#[derive(PartialEq, Eq)]
pub enum CommitPhase {
    /// SQLite can still roll back, so any error can be reported, `SQLITE_BUSY` included.
    First,
    /// Between the phases. SQLite deletes the super-journal there, and still heeds an error.
    SuperJournalDeletion,
    /// Another file's first phase may still fail, and must not do so after the commit. Or the file is
    /// opaque, so that its first phase shows neither its final size nor that it is no rollback. No database
    /// that precedes this file may have changed, since it would commit even if this one fails.
    Second,
}

/// Whether an error has ended an explicit transaction since `PRAGMA pagestore_rollback_state = 0`.
#[derive(Default)]
enum RollbackState {
    /// That pragma has never run.
    #[default]
    Untracked,
    None,
    Failed {
        message: String,
        /// Whether a lock has been refused since, or the error has certainly ended the transaction.
        is_certain: bool,
    },
}

#[derive(Default)]
struct Inner {
    /// Those of the main database, if that is a pagestore database.
    credentials: Option<Credentials>,
    /// Whether any database has had `journal_mode=OFF`, with which changes open no journal.
    may_lack_journal: bool,
    read_transaction_count: usize,
    /// How often a local database was told to use exclusive locking, which may have meant all databases.
    exclusive_pragma_count: u64,
    write_transaction_count: usize,
    /// Whether the commit has been refused, so that further writes belong to its rollback.
    is_commit_refused: bool,
    /// Is alive from a durable commit until SQLite unlocks its file.
    stored_commit: Weak<()>,
    /// A failure that has ended a transaction, and that SQLite or the driver may have ignored.
    unreported_failure: Option<Error>,
    /// The state of the Python exception for that failure.
    exception: Option<&'static PendingFailure>,
    rollback_state: RollbackState,
}

pub struct ConnectionState {
    connection_id: usize,
    credential_version: AtomicU64,
    /// Whether a prepared statement may have the result of a pragma.
    pub has_prepared_pragma: AtomicBool,
    inner: Mutex<Inner>,
}

/// Registers a read transaction until it is dropped.
pub struct ReadRegistration(Arc<ConnectionState>);

/// Registers a write transaction until it is dropped.
pub struct WriteRegistration {
    state: Arc<ConnectionState>,
    /// Whether the commit has got a phase after the first.
    is_deferred: bool,
    /// Whether the commit has got [`CommitPhase::SuperJournalDeletion`].
    pub awaits_super_journal_deletion: bool,
}

impl ConnectionState {
    pub fn get_or_create(connection: Connection, path: &str) -> Arc<Self> {
        let main_file = connection.is_main_database().then(|| (connection, path.to_owned()));
        let connection_id = connection.get_id();
        let mut states = STATES.lock();
        let entry = states.entry(connection_id).or_default();
        entry.main_file = main_file.or(entry.main_file.take());
        entry.state.upgrade().unwrap_or_else(|| {
            let (credential_version, has_prepared_pragma, inner) = Default::default();
            let state =
                Arc::new(Self { connection_id, credential_version, has_prepared_pragma, inner });
            entry.state = Arc::downgrade(&state);
            state
        })
    }

    pub fn get_credentials(&self) -> Option<Credentials> {
        self.inner.lock().credentials.clone()
    }

    pub fn set_credentials(&self, credentials: Credentials) {
        self.inner.lock().credentials = Some(credentials);
        self.credential_version.fetch_add(1, Relaxed);
    }

    /// Returns a number that changes with the credentials.
    pub fn get_credential_version(&self) -> u64 {
        self.credential_version.load(Relaxed)
    }

    pub fn get_exclusive_pragma_count(&self) -> u64 {
        self.inner.lock().exclusive_pragma_count
    }

    pub fn record_journal_mode(&self, mode: &str) {
        // SQLite accepts any prefix of a mode.
        self.inner.lock().may_lack_journal |= mode.starts_with(['o', 'O']);
    }

    /// Keeps the first of several errors, which has caused the others.
    pub fn record_unreported_failure(&self, error: Error) {
        self.inner.lock().unreported_failure.get_or_insert(error);
    }

    pub fn record_exception(&self, exception: &'static PendingFailure) {
        self.inner.lock().exception = Some(exception);
    }

    pub fn has_unreported_failure(&self) -> bool {
        self.inner.lock().unreported_failure.is_some()
    }

    /// Returns a recorded failure once.
    pub fn take_unreported_failure(&self) -> Result<()> {
        let mut inner = self.inner.lock();
        if let Some(exception) = inner.exception.take() {
            exception.is_reported.store(true, Relaxed);
        }
        inner.unreported_failure.take().map_or(Ok(()), Err)
    }

    pub fn is_tracking_rollbacks(&self) -> bool {
        !matches!(self.inner.lock().rollback_state, RollbackState::Untracked)
    }

    pub fn acknowledge_rollback(&self) {
        self.inner.lock().rollback_state = RollbackState::None;
    }

    /// `is_hidden` tells that SQLite still reports a transaction.
    pub fn record_rollback(&self, cause: &Error, is_hidden: bool) {
        let state = &mut self.inner.lock().rollback_state;
        if matches!(state, RollbackState::None) {
            *state = RollbackState::Failed { message: cause.to_string(), is_certain: is_hidden };
        }
    }

    /// Returns 1 after a recorded rollback, 2 if it is certain, and otherwise 0.
    pub fn get_rollback_state(&self) -> u8 {
        match self.inner.lock().rollback_state {
            RollbackState::Failed { is_certain, .. } => 1 + u8::from(is_certain),
            _ => 0,
        }
    }

    /// Is called for each lock. The statements that follow a rollback would commit without the earlier ones.
    pub fn check_rollback(&self) -> Result<()> {
        match &mut self.inner.lock().rollback_state {
            RollbackState::Failed { message, is_certain } => {
                *is_certain = true;
                Err(Error::UnacknowledgedRollback(message.clone()))
            }
            _ => Ok(()),
        }
    }

    pub fn observe_local_files(self: &Arc<Self>, connection: Connection) {
        connection.observe_local_files(Arc::<Self>::downgrade(self));
    }

    pub fn observe_main_pragmas(self: &Arc<Self>, connection: Connection) -> bool {
        connection.observe_main_pragmas(Arc::<Self>::downgrade(self))
    }

    pub fn inspect_local_files(self: &Arc<Self>, connection: Connection) {
        connection.inspect_local_files(Arc::<Self>::downgrade(self));
    }

    /// Until the result is dropped, a failed write of another file does not deny the commit.
    pub fn register_stored_commit(self: &Arc<Self>, connection: Connection) -> Arc<()> {
        connection.observe_temporary_files(Arc::<Self>::downgrade(self));
        let registration = Arc::default();
        let mut inner = self.inner.lock();
        inner.stored_commit = Arc::downgrade(&registration);
        // A failure that was recorded during this transaction has not prevented its commit.
        inner.unreported_failure = None;
        if matches!(inner.rollback_state, RollbackState::Failed { .. }) {
            inner.rollback_state = RollbackState::None;
        }
        registration
    }

    pub fn register_read(self: &Arc<Self>) -> ReadRegistration {
        self.inner.lock().read_transaction_count += 1;
        ReadRegistration(self.clone())
    }

    pub fn has_write_transaction(&self) -> bool {
        self.inner.lock().write_transaction_count > 0
    }

    pub fn register_write(self: &Arc<Self>, connection: Connection) -> WriteRegistration {
        self.observe_local_files(connection);
        let mut inner = self.inner.lock();
        inner.write_transaction_count += 1;
        inner.is_commit_refused = false;
        WriteRegistration {
            state: self.clone(),
            is_deferred: false,
            awaits_super_journal_deletion: false,
        }
    }

    /// Returns the connection whose super-journal has `path`.
    fn find_by_super_journal(path: &str) -> Option<(Connection, Weak<Self>)> {
        let (main_path, _) = path.rsplit_once("-mj")?;
        STATES.lock().values().find_map(|entry| {
            let (connection, path) = entry.main_file.as_ref()?;
            (path == main_path).then(|| (*connection, entry.state.clone()))
        })
    }

    /// Sends the commit that waits for the deletion of the super-journal `path`, if there is one.
    pub fn delete_super_journal(path: &str) -> Result<()> {
        let connection = STATES.lock().values().find_map(|entry| {
            let (connection, awaited_path) = entry.awaited_super_journal.as_ref()?;
            (awaited_path == path).then_some(*connection)
        });
        let Some(connection) = connection else { return Ok(()) };
        connection.use_write_locked_files(|file| {
            file.commit_at_super_journal_deletion().map_err(|error| {
                file.handle_failure(error, ffi::SQLITE_IOERR_WRITE, Operation::Commit)
            })
        })
    }

    /// Checks a commit for which SQLite opens the super-journal `path` through this VFS. That
    /// happens whenever several databases are locked, however few have changed.
    pub fn prepare_super_journal(path: &str) -> Result<()> {
        let (connection, state) =
            Self::find_by_super_journal(path).ok_or(Error::SeveralDatabases)?;
        let others =
            Vec::from_iter(connection.list_write_locked_databases().into_iter().map(|it| it.0));
        let changed_count = others.iter().filter(|other| **other == OtherDatabase::Changed).count()
            + usize::from(connection.has_journaled_changes());
        if changed_count > 1 || (changed_count > 0 && others.contains(&OtherDatabase::Wal)) {
            return Err(Error::SeveralDatabases);
        }
        connection.omit_super_journal_records(state);
        Ok(())
    }
}

impl WriteRegistration {
    fn set_awaited_super_journal(&self, super_journal: Option<(Connection, String)>) {
        if let Some(entry) = STATES.lock().get_mut(&self.state.connection_id) {
            entry.awaited_super_journal = super_journal;
        }
    }

    /// Is called in the first commit phase of a changed database. It fails if another durable
    /// database has changed too, or another pagestore database is locked.
    pub fn choose_commit_phase(
        &mut self,
        connection: Connection,
        super_journal_path: Option<&str>,
        is_opaque: bool,
    ) -> Result<CommitPhase> {
        let has_super_journal = super_journal_path.is_some();
        let is_deletion_reported = has_super_journal && connection.reports_super_journal_deletion();
        self.state.observe_local_files(connection);
        let others = connection.list_write_locked_databases();
        let is_main = connection.is_main_database();
        let has_earlier_changes = connection.has_earlier_temporary_changes();
        let mut inner = self.state.inner.lock();
        let may_have_changed = |&(other, _): &(OtherDatabase, bool)| match other {
            OtherDatabase::Temporary => false,
            OtherDatabase::Unjournaled => inner.may_lack_journal,
            // A super-journal takes two databases that have a journal.
            OtherDatabase::UnknownJournalMode => {
                inner.may_lack_journal || !has_super_journal || others.len() > 1
            }
            OtherDatabase::Changed | OtherDatabase::Wal => true,
        };
        // A local file whose mode is unknown is refused in its own first phase if it has changed.
        let can_await_deletion = is_deletion_reported
            && others.iter().all(|entry @ &(other, _)| match other {
                OtherDatabase::UnknownJournalMode => true,
                _ => !may_have_changed(entry),
            });
        let is_undecided = has_super_journal && others.iter().any(may_have_changed);
        // With a super-journal, SQLite ignores errors in the second phase.
        if others.iter().any(|(other, _)| *other == OtherDatabase::Changed)
            || inner.write_transaction_count > 1
            || (is_undecided && !can_await_deletion)
        {
            inner.is_commit_refused = true;
            return Err(Error::SeveralDatabases);
        }
        if is_undecided {
            self.awaits_super_journal_deletion = true;
            self.is_deferred = true;
            drop(inner);
            self.set_awaited_super_journal(
                super_journal_path.map(|it| (connection, it.to_owned())),
            );
            return Ok(CommitPhase::SuperJournalDeletion);
        }
        // Nothing precedes the main database, so it can wait for a temporary one at no cost.
        let must_wait = |entry @ &(other, is_later): &(OtherDatabase, bool)| {
            is_later && (may_have_changed(entry) || (is_main && other == OtherDatabase::Temporary))
        };
        let needs_second_phase = is_opaque || others.iter().any(must_wait);
        if !self.is_deferred && (has_super_journal || !needs_second_phase) {
            return Ok(CommitPhase::First);
        }
        if has_earlier_changes {
            return Err(match is_opaque {
                true => Error::TemporaryChangesBeforeOpaqueDatabase,
                false => Error::TemporaryChangesBeforeLockedDatabase,
            });
        }
        self.is_deferred = true;
        Ok(CommitPhase::Second)
    }
}

impl LocalFileObserver for ConnectionState {
    fn check_irreversible_write(&self) -> Result<()> {
        let mut inner = self.inner.lock();
        if inner.write_transaction_count == 0 {
            return Ok(());
        }
        inner.is_commit_refused = true;
        Err(Error::SeveralDatabases)
    }

    fn has_write_lock(&self) -> bool {
        self.has_write_transaction()
    }

    fn check_local_commit(&self) -> Result<()> {
        let is_rollback = self.inner.lock().is_commit_refused;
        if is_rollback { Ok(()) } else { self.check_irreversible_write() }
    }

    /// A pragma without a schema name applies to all databases, but reaches only the main one.
    fn check_local_pragma(&self, name: &str, argument: &str) -> Result<()> {
        if name == "journal_mode" {
            self.record_journal_mode(argument);
        }
        if name == "locking_mode" && argument.eq_ignore_ascii_case("exclusive") {
            let mut inner = self.inner.lock();
            // The open transaction would never end. A later one checks the mode when it starts.
            if inner.read_transaction_count > 0 {
                return Err(Error::ExclusiveLocking);
            }
            inner.exclusive_pragma_count += 1;
        }
        Ok(())
    }

    fn has_stored_commit(&self) -> bool {
        self.inner.lock().stored_commit.strong_count() > 0
    }
}

impl Drop for ConnectionState {
    fn drop(&mut self) {
        STATES.lock().remove(&self.connection_id);
    }
}

impl Drop for ReadRegistration {
    fn drop(&mut self) {
        self.0.inner.lock().read_transaction_count -= 1;
    }
}

impl Drop for WriteRegistration {
    fn drop(&mut self) {
        if self.awaits_super_journal_deletion {
            self.set_awaited_super_journal(None);
        }
        self.state.inner.lock().write_transaction_count -= 1;
    }
}
