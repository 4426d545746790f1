//! The newest known version of each page that is being read, in the shared cache.
//!
//! A version lets a read skip every layer below it, so most reads take one cache lookup and touch no
//! file. It takes the place of the cached image that it was made from, and it outlives the flushes,
//! merges and images of its database. Ingest never touches it: the page table tells a read whether the
//! layers have newer changes.
//!
//! Reads normally advance the versions. In a database that overwrites its pages more often than every
//! few seconds, a version would be obsolete by its next read. There the flushes *maintain* the versions,
//! so that neither a read of the latest pages nor an image needs the disk. See `journal/page-versions.md`.
//!
//! Invariant: a version describes only LSNs that are durable in the attachment that `cache_id` names.

use pagestore_arena::SharedBuffer;
use pagestore_layers::{
    BaseKey, BaseOrigin, MIN_WORK_FOR_BASE, PageImage, PageVersion, Reconstruction, compress_chunk,
};
use pagestore_manifest::LayerId;
use pagestore_types::Lsn;

use super::{
    BlockCache,
    block_cache::{CachedForm, FetchedChunk, MIN_FETCHED_READS_PER_S, convert_work_to_disk_reads},
    entry_store::{ContentKind, Entry},
    sampled_cache::Estimate,
};

/// A page that was overwritten between two reads will probably be overwritten before the next.
const OVERWRITTEN_RATE_FACTOR: f32 = 0.25;
/// What compression costs each read of a page, including its share of compressing each new version.
const COMPRESSION_WORK: usize = 10;

/// A cached version without its content.
#[derive(Clone, Copy)]
struct VersionState {
    start_lsn: Lsn,
    end_lsn: Lsn,
    is_compressed: bool,
    reads_per_s: f32,
}

/// The cache entry of one page, as one read found it.
pub struct VersionEntry<'a> {
    cache: &'a BlockCache,
    key: BaseKey,
    state: Option<VersionState>,
}

impl BlockCache {
    #[inline]
    pub fn prefetch_version(&self, cache_id: LayerId, page: u64) {
        self.entries.table.prefetch_shard(&BaseKey::for_file(cache_id, page));
    }

    #[inline]
    fn read_version<T>(
        &self,
        key: BaseKey,
        counts_as_read: bool,
        read: impl FnOnce(VersionState, &SharedBuffer) -> T,
    ) -> (VersionEntry<'_>, Option<T>) {
        let result = self.entries.table.read_entry(&key, counts_as_read, |entry, reads_per_s| {
            let &Entry::Content(kind, ref content) = entry else { return None };
            let ContentKind::Version { is_compressed, start_lsn, end_lsn } = kind else {
                return None;
            };
            let state = VersionState { start_lsn, end_lsn, is_compressed, reads_per_s };
            Some((state, read(state, content)))
        });
        let (state, value) = result.flatten().unzip();
        (VersionEntry { cache: self, key, state }, value)
    }

    /// Unlike [`Self::find_version`], this does not touch the memory of the content.
    pub fn find_version_entry(&self, cache_id: LayerId, page: u64) -> VersionEntry<'_> {
        self.read_version(BaseKey::for_file(cache_id, page), false, |_, _| ()).0
    }

    #[inline]
    pub fn find_version(
        &self,
        cache_id: LayerId,
        page: u64,
        counts_as_read: bool,
    ) -> (VersionEntry<'_>, Option<PageVersion>) {
        self.read_version(BaseKey::for_file(cache_id, page), counts_as_read, |state, content| {
            content.prefetch_content();
            let image = match state.is_compressed {
                true => PageImage::Compressed(content.clone()),
                false => PageImage::Cached(content.clone()),
            };
            PageVersion { image, start_lsn: state.start_lsn, end_lsn: state.end_lsn }
        })
    }
}

impl VersionEntry<'_> {
    /// Removes a cached version that ends below `lsn`. The caller normally gets the only reference to
    /// the content, so that a replay need not copy it.
    pub fn take_older_version(&self, lsn: Lsn) -> Option<PageVersion> {
        self.state.filter(|state| state.end_lsn < lsn)?;
        match self.cache.entries.table.remove_entry(&self.key)? {
            Entry::Content(ContentKind::Version { is_compressed, start_lsn, end_lsn }, content) => {
                let create_image =
                    if is_compressed { PageImage::Compressed } else { PageImage::Cached };
                Some(PageVersion { image: create_image(content), start_lsn, end_lsn })
            }
            _ => None,
        }
    }

    /// Caches a version that flushes will maintain, unless the page has one, or it would displace
    /// more useful entries. One that was replayed in place displaces nothing. Returns whether it was offered
    /// to the cache.
    pub fn insert_maintained_version(
        &self,
        page: &Reconstruction,
        lsn: Lsn,
        reads_per_s: f32,
    ) -> bool {
        let entries = &self.cache.entries;
        let estimate = entries.create_estimate(page.content.len(), reads_per_s);
        // Otherwise the page may be above the page count.
        let is_written = page.base != BaseOrigin::Zeros || page.is_replayed;
        let copy_page = || entries.copy_content(&self.key, &[&page.content]);
        if is_written
            && (page.reused_buffer.is_some() || entries.table.is_worth_inserting(estimate))
            && let Some(content) = page.reused_buffer.clone().or_else(copy_page)
        {
            let entry = create_entry((content, false), page.start_lsn, lsn);
            entries.table.insert(self.key, entry, Estimate { is_irreplaceable: true, ..estimate });
            return true;
        }
        false
    }

    pub fn reaches_lsn(&self, lsn: Lsn) -> bool {
        self.state.is_some_and(|state| state.end_lsn >= lsn)
    }

    pub fn is_vacant(&self) -> bool {
        self.state.is_none()
    }

    /// Returns whether a read at `lsn` needs an older version than the cached one.
    #[inline]
    pub fn is_newer_than(&self, lsn: Lsn) -> bool {
        self.state.is_some_and(|state| state.start_lsn > lsn)
    }

    /// Returns whether the page is read so often that compression costs more than its memory is worth.
    /// Compression is assumed to save half of it.
    #[inline]
    fn is_hot(&self, page: &[u8]) -> bool {
        let reads_per_s = self.state.map_or(0.0, |state| state.reads_per_s);
        reads_per_s > 0.0
            && self.cache.entries.table.is_worth_inserting(Estimate {
                byte_count: page.len() as u32 / 2,
                reads_per_s: reads_per_s * convert_work_to_disk_reads(COMPRESSION_WORK),
                is_irreplaceable: false,
            })
    }

    /// Records that a client has read the cached version, whose content is `page`.
    #[inline]
    pub fn record_hit(&self, page: &[u8]) {
        if let Some(VersionState { is_compressed: true, start_lsn, end_lsn, .. }) = self.state
            && self.is_hot(page)
        {
            self.replace_version(page, false, start_lsn, end_lsn);
        }
    }

    /// Records the result of a client's search at `lsn`, for which the page table had `write_lsn`. A new
    /// version takes the `fetched` chunk if it replaces that.
    #[inline]
    pub fn record_read(
        &self,
        page: &Reconstruction,
        (write_lsn, lsn): (Lsn, Lsn),
        page_reads_per_s: f32,
        fetched: &mut Option<FetchedChunk>,
    ) {
        let reads_per_s = page_reads_per_s.max(MIN_FETCHED_READS_PER_S);
        if self.is_vacant() {
            self.insert_version(page, lsn, reads_per_s, fetched);
        } else if !(page.base == BaseOrigin::Version && self.reaches_lsn(write_lsn))
            && self.advance_version(page, lsn)
        {
            self.insert_version(page, lsn, reads_per_s * OVERWRITTEN_RATE_FACTOR, fetched);
        }
    }

    /// Brings a cached version up to `lsn`, so that it stays usable above an image at that LSN.
    /// Returns whether it was removed instead, because `page` did not need it.
    pub fn advance_version(&self, page: &Reconstruction, lsn: Lsn) -> bool {
        let Some(state) = self.state.filter(|state| state.end_lsn < lsn) else { return false };
        if page.base != BaseOrigin::Version && state.reads_per_s == 0.0 {
            return self.cache.entries.table.remove_entry(&self.key).is_some();
        }
        if page.base == BaseOrigin::Version && !page.is_replayed {
            self.extend_version(page, lsn);
        } else {
            let compresses = self.cache.keeps_pages_compressed && !self.is_hot(&page.content);
            self.replace_version(&page.content, compresses, page.start_lsn, lsn);
        }
        false
    }

    /// Replaces the cached version unless it ends above `lsn`. The entry keeps its read rate.
    fn replace_version(&self, page: &[u8], compresses: bool, start_lsn: Lsn, lsn: Lsn) {
        let Some(image) = self.store_page(page, compresses) else { return };
        let byte_count = self.cache.entries.create_estimate(image.0.len(), 0.0).byte_count;
        // The swap leaves the former version to be freed outside the lock.
        let mut version = create_entry(image, start_lsn, lsn);
        self.cache.entries.table.update_entry(&self.key, |entry| match entry {
            Entry::Content(ContentKind::Version { end_lsn, .. }, _) if *end_lsn <= lsn => {
                std::mem::swap(entry, &mut version);
                Some(byte_count)
            }
            _ => None,
        });
    }

    /// `page` must be the result of a read at `lsn`.
    fn extend_version(&self, page: &Reconstruction, lsn: Lsn) {
        self.cache.entries.table.update_entry(&self.key, |entry| {
            // Another read may have replaced the version. It has the same content if the LSNs overlap.
            if let Entry::Content(ContentKind::Version { end_lsn, .. }, _) = entry
                && page.start_lsn <= *end_lsn
            {
                *end_lsn = lsn.max(*end_lsn);
            }
            None
        });
    }

    fn insert_version(
        &self,
        page: &Reconstruction,
        lsn: Lsn,
        mut reads_per_s: f32,
        fetched: &mut Option<FetchedChunk>,
    ) {
        let entries = &self.cache.entries;
        let mut compresses = page.is_replayed;
        let unchanged_image = match page.base {
            _ if !self.cache.is_page_cache_enabled => return,
            // Branches share the entries of an inherited file.
            BaseOrigin::File { key, is_inherited: false } => {
                let chunk = fetched.take_if(|chunk| chunk.key == key);
                // A version that replaces a cached block needs no further memory.
                let is_cached =
                    chunk.is_none() && entries.table.read_entry(&key, false, |_, _| ()).is_some();
                let byte_count =
                    chunk.as_ref().map_or(page.content.len(), |it| it.form.get_byte_count());
                let estimate = entries.create_estimate(byte_count, reads_per_s);
                if !is_cached && !entries.table.record_miss(&self.key, estimate) {
                    return;
                }
                compresses |= !is_cached && chunk.is_none();
                self.supersede_base(key, page, chunk)
            }
            _ => {
                reads_per_s *= convert_work_to_disk_reads(page.work);
                let estimate = entries.create_estimate(page.content.len(), reads_per_s);
                let is_worthwhile = page.is_replayed
                    && page.work >= MIN_WORK_FOR_BASE
                    && entries.table.is_worth_inserting(estimate);
                if !is_worthwhile {
                    return;
                }
                None
            }
        };
        compresses &= self.cache.keeps_pages_compressed;
        if let Some(image) = unchanged_image.or_else(|| self.store_page(&page.content, compresses))
        {
            let estimate = entries.create_estimate(image.0.len(), reads_per_s);
            entries.table.insert(self.key, create_entry(image, page.start_lsn, lsn), estimate);
        }
    }

    /// Takes over the reads of the block `key` that `page` is based on, which stays cached only while there
    /// is room. Returns its content and whether that is compressed, if it equals `page`.
    fn supersede_base(
        &self,
        key: BaseKey,
        page: &Reconstruction,
        fetched: Option<FetchedChunk>,
    ) -> Option<(SharedBuffer, bool)> {
        let entries = &self.cache.entries;
        match fetched {
            Some(chunk) if entries.table.has_room_for(0) => {
                self.cache.insert_block(key, &chunk.form, MIN_FETCHED_READS_PER_S)
            }
            Some(FetchedChunk { form: CachedForm::CompressedPage(stored), .. })
                if !page.is_replayed =>
            {
                return Some((entries.copy_content(&self.key, &[stored])?, true));
            }
            Some(_) => return None,
            None => {}
        }
        let base = entries.table.supersede_entry(&key).filter(|_| !page.is_replayed)?;
        let Entry::Content(kind, content) = base else { return None };
        let is_compressed = kind == ContentKind::CompressedPage;
        (is_compressed || content.len() == page.content.len()).then(|| {
            entries.share_content(&self.key, &content);
            (content, is_compressed)
        })
    }

    /// Returns a copy of `page`, and whether it is compressed. It is only if that saves enough.
    fn store_page(&self, page: &[u8], compresses: bool) -> Option<(SharedBuffer, bool)> {
        let mut buffer = Vec::new();
        let stored = if compresses { compress_chunk(page, &mut buffer) } else { None };
        let content = self.cache.entries.copy_content(&self.key, &[stored.unwrap_or(page)])?;
        Some((content, stored.is_some()))
    }
}

fn create_entry(
    (content, is_compressed): (SharedBuffer, bool),
    start_lsn: Lsn,
    end_lsn: Lsn,
) -> Entry {
    Entry::Content(ContentKind::Version { is_compressed, start_lsn, end_lsn }, content)
}
