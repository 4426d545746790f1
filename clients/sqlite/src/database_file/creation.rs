//! Creates a database at its first commit. Until then, a lock on its name replaces the write lock.

use pagestore_client::{Lsn, PageSize};
use pagestore_session::{NameLock, TemporaryFile, Transaction, WriteLock};

use super::{Changes, DatabaseFile};
use crate::{
    error::{Error, Result, SessionError},
    header::{self, HEADER_BYTES},
    virtual_file::VirtualFile,
};

/// What a transaction has written to a database that does not exist.
#[derive(Default)]
pub struct NewFile {
    pub content: TemporaryFile,
    /// The length of the first write.
    pub page_size: Option<usize>,
    has_conflict: bool,
}

impl DatabaseFile {
    /// A database without a commit needs it too, since its creator may not have the write lock yet.
    pub(super) fn lock_name_if_new(&self) -> Result<Option<NameLock>> {
        if self.reader.as_ref().is_some_and(|reader| reader.snapshot.lsn > Lsn::ZERO) {
            return Ok(None);
        }
        match NameLock::acquire_lock(&self.locator, self.connection)? {
            Some(lock) if lock.has_database && self.reader.is_none() => {
                Err(SessionError::StaleSnapshot.into())
            }
            lock => Ok(lock),
        }
    }

    /// Starts the first commit phase. Returns whether the database exists afterwards.
    pub(super) fn create_database_if_changed(
        &mut self,
        super_journal_path: Option<&str>,
    ) -> Result<bool> {
        let Some(file) = self.get_new_file() else { return Ok(true) };
        let (size, mut new_header) = (file.content.get_size(), [0; HEADER_BYTES]);
        // A rollback has emptied the file.
        let Some(page_size) = file.page_size.filter(|_| size > 0) else { return Ok(false) };
        file.content.read_at(&mut new_header, 0)?;
        if header::is_blank(&new_header) {
            return Ok(false);
        }
        if file.has_conflict {
            return Err(Error::FencedWithRollback(Lsn::ZERO));
        }
        // A commit that is refused creates nothing.
        let (connection, is_opaque) = (self.connection, header::is_opaque(&new_header));
        if is_opaque {
            self.refuse_opaque_backup()?;
        }
        let registration = &mut self.get_transaction()?.registration;
        registration.choose_commit_phase(connection, super_journal_path, is_opaque)?;

        let lock = match self.create_and_lock_database(page_size) {
            Err(Error::Session(SessionError::Locked | SessionError::StaleSnapshot)) => {
                return Err(self.record_creation_conflict());
            }
            result => result.map_err(Error::require_rollback)?,
        };
        let pages = Changes::Pages(Transaction::begin(lock, self.get_reader()?.snapshot));
        if let Changes::NewFile(mut file) =
            std::mem::replace(&mut self.get_transaction()?.changes, pages)
        {
            let mut buffer = vec![0; page_size];
            for offset in (0..size).step_by(page_size) {
                let page = &mut buffer[..(size - offset).min(page_size as u64) as usize];
                file.content.read_at(page, offset)?;
                self.write_at(page, offset)?;
            }
        }
        Ok(true)
    }

    fn create_and_lock_database(&mut self, page_size: usize) -> Result<WriteLock> {
        self.inherit_credentials()?;
        let page_size = PageSize::try_from(page_size as u64)?;
        let database = self.run_request(self.locator.clone().create_database(page_size))?;
        let snapshot = database.get_latest_snapshot();
        if snapshot.page_count > 0 {
            return Err(SessionError::StaleSnapshot.into());
        }
        let lock = WriteLock::lock_snapshot(&database, snapshot, self.connection)?;
        self.set_database(database);
        self.get_reader()?.reset(snapshot);
        Ok(lock)
    }

    fn record_creation_conflict(&mut self) -> Error {
        if let Some(file) = self.get_new_file() {
            file.has_conflict = true;
        }
        // `COMMIT` counts as read-only. Any other statement is a whole transaction, which SQLite can repeat.
        match self.connection.list_running_statements().all(|(_, is_read_only)| is_read_only) {
            true => SessionError::Fenced(Lsn::ZERO).into(),
            false => Error::ConcurrentCreation,
        }
    }
}
