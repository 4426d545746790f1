//! The fields of SQLite's database header that the VFS reads or adjusts.
//!
//! SQLite validates its page cache by the change counter, and its parsed schema by the schema
//! cookie. Neither is reliable here: other clients can commit without changing them, and after a
//! rewind or a restore of the cluster the same values can belong to other content.
//!
//! A file without a readable header, such as an encrypted one, is *opaque*. None of its bytes is decoded.

use std::{
    hash::{BuildHasher, RandomState},
    ops::Range,
};

use pagestore_client::PageSize;
use pagestore_session::{Page, Snapshot};
use pagestore_transfer::opaque_file::RESERVED_RANGE;
pub use pagestore_transfer::opaque_file::is_opaque;

use crate::schema_hash::SchemaHash;
pub use crate::{btree::HEADER_BYTES, schema_hash::get_page_size};

pub const MAGIC: &[u8] = b"SQLite format 3\0";
pub const DEFAULT_PAGE_SIZE: u64 = 4096;
/// The write version, which the read version follows: 1 for a rollback journal, 2 for WAL.
const WAL_VERSION_OFFSET: usize = 18;
const PAYLOAD_FRACTIONS: [u8; 3] = [64, 32, 32];
const CHANGE_COUNTER_OFFSET: usize = 24;
const PAGE_COUNT_OFFSET: usize = 28;
const FREE_PAGE_COUNT_OFFSET: usize = 36;
const SCHEMA_COOKIE_OFFSET: usize = 40;
/// The start of a leaf page of a table without rows: its type, first free block and cell count.
const EMPTY_LEAF_HEADER: &[u8] = b"\x0d\0\0\0\0";
/// The bytes that SQLite compares after a `SHARED` lock to validate its page cache.
const CACHE_VALIDATION_RANGE: Range<u64> = 24..40;
const MAX_SCHEMA_COOKIE_STEP: u64 = 1 << 24;

fn read_field(header: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| header[offset + index]))
}

fn add_to_schema_cookie(header: &mut [u8], difference: u32) {
    let cookie = read_field(header, SCHEMA_COOKIE_OFFSET).wrapping_add(difference);
    header[SCHEMA_COOKIE_OFFSET..][..4].copy_from_slice(&cookie.to_be_bytes());
}

/// It is random because SQLite may have parsed an earlier cookie, to which a fixed step could return.
fn generate_cookie_step() -> u32 {
    (1 + RandomState::new().hash_one(()) % MAX_SCHEMA_COOKIE_STEP) as u32
}

/// Returns the page size if it is readable, as SQLite3 Multiple Ciphers leaves it.
pub fn find_plaintext_page_size(header: &[u8]) -> Option<u64> {
    has_format_fields(header).then(|| get_page_size(header))
}

/// Returns whether bytes 16 to 23 are readable. A plaintext header can end after the magic string.
fn has_format_fields(header: &[u8]) -> bool {
    header[21..24] == PAYLOAD_FRACTIONS && PageSize::try_from(get_page_size(header)).is_ok()
}

/// Returns whether the database is in WAL mode, or `None` if that is encrypted.
pub fn read_wal_flag(header: &[u8]) -> Option<bool> {
    (header.starts_with(MAGIC) && has_format_fields(header))
        .then(|| header[WAL_VERSION_OFFSET] == 2)
}

/// Returns whether the database has only the page that SQLite writes whenever it locks an empty file.
pub fn is_blank(header: &[u8]) -> bool {
    !is_opaque(header)
        && read_field(header, PAGE_COUNT_OFFSET) == 1
        && header[PAGE_COUNT_OFFSET + 4..RESERVED_RANGE.start].iter().all(|&byte| byte == 0)
}

pub fn is_cache_validation(buffer: &[u8], offset: u64) -> bool {
    (offset..offset + buffer.len() as u64) == CACHE_VALIDATION_RANGE
}

pub fn get_change_counter(header: &[u8]) -> u32 {
    read_field(header, CHANGE_COUNTER_OFFSET)
}

pub fn get_database_size(header: &[u8]) -> u64 {
    u64::from(read_field(header, PAGE_COUNT_OFFSET)) * get_page_size(header)
}

/// Returns the size without the free pages.
pub fn get_content_size(header: &[u8]) -> u64 {
    let free_size = u64::from(read_field(header, FREE_PAGE_COUNT_OFFSET)) * get_page_size(header);
    get_database_size(header).saturating_sub(free_size)
}

/// Returns a database without tables: the header, and an empty leaf page for the schema table.
pub fn create_empty_file() -> Vec<u8> {
    let mut file = b"SQLite format 3\0\x10\0\x01\x01\0\x40\x20\x20\0\0\0\0\0\0\0\x01".to_vec();
    file.resize(HEADER_BYTES, 0);
    file.extend(EMPTY_LEAF_HEADER);
    file.extend((DEFAULT_PAGE_SIZE as u16).to_be_bytes());
    file.resize(DEFAULT_PAGE_SIZE as usize, 0);
    file
}

/// A schema hash, and the stored pages that it depends on.
pub struct HashedSchema {
    pub hash: SchemaHash,
    pub first_page: Page,
    pub other_page_numbers: Vec<u64>,
}

struct SchemaVersion {
    snapshot: Snapshot,
    cookie: u32,
    /// `None` if the schema table could not be read, or the database has been empty since.
    schema: Option<HashedSchema>,
}

/// Makes SQLite discard what it has cached of other versions.
#[derive(Default)]
pub struct HeaderAdapter {
    pub is_page_cache_stale: bool,
    has_been_read: bool,
    schema_version: Option<SchemaVersion>,
    /// Whether the last version had no page, for which SQLite assumes the schema cookie 0.
    was_empty: bool,
    /// Whether SQLite may have the schema of a version before an empty one. Its own commits since then
    /// have restarted the cookie without loading a schema.
    may_have_dropped_schema: bool,
    /// Whether the last version with pages was opaque.
    pub was_opaque: bool,
    /// Whether a version has had, or may have had, another schema than the one before. Its user resets it.
    pub has_new_schema: bool,
    /// SQLite sees the stored schema cookie plus this.
    cookie_offset: u32,
}

impl HeaderAdapter {
    pub fn get_seen_version(&self) -> Option<Snapshot> {
        self.schema_version.as_ref().map(|version| version.snapshot)
    }

    /// Is called with the first page of each version before SQLite sees it.
    pub fn record_version(&mut self, snapshot: Snapshot, schema: HashedSchema) {
        let (cookie, hash) = (read_field(&schema.first_page, SCHEMA_COOKIE_OFFSET), schema.hash);
        let repeats_empty_cookie = std::mem::take(&mut self.was_empty)
            && cookie.wrapping_add(self.cookie_offset) == 0
            && !schema.first_page[HEADER_BYTES..].starts_with(EMPTY_LEAF_HEADER);
        let version = SchemaVersion { snapshot, cookie, schema: Some(schema) };
        let previous = self.schema_version.replace(version);
        let previous_cookie = previous.as_ref().map_or(0, |previous| previous.cookie);
        let previous_schema = previous.as_ref().and_then(|previous| previous.schema.as_ref());
        self.has_new_schema |=
            previous_cookie != cookie || previous_schema.is_none_or(|it| it.hash != hash);
        // SQLite may not look at a lower cookie before it has risen again.
        let may_repeat_cookie = previous.is_some_and(|previous| {
            previous.snapshot.history != snapshot.history
                || previous.cookie > cookie
                || (previous.cookie == cookie && previous.schema.is_none_or(|it| it.hash != hash))
        });
        self.was_opaque = false;
        if std::mem::take(&mut self.may_have_dropped_schema)
            || repeats_empty_cookie
            || may_repeat_cookie
        {
            // Stored cookies are arbitrary, so the step applies to the visible cookie.
            let visible_cookie = previous_cookie.wrapping_add(self.cookie_offset);
            self.cookie_offset =
                visible_cookie.wrapping_add(generate_cookie_step()).wrapping_sub(cookie);
        }
    }

    /// Makes the transaction that is starting load the schema again. The header must not be opaque.
    pub fn invalidate_schema(&mut self) {
        self.cookie_offset = self.cookie_offset.wrapping_add(generate_cookie_step());
        self.is_page_cache_stale = true;
    }

    pub fn record_opaque_version(&mut self, snapshot: Snapshot) {
        (self.was_empty, self.was_opaque, self.has_new_schema) = (false, true, true);
        self.schema_version = Some(SchemaVersion { snapshot, cookie: 0, schema: None });
    }

    /// Is called for a version without pages, after which SQLite counts its cookie from zero.
    pub fn record_empty_version(&mut self) {
        (self.was_empty, self.has_new_schema) = (true, true);
        if let Some(version) = &mut self.schema_version {
            version.schema = None;
            self.may_have_dropped_schema = true;
        }
    }

    /// Returns the numbers of the pages after the first that the recorded schema hash depends on.
    pub fn list_schema_pages(&self) -> &[u64] {
        let schema = self.schema_version.as_ref().and_then(|version| version.schema.as_ref());
        schema.map_or(&[], |schema| &schema.other_page_numbers)
    }

    /// Is called with the first page of a version that SQLite has written itself.
    /// `has_written_schema_page` refers to the pages of [`Self::list_schema_pages`].
    pub fn record_own_version(
        &mut self,
        snapshot: Snapshot,
        first_page: &[u8],
        has_written_schema_page: bool,
        hash_schema: impl FnOnce() -> Option<HashedSchema>,
    ) {
        let cookie = read_field(first_page, SCHEMA_COOKIE_OFFSET);
        (self.was_empty, self.was_opaque) = (false, false);
        // `PRAGMA writable_schema` and FTS5 change hashed pages without changing the cookie.
        let schema = (self.schema_version.take())
            .filter(|previous| previous.cookie == cookie && !has_written_schema_page)
            .and_then(|previous| previous.schema)
            .filter(|schema| schema.first_page[HEADER_BYTES..] == first_page[HEADER_BYTES..])
            .or_else(hash_schema);
        self.schema_version = Some(SchemaVersion { snapshot, cookie, schema });
    }

    /// Adjusts the bytes that SQLite has read from `offset`.
    pub fn adjust_read(&mut self, buffer: &mut [u8], offset: u64) {
        if offset == 0 && buffer.len() >= HEADER_BYTES {
            // A file that was imported or restored from a WAL database opens without a WAL.
            if read_wal_flag(buffer).is_some() {
                for version in &mut buffer[WAL_VERSION_OFFSET..][..2] {
                    *version = if *version == 2 { 1 } else { *version };
                }
            }
            if !is_opaque(buffer) {
                add_to_schema_cookie(buffer, self.cookie_offset);
            }
            // The first transaction has no cache to validate.
            self.is_page_cache_stale &= std::mem::replace(&mut self.has_been_read, true);
        }
        // SQLite only compares this read.
        if is_cache_validation(buffer, offset) && std::mem::take(&mut self.is_page_cache_stale) {
            buffer.iter_mut().for_each(|byte| *byte = !*byte);
        }
    }

    /// Returns what to store for `data` at `offset`, if that differs.
    pub fn adjust_write(&mut self, data: &[u8], offset: u64) -> Option<Vec<u8>> {
        if offset != 0 || data.len() < HEADER_BYTES {
            return None;
        }
        self.is_page_cache_stale |= read_wal_flag(data) == Some(true);
        (self.cookie_offset != 0 && !is_opaque(data)).then(|| {
            let mut data = data.to_vec();
            add_to_schema_cookie(&mut data, self.cookie_offset.wrapping_neg());
            data
        })
    }
}
