//! The fields of SQLite's database header that the VFS reads or adjusts.
//!
//! SQLite validates its page cache by the change counter, and its parsed schema by the schema
//! cookie. Neither is reliable here: other clients can commit without changing them, and after a
//! rewind or a restore of the cluster the same values can belong to other content.

use std::ops::Range;

use pagestore_types::sqlite_schema::SchemaHash;
pub use pagestore_types::sqlite_schema::{HEADER_BYTES, get_page_size};

use crate::page_cache::Snapshot;

pub const DEFAULT_PAGE_SIZE: u64 = 4096;
/// The write version, which the read version follows: 1 for a rollback journal, 2 for WAL.
pub const WAL_VERSION_OFFSET: usize = 18;
const CHANGE_COUNTER_OFFSET: usize = 24;
const PAGE_COUNT_OFFSET: usize = 28;
const SCHEMA_COOKIE_OFFSET: usize = 40;
/// The bytes that SQLite compares after a `SHARED` lock to validate its page cache.
const CACHE_VALIDATION_RANGE: Range<u64> = 24..40;
/// More schema changes than a restore discards.
const SCHEMA_COOKIE_STEP: u32 = 1 << 24;

fn read_field(header: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| header[offset + index]))
}

fn add_to_schema_cookie(header: &mut [u8], difference: u32) {
    let cookie = read_field(header, SCHEMA_COOKIE_OFFSET).wrapping_add(difference);
    header[SCHEMA_COOKIE_OFFSET..][..4].copy_from_slice(&cookie.to_be_bytes());
}

pub fn get_change_counter(header: &[u8]) -> u32 {
    read_field(header, CHANGE_COUNTER_OFFSET)
}

pub fn get_database_size(header: &[u8]) -> u64 {
    u64::from(read_field(header, PAGE_COUNT_OFFSET)) * get_page_size(header)
}

/// Returns a database without tables: the header, and an empty leaf page for the schema table.
pub fn create_empty_file() -> Vec<u8> {
    let mut file = b"SQLite format 3\0\x10\0\x01\x01\0\x40\x20\x20\0\0\0\0\0\0\0\x01".to_vec();
    file.resize(HEADER_BYTES, 0);
    file.extend(b"\x0d\0\0\0\0\x10");
    file.resize(DEFAULT_PAGE_SIZE as usize, 0);
    file
}

#[derive(Clone, Copy)]
struct SchemaVersion {
    snapshot: Snapshot,
    cookie: u32,
    /// `None` if the schema table could not be read, or the database has been empty since.
    hash: Option<SchemaHash>,
}

/// Makes SQLite discard what it has cached of other versions.
#[derive(Default)]
pub struct HeaderAdapter {
    pub is_page_cache_stale: bool,
    has_been_read: bool,
    schema_version: Option<SchemaVersion>,
    /// SQLite sees the stored schema cookie plus this.
    cookie_offset: u32,
}

impl HeaderAdapter {
    pub fn has_seen_version(&self, snapshot: Snapshot) -> bool {
        self.schema_version.is_some_and(|version| version.snapshot == snapshot)
    }

    /// Is called with the first page of each version before SQLite sees it.
    pub fn record_version(
        &mut self,
        snapshot: Snapshot,
        first_page: &[u8],
        schema_hash: SchemaHash,
    ) {
        let (cookie, hash) = (read_field(first_page, SCHEMA_COOKIE_OFFSET), Some(schema_hash));
        let previous = self.schema_version.replace(SchemaVersion { snapshot, cookie, hash });
        // SQLite may not look at a lower cookie before it has risen again.
        if previous.is_some_and(|previous| {
            previous.snapshot.history != snapshot.history
                || previous.cookie > cookie
                || (previous.cookie == cookie && previous.hash != hash)
        }) {
            self.cookie_offset = self.cookie_offset.wrapping_add(SCHEMA_COOKIE_STEP);
        }
    }

    /// Is called for a version without pages, after which SQLite counts its cookie from zero.
    pub fn record_empty_version(&mut self) {
        if let Some(version) = &mut self.schema_version {
            version.hash = None;
        }
    }

    /// Is called with the first page of a version that SQLite has written itself.
    pub fn record_own_version(
        &mut self,
        snapshot: Snapshot,
        first_page: &[u8],
        compute_schema_hash: impl FnOnce() -> Option<SchemaHash>,
    ) {
        let cookie = read_field(first_page, SCHEMA_COOKIE_OFFSET);
        let unchanged = self.schema_version.filter(|previous| {
            previous.cookie == cookie && previous.hash.is_some_and(|hash| !hash.has_fts5_settings)
        });
        let hash = unchanged.map_or_else(compute_schema_hash, |previous| previous.hash);
        self.schema_version = Some(SchemaVersion { snapshot, cookie, hash });
    }

    /// Adjusts the bytes that SQLite has read from `offset`.
    pub fn adjust_read(&mut self, buffer: &mut [u8], offset: u64) {
        if offset == 0 && buffer.len() >= HEADER_BYTES {
            // A file that was imported or restored from a WAL database opens without a WAL.
            for version in &mut buffer[WAL_VERSION_OFFSET..][..2] {
                *version = if *version == 2 { 1 } else { *version };
            }
            add_to_schema_cookie(buffer, self.cookie_offset);
            // The first transaction has no cache to validate.
            self.is_page_cache_stale &= std::mem::replace(&mut self.has_been_read, true);
        }
        // SQLite only compares this read.
        if (offset..offset + buffer.len() as u64) == CACHE_VALIDATION_RANGE
            && std::mem::take(&mut self.is_page_cache_stale)
        {
            buffer.iter_mut().for_each(|byte| *byte = !*byte);
        }
    }

    /// Returns what to store for `data` at `offset`, if that differs.
    pub fn adjust_write(&mut self, data: &[u8], offset: u64) -> Option<Vec<u8>> {
        if offset != 0 || data.len() < HEADER_BYTES {
            return None;
        }
        self.is_page_cache_stale |= data[WAL_VERSION_OFFSET] == 2;
        (self.cookie_offset != 0).then(|| {
            let mut data = data.to_vec();
            add_to_schema_cookie(&mut data, self.cookie_offset.wrapping_neg());
            data
        })
    }
}
