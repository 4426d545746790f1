//! Files and directories in the pages of one database, as a state machine without I/O.
//!
//! A request is a closure over a [`Transaction`]. If it lacks a page or space, it aborts without any
//! effect, and the caller repeats it. All metadata is read on demand, so opening takes constant time.
//!
//! Invariants:
//! - A commit consists of whole transactions in their order of execution. So every LSN holds the result
//!   of a prefix of the requests.
//! - No commit exceeds [`MIN_COMMIT_LIMIT`], so it fits every server to which the volume can move. Larger
//!   changes form a group of commits, which are in flight together.
//! - Extents are allocated only below the durable page count, which commits raise in advance. So no
//!   size limit can refuse the records of a request that has succeeded.

mod deferred_pages;
mod directories;
mod extents;
mod files;
pub mod format;
mod inodes;
mod names;
mod page_cache;
#[cfg(test)]
mod tests;
mod transaction;

use std::num::NonZeroUsize;

use nix::{errno::Errno, libc::S_IFDIR};
use pagestore_client::{Commit, Lsn};
use rustc_hash::FxHashMap;

pub use self::{
    directories::DirectoryEntry,
    files::FileContent,
    names::NewFile,
    page_cache::{Fetch, PageCache, ZERO_PAGE},
    transaction::{Abort, Outcome, Transaction},
};
use self::{
    format::{
        FORMAT_VERSION, Inode, InodeNumber, MAGIC, MAX_PAGE_COUNT, PAGE_SIZE, PAGES_PER_EXTENT,
        ROOT_INODE, SUPERBLOCK_PAGE, Superblock, get_first_page,
    },
    transaction::PageKind,
};

/// The most file content that one transaction may allocate.
pub const MAX_ALLOCATION_SIZE: u64 = 4 << 20;
/// The page count is one to two of these steps above the allocated extents.
const GROWTH_PAGE_COUNT: u64 = 2 * MAX_ALLOCATION_SIZE / PAGE_SIZE as u64;
/// Exceeds the records of any one transaction, of which the largest is a write of 256 KiB.
const MAX_TRANSACTION_SIZE: u64 = 512 << 10;
/// The lowest limit of a server on the size of a commit with which a volume works.
pub const MIN_COMMIT_LIMIT: u64 = 2 * MAX_TRANSACTION_SIZE;
/// Changes wait while the open group has this size, or while this many pages are dirty.
const MAX_COMMIT_SIZE: usize = 4 << 20;
const MAX_DIRTY_PAGE_COUNT: usize = 8192;
/// Writes to a file wait once it has this share of the open group. A bulk write therefore neither
/// blocks a write to the WAL, nor adds much to the group that its sync waits for.
const MAX_COMMIT_SIZE_PER_FILE: usize = 1 << 20;

pub struct FileSystem {
    pub cache: PageCache,
    /// The result of the last transaction.
    superblock: Superblock,
    max_page_count: u64,
    /// A page count that the server allows although it exceeds the size limit, or 0.
    allowed_page_count: u64,
    references: FxHashMap<InodeNumber, Reference>,
    last_generation: u32,
    open_commit_sizes: FxHashMap<InodeNumber, usize>,
}

struct Reference {
    count: u64,
    /// Distinguishes the file from earlier ones with its inode number.
    generation: u32,
    has_lost_link: bool,
}

/// The space of a volume, in extents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpaceUsage {
    pub used_extent_count: u64,
    pub free_extent_count: u64,
}

impl FileSystem {
    pub fn new(cache: PageCache) -> Self {
        Self {
            cache,
            superblock: Superblock::default(),
            max_page_count: MAX_PAGE_COUNT,
            allowed_page_count: 0,
            references: FxHashMap::default(),
            // A file handle can outlive the mount.
            last_generation: rand::random(),
            open_commit_sizes: FxHashMap::default(),
        }
    }

    /// Returns the first commit of a volume, which holds an empty root directory.
    pub fn create_first_commit(name_hash_seed: u64, time_ns: i64) -> Commit {
        let mut cache = PageCache::new(NonZeroUsize::MAX, Lsn::ZERO, 0);
        let mut transaction = Transaction::new(&mut cache, u32::MAX, time_ns);
        transaction.replace_page(SUPERBLOCK_PAGE, ZERO_PAGE.clone(), PageKind::Metadata);
        transaction.superblock = Superblock {
            magic: MAGIC,
            format_version: FORMAT_VERSION,
            extent_count: 1,
            name_hash_seed,
            inode_count: ROOT_INODE,
            ..Superblock::default()
        };
        let mode = S_IFDIR as u16 | 0o700;
        let root = Inode { mode, link_count: 2, parent: ROOT_INODE, ..Inode::default() };
        transaction.allocate_inode(root).expect("all pages are new");
        let page_count = get_first_page(transaction.superblock.extent_count);
        transaction.apply_changes().expect("all pages are new");
        Commit { page_count, ..cache.begin_commits(0).remove(0) }
    }

    /// Executes `request` atomically. After an [`Abort`], no change of it is visible.
    pub fn execute<T>(
        &mut self,
        time_ns: i64,
        request: impl FnOnce(&mut Transaction<'_>) -> Outcome<T>,
    ) -> Outcome<T> {
        let outcome = self.run_transaction(time_ns, request);
        match outcome {
            Err(Abort::NeedsTrim(number)) => self.run_transaction(0, |it| it.trim_file(number))?,
            Err(Abort::NeedsExtent) if !self.reclaim_space()? => {
                let can_grow = self.compute_page_count() > self.cache.get_durable_page_count();
                return Err(if can_grow { Abort::NeedsCommit } else { Errno::ENOSPC.into() });
            }
            _ => {}
        }
        outcome
    }

    /// Frees some space of deleted and truncated files. Returns `false` if nothing was left to do.
    pub fn reclaim_space(&mut self) -> Outcome<bool> {
        let references = std::mem::take(&mut self.references);
        let is_referenced = |number| references.contains_key(&number);
        let outcome = self.run_transaction(0, |it| it.reclaim_space(is_referenced));
        self.references = references;
        outcome
    }

    pub fn has_unreclaimed_files(&self) -> bool {
        self.superblock.first_reclaim_inode != 0
    }

    /// Drops `count` references of [`Transaction::reference_inode`].
    pub fn release_inode(&mut self, number: InodeNumber, count: u64) {
        match self.references.get_mut(&number) {
            Some(reference) if reference.count > count => reference.count -= count,
            _ => _ = self.references.remove(&number),
        }
    }

    /// The result is constant while the inode has a reference.
    pub fn get_generation(&self, number: InodeNumber) -> u32 {
        self.references.get(&number).map_or(0, |reference| reference.generation)
    }

    /// Returns whether the file has lost one of several links since it got its first reference.
    pub fn has_lost_link(&self, number: InodeNumber) -> bool {
        self.references.get(&number).is_some_and(|reference| reference.has_lost_link)
    }

    pub fn list_referenced_inodes(&self) -> Vec<InodeNumber> {
        self.references.keys().copied().collect()
    }

    pub fn has_deferred_pages(&self) -> bool {
        !self.cache.deferred_pages.is_empty()
    }

    pub fn set_size_limit(&mut self, max_size_bytes: Option<u64>) {
        let page_count = max_size_bytes.unwrap_or(u64::MAX) / PAGE_SIZE as u64;
        let page_count = page_count.max(self.allowed_page_count);
        self.max_page_count = MAX_PAGE_COUNT.min(page_count - page_count % PAGES_PER_EXTENT);
    }

    /// Returns the page count at which a full volume has one more extent.
    pub fn compute_next_page_count(&self) -> u64 {
        self.max_page_count.max(get_first_page(self.superblock.extent_count)) + PAGES_PER_EXTENT
    }

    pub fn set_allowed_page_count(&mut self, page_count: u64) {
        self.allowed_page_count = page_count;
        self.max_page_count = self.max_page_count.max(page_count);
    }

    pub fn get_space_usage(&self) -> SpaceUsage {
        let Superblock { extent_count, free_extent_count, .. } = self.superblock;
        let total_count = (self.max_page_count / PAGES_PER_EXTENT).max(extent_count.into());
        let used_extent_count = u64::from(extent_count - free_extent_count);
        SpaceUsage { used_extent_count, free_extent_count: total_count - used_extent_count }
    }

    /// Returns the next group of commits, which is empty if nothing has changed. The caller may lower the
    /// last page count to the durable one, and reports the result to [`PageCache::end_commits`].
    pub fn begin_commits(&mut self) -> Vec<Commit> {
        self.open_commit_sizes.clear();
        self.cache.begin_commits(self.compute_page_count())
    }

    fn compute_page_count(&self) -> u64 {
        (get_first_page(self.superblock.extent_count) + GROWTH_PAGE_COUNT)
            .next_multiple_of(GROWTH_PAGE_COUNT)
            .min(self.max_page_count)
            .max(self.cache.get_durable_page_count())
    }

    fn run_transaction<T>(
        &mut self,
        time_ns: i64,
        request: impl FnOnce(&mut Transaction<'_>) -> Outcome<T>,
    ) -> Outcome<T> {
        let page_count = self.cache.get_durable_page_count();
        let commit_size = self.cache.get_open_commit_size();
        let is_commit_full = commit_size >= MAX_COMMIT_SIZE
            || self.cache.get_dirty_page_count() >= MAX_DIRTY_PAGE_COUNT;
        let max_extent_count = (page_count.min(self.max_page_count) / PAGES_PER_EXTENT) as u32;
        let mut transaction = Transaction::new(&mut self.cache, max_extent_count, time_ns);
        transaction.load_superblock()?;
        let used_page_count = get_first_page(transaction.superblock.extent_count);
        if used_page_count > page_count {
            let message =
                format!("it uses {used_page_count} pages, but page_count is {page_count}");
            return Err(Abort::Damaged(message));
        }

        let result = request(&mut transaction)?;
        let Transaction { superblock, referenced_inode, written_inode, unlinked_inode, .. } =
            transaction;
        let file_share = written_inode.map(|it| self.open_commit_sizes.entry(it).or_default());
        if transaction.has_changes()
            && (is_commit_full || file_share.as_deref() >= Some(&MAX_COMMIT_SIZE_PER_FILE))
        {
            return Err(Abort::NeedsCommit);
        }
        transaction.apply_changes()?;
        self.superblock = superblock;
        if let Some(file_share) = file_share {
            *file_share += self.cache.get_open_commit_size() - commit_size;
        }
        if let Some(reference) = unlinked_inode.and_then(|it| self.references.get_mut(&it)) {
            reference.has_lost_link = true;
        }
        if let Some(number) = referenced_inode {
            let reference = self.references.entry(number).or_insert_with(|| {
                self.last_generation = self.last_generation.wrapping_add(1);
                Reference { count: 0, generation: self.last_generation, has_lost_link: false }
            });
            reference.count += 1;
        }
        Ok(result)
    }
}
