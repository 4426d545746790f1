//! The changes of one request, which take effect together or not at all.

use std::{collections::BTreeMap, sync::Arc};

use nix::errno::Errno;
use pagestore_session::Page;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{
    format::{
        INSTANCE_PAGE, InodeNumber, InstanceRecord, LINEAGE_PAGE, LineageRecord, PAYLOAD_SIZE,
        SUPERBLOCK_PAGE, Superblock, compute_checksum, decode_value,
    },
    page_cache::{PageCache, ZERO_PAGE},
};

/// Why a transaction has ended without any effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Abort {
    /// The result of the request.
    Refused(Errno),
    Damaged(String),
    /// Repeat the request after fetching these pages.
    NeedsPages(Vec<u64>),
    /// Repeat the request after a commit has begun or ended.
    NeedsCommit,
    /// No extent is available. If `FileSystem::execute` returns this, repeat the request.
    NeedsExtent,
    /// A truncated file cannot grow yet. If `FileSystem::execute` returns this, repeat the request.
    NeedsTrim(InodeNumber),
}

impl From<Errno> for Abort {
    fn from(errno: Errno) -> Self {
        Self::Refused(errno)
    }
}

pub type Outcome<T> = Result<T, Abort>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PageKind {
    Data,
    /// The page ends with a checksum.
    Metadata,
}

pub struct Transaction<'a> {
    pub(super) cache: &'a mut PageCache,
    pub(super) superblock: Superblock,
    pub(super) max_extent_count: u32,
    pub time_ns: i64,
    /// The pages of newly allocated extents, which are zeros.
    pub(super) allocated_pages: Vec<u64>,
    /// The pages that the cache should evict soon.
    pub(super) released_pages: Vec<u64>,
    /// The inode to which the reply gives the kernel a reference.
    pub(super) referenced_inode: Option<InodeNumber>,
    pub(super) written_inode: Option<InodeNumber>,
    /// The file that has lost one of several links.
    pub(super) unlinked_inode: Option<InodeNumber>,
    /// The new content of deferred pages. `None` removes one.
    pub(super) deferred_changes: Vec<((InodeNumber, u64), Option<Page>)>,
    original_superblock: Superblock,
    changes: BTreeMap<u64, (Page, PageKind)>,
}

impl<'a> Transaction<'a> {
    /// Begins a transaction on a database without a superblock.
    pub(super) fn new(cache: &'a mut PageCache, max_extent_count: u32, time_ns: i64) -> Self {
        Self {
            cache,
            superblock: Superblock::default(),
            max_extent_count,
            time_ns,
            allocated_pages: Vec::new(),
            released_pages: Vec::new(),
            referenced_inode: None,
            written_inode: None,
            unlinked_inode: None,
            deferred_changes: Vec::new(),
            original_superblock: Superblock::default(),
            changes: BTreeMap::new(),
        }
    }

    pub(super) fn load_superblock(&mut self) -> Outcome<()> {
        self.superblock = self.read_value(SUPERBLOCK_PAGE, 0)?;
        self.original_superblock = self.superblock;
        Ok(())
    }

    pub fn get_family_id(&self) -> u32 {
        self.superblock.get_family_id()
    }

    pub fn read_instance_record(&mut self) -> Outcome<InstanceRecord> {
        // The page has no checksum until the first record.
        Ok(InstanceRecord::decode_page(self.read_page(INSTANCE_PAGE, PageKind::Data)?))
    }

    pub fn write_instance_record(&mut self, record: InstanceRecord) -> Outcome<()> {
        self.replace_page(INSTANCE_PAGE, ZERO_PAGE.clone(), PageKind::Data);
        self.write_value(INSTANCE_PAGE, 0, record.encode_fields())
    }

    /// Returns the new record.
    pub fn update_lineage_record(
        &mut self,
        update: impl FnOnce(&mut LineageRecord),
    ) -> Outcome<LineageRecord> {
        let old_record = LineageRecord::decode_page(self.read_page(LINEAGE_PAGE, PageKind::Data)?);
        let mut record = old_record;
        update(&mut record);
        if record != old_record {
            record.encode_into(self.modify_page(LINEAGE_PAGE, PageKind::Data)?);
        }
        Ok(record)
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.changes.is_empty() || self.superblock != self.original_superblock
    }

    pub(super) fn apply_changes(mut self) -> Outcome<()> {
        if self.superblock != self.original_superblock {
            self.write_value(SUPERBLOCK_PAGE, 0, self.superblock)?;
        }
        for page in self.allocated_pages {
            self.cache.insert_zero_page(page);
        }
        for (page, (mut content, kind)) in self.changes {
            if kind == PageKind::Metadata {
                let checksum = compute_checksum(page, &content);
                Arc::make_mut(&mut content)[PAYLOAD_SIZE..].copy_from_slice(&checksum);
            }
            self.cache.write_page(page, &content, kind == PageKind::Metadata);
        }
        for (key, content) in self.deferred_changes {
            match content {
                Some(content) => self.cache.deferred_pages.insert(key, content),
                None => self.cache.deferred_pages.remove(&key),
            };
        }
        self.cache.release_pages(self.released_pages);
        self.cache.end_transaction();
        Ok(())
    }

    pub(super) fn read_page(&mut self, page: u64, kind: PageKind) -> Outcome<&Page> {
        if let Some((content, _)) = self.changes.get(&page) {
            return Ok(content);
        }
        let page_count = self.cache.get_durable_page_count();
        if page >= page_count {
            let message = format!("page {page} is in use, but page_count is {page_count}");
            return Err(Abort::Damaged(message));
        }
        let entry = self.cache.get_page(page).ok_or_else(|| Abort::NeedsPages(vec![page]))?;
        if kind == PageKind::Metadata && !entry.has_valid_checksum {
            if entry.content[PAYLOAD_SIZE..] != compute_checksum(page, &entry.content) {
                return Err(Abort::Damaged(format!("metadata page {page} has a wrong checksum")));
            }
            entry.has_valid_checksum = true;
        }
        Ok(&entry.content)
    }

    /// Requests all missing `pages` at once, which saves a round trip for each.
    pub(super) fn require_pages(&mut self, pages: impl Iterator<Item = u64>) -> Outcome<()> {
        let is_missing =
            |page: &u64| !self.changes.contains_key(page) && self.cache.get_page(*page).is_none();
        let missing_pages: Vec<u64> = pages.filter(is_missing).collect();
        if missing_pages.is_empty() { Ok(()) } else { Err(Abort::NeedsPages(missing_pages)) }
    }

    pub(super) fn replace_page(&mut self, page: u64, content: Page, kind: PageKind) {
        self.changes.insert(page, (content, kind));
    }

    pub(super) fn modify_page(&mut self, page: u64, kind: PageKind) -> Outcome<&mut [u8]> {
        if !self.changes.contains_key(&page) {
            let content = match self.allocated_pages.contains(&page) {
                true => ZERO_PAGE.clone(),
                false => self.read_page(page, kind)?.clone(),
            };
            self.replace_page(page, content, kind);
        }
        let (content, _) = self.changes.get_mut(&page).expect("the page was inserted above");
        Ok(Arc::make_mut(content))
    }

    pub(super) fn read_value<T: FromBytes>(&mut self, page: u64, offset: usize) -> Outcome<T> {
        Ok(decode_value(&self.read_page(page, PageKind::Metadata)?[offset..]))
    }

    pub(super) fn write_value<T: IntoBytes + Immutable>(
        &mut self,
        page: u64,
        offset: usize,
        value: T,
    ) -> Outcome<()> {
        let range = offset..offset + size_of::<T>();
        if self.read_page(page, PageKind::Metadata)?[range.clone()] != *value.as_bytes() {
            self.modify_page(page, PageKind::Metadata)?[range].copy_from_slice(value.as_bytes());
        }
        Ok(())
    }
}
