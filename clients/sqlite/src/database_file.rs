//! One connection's view of a database, as a file of bytes.
//!
//! | SQLite | Here |
//! |---|---|
//! | `SHARED` lock | pins a snapshot |
//! | `RESERVED` lock | begins a [`Transaction`], or fails with `BUSY` |
//! | second commit phase | sends one commit and waits until it is durable |
//! | unlock | discards what has not been committed |
//!
//! SQLite's page size need not equal that of the stored pages, so `VACUUM` can change it.

use std::{ops::Range, sync::Arc};

use pagestore_client::{Lsn, PageSize};

use crate::{
    error::{Error, Result},
    host::get_last_error,
    io_methods::VirtualFile,
    options::OpenOptions,
    prefetch::SnapshotReader,
    process::{Cluster, Process},
    runtime::BackgroundTask,
    shared_database::SharedDatabase,
    transaction::Transaction,
};

const SQLITE_DEFAULT_PAGE_SIZE: u64 = 4096;
/// The write and read versions in the database header: 1 for a rollback journal, 2 for WAL.
const FORMAT_VERSION_RANGE: Range<u64> = 18..20;
/// The header bytes that SQLite compares after a `SHARED` lock to validate its own page cache.
const CHANGE_COUNTER_RANGE: Range<u64> = 24..40;

pub struct DatabaseFile {
    options: OpenOptions,
    cluster: Arc<Cluster>,
    /// `None` until the database exists.
    reader: Option<SnapshotReader>,
    transaction: Option<Transaction>,
    feed_follower: Option<Arc<BackgroundTask>>,
    /// The argument of `PRAGMA page_size`, for the creation of the database.
    requested_page_size: Option<PageSize>,
    /// Whether SQLite's own cache may have pages that differ from the snapshot.
    is_pager_cache_stale: bool,
}

impl DatabaseFile {
    pub fn open(options: OpenOptions, may_create: bool) -> Result<Self> {
        let cluster = Process::get_or_start()?.connect_cluster(options.cluster.clone())?;
        let database = match may_create {
            true => cluster.find_database(&options.name)?,
            false => Some(cluster.open_database(&options.name)?),
        };
        let mut file = Self {
            options,
            cluster,
            reader: None,
            transaction: None,
            feed_follower: None,
            requested_page_size: None,
            is_pager_cache_stale: false,
        };
        // SQLite reads the header before it takes a lock.
        database.map(|database| file.start_reader(database)).transpose()?;
        Ok(file)
    }

    fn start_reader(&mut self, database: Arc<SharedDatabase>) -> Result<()> {
        let (database, snapshot) = match self.options.version {
            Some(query) => database.open_version(query)?,
            None => (database.clone(), database.pin_snapshot(self.options.max_lag)?),
        };
        if self.options.version.is_none() && !self.options.max_lag.is_zero() {
            self.feed_follower = Some(database.follow_change_feed());
        }
        self.reader = Some(SnapshotReader::new(database, snapshot));
        Ok(())
    }

    fn get_reader(&mut self) -> Result<&mut SnapshotReader> {
        self.reader.as_mut().ok_or(Error::Internal("I/O before the database exists"))
    }

    fn get_transaction(&mut self) -> Result<&mut Transaction> {
        self.transaction.as_mut().ok_or(Error::Unsupported(
            "a write without a RESERVED lock; locking_mode EXCLUSIVE is not supported",
        ))
    }

    fn get_lsn(&self) -> Lsn {
        self.reader.as_ref().map_or(Lsn::ZERO, |reader| reader.snapshot.lsn)
    }

    fn read_page(&mut self, page: u64, offset: usize, buffer: &mut [u8]) -> Result<()> {
        if let Some(transaction) = &mut self.transaction
            && transaction.read_page(page, offset, buffer)?
        {
            return Ok(());
        }
        buffer.copy_from_slice(&self.get_reader()?.read_page(page)?[offset..][..buffer.len()]);
        Ok(())
    }

    /// Adjusts the bytes that SQLite has read from `offset` within the database header.
    fn adjust_header(&mut self, buffer: &mut [u8], offset: u64) {
        let range = offset..offset + buffer.len() as u64;
        // A file that was imported or restored from a WAL database opens without a WAL.
        for position in FORMAT_VERSION_RANGE.filter(|position| range.contains(position)) {
            let version = &mut buffer[(position - offset) as usize];
            *version = if *version == 2 { 1 } else { *version };
        }
        // SQLite only compares this read. Its counter alone is not reliable here, because other
        // clients can commit without incrementing it.
        if range == CHANGE_COUNTER_RANGE && std::mem::take(&mut self.is_pager_cache_stale) {
            buffer.iter_mut().for_each(|byte| *byte = !*byte);
        }
    }
}

/// Splits `length` bytes at `offset` into a page, the offset in it, and a range of the bytes.
fn split_at_pages(
    offset: u64,
    length: usize,
    page_size: usize,
) -> impl Iterator<Item = (u64, usize, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let position = offset + start as u64;
        let page_offset = (position % page_size as u64) as usize;
        let range = start..length.min(start + page_size - page_offset);
        start = range.end;
        (!range.is_empty()).then_some((position / page_size as u64, page_offset, range))
    })
}

impl VirtualFile for DatabaseFile {
    fn get_size(&self) -> u64 {
        match (&self.transaction, &self.reader) {
            (Some(transaction), _) => transaction.get_size(),
            (None, Some(SnapshotReader { database, snapshot, .. })) => {
                snapshot.page_count.saturating_mul(database.get_page_size() as u64)
            }
            (None, None) => 0,
        }
    }

    fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> Result<()> {
        let page_size = self.get_reader()?.database.get_page_size();
        for (page, page_offset, range) in split_at_pages(offset, buffer.len(), page_size) {
            self.read_page(page, page_offset, &mut buffer[range])?;
        }
        if offset < CHANGE_COUNTER_RANGE.end {
            self.adjust_header(buffer, offset);
        }
        Ok(())
    }

    fn write_at(&mut self, data: &[u8], offset: u64) -> Result<()> {
        if offset == 0 && data.get(FORMAT_VERSION_RANGE.start as usize) == Some(&2) {
            self.is_pager_cache_stale = true;
        }
        let page_size = self.get_reader()?.database.get_page_size();
        for (page, page_offset, range) in split_at_pages(offset, data.len(), page_size) {
            let end = offset + range.end as u64;
            if range.len() == page_size {
                self.get_transaction()?.write_page(page, &data[range], end)?;
            } else {
                let mut content = vec![0; page_size];
                self.get_transaction()?;
                self.read_page(page, 0, &mut content)?;
                content[page_offset..][..range.len()].copy_from_slice(&data[range]);
                self.get_transaction()?.write_page(page, &content, end)?;
            }
        }
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> Result<()> {
        let page_size = self.get_reader()?.database.get_page_size() as u64;
        // The rest of a partly dropped page is stored, and must read as zeros.
        self.write_at(&vec![0; (size.next_multiple_of(page_size) - size) as usize], size)?;
        self.get_transaction()?.truncate(size);
        Ok(())
    }

    fn begin_read(&mut self) -> Result<()> {
        let previous_lsn = self.get_lsn();
        match &mut self.reader {
            Some(_) if self.options.version.is_some() => {}
            Some(reader) => reader.reset(reader.database.pin_snapshot(self.options.max_lag)?),
            None => {
                if let Some(database) = self.cluster.find_database(&self.options.name)? {
                    self.start_reader(database)?;
                }
            }
        }
        self.is_pager_cache_stale |= self.get_lsn() != previous_lsn;
        Ok(())
    }

    fn begin_write(&mut self) -> Result<()> {
        if self.transaction.is_some() {
            return Ok(());
        }
        if self.reader.is_none() {
            let default_page_size = PageSize::try_from(SQLITE_DEFAULT_PAGE_SIZE)?;
            let page_size = self.requested_page_size.unwrap_or(default_page_size);
            self.start_reader(self.cluster.create_database(&self.options.name, page_size)?)?;
            // This transaction has seen an empty database, so it stays at that snapshot.
            self.get_reader()?.reset(Default::default());
        }
        let reader = self.get_reader()?;
        self.transaction = Some(Transaction::begin(&reader.database, reader.snapshot)?);
        Ok(())
    }

    fn prepare_commit(&mut self) -> Result<()> {
        self.transaction.as_mut().map_or(Ok(()), Transaction::prepare_commit)
    }

    fn commit(&mut self) -> Result<()> {
        if let Some(transaction) = self.transaction.take() {
            let snapshot = transaction.commit()?;
            self.get_reader()?.reset(snapshot);
        }
        Ok(())
    }

    fn end_write(&mut self) {
        self.transaction = None;
    }

    fn end_read(&mut self) {
        if let Some(reader) = &mut self.reader {
            reader.reset(reader.snapshot);
        }
    }

    fn execute_pragma(&mut self, name: &str, argument: Option<&str>) -> Result<Option<String>> {
        match (name, argument) {
            ("pagestore_lsn", None) => Ok(Some(self.get_lsn().to_string())),
            ("pagestore_last_error", None) => Ok(Some(get_last_error())),
            ("pagestore_lsn" | "pagestore_last_error", Some(_)) => {
                Err(Error::InvalidOption(format!("PRAGMA {name} takes no argument")))
            }
            ("locking_mode", Some(mode)) if mode.eq_ignore_ascii_case("exclusive") => {
                Err(Error::Unsupported(
                    "locking_mode EXCLUSIVE is not supported by the pagestore VFS; the URI \
                     parameter max_lag_ms avoids the request at the start of each transaction",
                ))
            }
            ("page_size", Some(size)) => {
                let size = size.parse::<u64>().ok().and_then(|size| size.try_into().ok());
                self.requested_page_size = size.or(self.requested_page_size);
                Ok(None)
            }
            _ => Ok(None),
        }
    }
}
