//! Binds a file to a database and a token.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagestore_client::ErrorCode;
use pagestore_session::{Credentials, DatabaseHandle, DatabaseLocator, Process};

use super::{DatabaseFile, opaque::has_opaque_schema};
use crate::{
    connection_state::ConnectionState,
    deletion_detector::DeletionDetector,
    error::{Error, Result},
    header::{self, DEFAULT_PAGE_SIZE},
    interface::Connection,
    options::{OpenOptions, get_cache_bytes},
    prefetch::SnapshotReader,
    vacuum_output::is_vacuum_attachment,
    virtual_file::PageSizeStep,
};

/// How long an open waits for the server of a known database, which can be unavailable.
const NAME_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

impl DatabaseFile {
    /// Needs no controller for a database that the process knows.
    pub fn open(
        options: OpenOptions,
        path: &str,
        connection: Connection,
        connection_state: Arc<ConnectionState>,
    ) -> Result<Self> {
        let is_main = connection.is_main_database();
        let inherited = connection_state.get_credentials().filter(|_| !is_main);
        let credentials = options.credentials.resolve_credentials(inherited)?;
        if is_main {
            connection_state.set_credentials(credentials.clone());
        }
        connection_state.observe_local_files(connection);
        let requires_main_file = !is_main
            && !options.has_fixed_version()
            && !connection.list_running_statements().any(|(sql, _)| is_vacuum_attachment(sql));
        let (process, name) = (Process::get_or_start(get_cache_bytes)?, options.name.clone());
        let mut file = Self {
            options,
            locator: DatabaseLocator { process, credentials, name },
            connection,
            credential_version: connection_state.get_credential_version(),
            checked_exclusive_pragma_count: connection_state.get_exclusive_pragma_count(),
            python_exception: None,
            has_failed_virtual_table: false,
            deletion_detector: DeletionDetector::new(connection, path.to_owned()).into(),
            connection_state,
            is_main,
            reader: None,
            snapshot_copy: None,
            first_page_copy: None,
            feed_follower: None,
            is_name_confirmed: Arc::default(),
            has_confirmed_snapshot: false,
            has_checked_locking_mode: false,
            requires_main_file,
            is_header_read: false,
            commit_lsn: None,
            last_commit_lsn: Default::default(),
            has_unknown_commit: false,
            padding_bytes: 0,
            header: Default::default(),
            rekey: Default::default(),
            write_predictor: Default::default(),
            read_transaction: None,
            replaced_holds: Vec::new(),
            write_state: Default::default(),
            databases_to_clear: Vec::new(),
        };
        match file.locator.find_known_handle() {
            Some(database) if file.options.has_fixed_version() => file.set_database(database),
            Some(database) => file.confirm_name(database)?,
            None => file.look_up_database()?,
        }
        if file.options.has_fixed_version() {
            file.select_snapshot()?;
        }
        file.advance_to_lsn(file.options.min_lsn)?;
        if file.options.is_immutable {
            file.register_read_transaction();
        }
        Ok(file)
    }

    /// Uses a known database if it still has the name. A later check could not tell a rename before
    /// the open from one after it. Without an answer, the first transaction checks the name.
    fn confirm_name(&mut self, database: Arc<DatabaseHandle>) -> Result<()> {
        let (handle, is_confirmed) = (database.clone(), self.is_name_confirmed.clone());
        let name_loss = self.locator.process.runtime.spawn_task(async move {
            let result = handle.clone().confirm_snapshot().await;
            let is_renamed = handle.remote.is_renamed();
            is_confirmed.fetch_or(result.is_ok() && !is_renamed, Relaxed);
            is_renamed || result.is_err_and(|error| error.has_code(ErrorCode::DatabaseNotFound))
        })?;
        if name_loss.completion.wait_for(NAME_CONFIRMATION_TIMEOUT)
            && name_loss.wait_for_result()?
        {
            self.locator.forget_handle();
            return self.look_up_database();
        }
        self.set_database(database);
        Ok(())
    }

    pub(super) fn look_up_database(&mut self) -> Result<()> {
        match self.run_request(self.locator.clone().open_database()) {
            Err(error)
                if self.options.may_create && error.has_code(ErrorCode::DatabaseNotFound) => {}
            result => self.set_database(result?),
        }
        self.is_name_confirmed.store(true, Relaxed);
        Ok(())
    }

    /// Replaces a known database that turns out to have lost its name before the file was opened.
    pub(super) fn replace_known_database(&mut self) -> Result<()> {
        self.locator.forget_handle();
        (self.reader, self.feed_follower, self.header, self.padding_bytes) = Default::default();
        self.header.is_page_cache_stale = true;
        self.look_up_database().map_err(Error::wrap_open)
    }

    /// Fails if the name may belong to another database by now. It follows the request that starts a
    /// transaction, whose response reports a rename.
    pub(super) fn check_name_binding(&mut self) -> Result<()> {
        if let Some(reader) = &self.reader
            && reader.database.remote.is_renamed()
            && !self.options.has_fixed_version()
            && let Some(database) =
                self.run_request(self.locator.clone().check_name_binding(reader.database.clone()))?
        {
            self.set_database(database);
        }
        Ok(())
    }

    /// Starts at the latest known snapshot, or keeps the snapshot if only the token differs.
    pub(super) fn set_database(&mut self, database: Arc<DatabaseHandle>) {
        if !self.options.has_fixed_version() && !self.options.max_lag.is_zero() {
            self.feed_follower = Some(database.follow_change_feed());
        }
        let snapshot = self.reader.as_ref().map(|reader| reader.snapshot);
        let snapshot = snapshot.unwrap_or_else(|| database.get_latest_snapshot());
        self.reader = Some(SnapshotReader::new(database, snapshot, self.connection));
    }

    /// Continues with `credentials`, also within a transaction. A failure changes nothing.
    pub(super) fn set_credentials(&mut self, credentials: Credentials) -> Result<()> {
        let locator = DatabaseLocator { credentials, ..self.locator.clone() };
        if let Some(reader) = &self.reader
            && locator.credentials != self.locator.credentials
        {
            let known_database = (locator.find_known_handle())
                .filter(|known| Arc::ptr_eq(&known.shared, &reader.database.shared));
            let database = match known_database {
                Some(database) => {
                    self.run_request(database.clone().confirm_snapshot()).map(|_| database)?
                }
                None => {
                    self.run_request(locator.clone().reopen_database(reader.database.clone()))?
                }
            };
            self.set_database(database.clone());
            if let Ok(pages) = self.get_pages() {
                pages.set_database(database);
            }
            if self.read_transaction.is_some() {
                self.register_read_transaction();
            }
        }
        self.locator = locator;
        Ok(())
    }

    /// Follows a replacement of the main database's token.
    #[inline]
    pub(super) fn inherit_credentials(&mut self) -> Result<()> {
        let version = self.connection_state.get_credential_version();
        if version != self.credential_version && !self.is_main {
            let inherited = self.connection_state.get_credentials();
            self.set_credentials(self.options.credentials.resolve_credentials(inherited)?)?;
            self.credential_version = version;
        }
        Ok(())
    }

    pub(super) fn select_page_size_step(&mut self) -> Result<PageSizeStep> {
        let Some(reader) = &self.reader else { return Ok(PageSizeStep::None) };
        // The known version may have expired.
        if !reader.database.get_store().contains_page(reader.snapshot, 0) {
            self.select_snapshot()?;
            self.has_confirmed_snapshot = self.options.has_fixed_version();
        }
        let Some(reader) = &mut self.reader else { return Ok(PageSizeStep::None) };
        // An empty database adopts the stored size, because the predictors decode whole pages.
        if reader.snapshot.page_count == 0 {
            let page_size = reader.database.get_page_size() as u64;
            let is_adopted =
                page_size != DEFAULT_PAGE_SIZE && self.is_main && !self.options.is_read_only;
            return Ok(if is_adopted {
                PageSizeStep::RunPragma(page_size)
            } else {
                PageSizeStep::None
            });
        }
        let page = reader.read_page(0)?;
        let page_size = header::find_plaintext_page_size(&page);
        Ok(match page_size.filter(|_| has_opaque_schema(self.connection, &page)) {
            // SQLCipher has its own setting for the page size.
            Some(page_size)
                if !page.starts_with(header::MAGIC) || self.connection.has_vfs_shim() =>
            {
                PageSizeStep::RunPragma(page_size)
            }
            _ if !header::is_opaque(&page) && header::get_page_size(&page) != DEFAULT_PAGE_SIZE => {
                PageSizeStep::ReadHeader
            }
            _ => PageSizeStep::None,
        })
    }
}
