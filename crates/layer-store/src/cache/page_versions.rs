//! The newest known version of each page that is being read, in the shared cache.
//!
//! A version lets a read skip every layer below it, so most reads take one cache lookup and touch no
//! file. It takes the place of the cached image that it was made from, and it outlives the flushes,
//! merges and images of its database. Ingest never touches it: a read finds the newer changes in the
//! layers.
//!
//! Reads normally advance the versions. In a database that overwrites its pages more often than every
//! few seconds, a version would be obsolete by its next read. There the flushes *maintain* the versions,
//! so that neither a read of the latest pages nor an image needs the disk. See `journal/page-versions.md`.
//!
//! Invariant: a version describes only LSNs that are durable in the attachment that `cache_id` names.

use bytes::Bytes;
use pagestore_layers::{
    BaseKey, BaseOrigin, MIN_WORK_FOR_BASE, PageImage, PageVersion, Reconstruction,
};
use pagestore_manifest::LayerId;
use pagestore_types::Lsn;

use super::{
    BlockCache,
    block_cache::{
        Entry, FetchedChunk, MIN_FETCHED_READS_PER_S, convert_work_to_disk_reads, create_estimate,
    },
    sampled_cache::Estimate,
};

/// A page that was overwritten between two reads will probably be overwritten before the next.
const OVERWRITTEN_RATE_FACTOR: f32 = 0.25;

/// The cache entry of one page, as one read found it.
pub struct VersionEntry<'a> {
    cache: &'a BlockCache,
    key: BaseKey,
    /// The start and end of the cached version.
    lsns: Option<(Lsn, Lsn)>,
}

impl BlockCache {
    /// Unlike [`Self::find_version`], this does not touch the memory of the content.
    pub fn find_version_entry(&self, cache_id: LayerId, page: u64) -> VersionEntry<'_> {
        let key = BaseKey::for_file(cache_id, page);
        let lsns = self.entries.read_entry(&key, false, |entry| match entry {
            Entry::Version(version) => Some((version.start_lsn, version.end_lsn)),
            _ => None,
        });
        VersionEntry { cache: self, key, lsns: lsns.flatten() }
    }

    #[inline]
    pub fn find_version(
        &self,
        cache_id: LayerId,
        page: u64,
        counts_as_read: bool,
    ) -> (VersionEntry<'_>, Option<PageVersion>) {
        let key = BaseKey::for_file(cache_id, page);
        let version = match self.entries.get(&key, counts_as_read) {
            Some(Entry::Version(version)) => Some(version),
            _ => None,
        };
        let lsns = version.as_ref().map(|version| (version.start_lsn, version.end_lsn));
        (VersionEntry { cache: self, key, lsns }, version)
    }
}

impl VersionEntry<'_> {
    /// Removes a cached version that ends below `lsn`. The caller normally gets the only reference to
    /// the content, so that a replay need not copy it.
    pub fn take_older_version(&self, lsn: Lsn) -> Option<PageVersion> {
        self.lsns.filter(|&(_, end_lsn)| end_lsn < lsn)?;
        match self.cache.entries.remove_entry(&self.key)? {
            Entry::Version(version) => Some(version),
            _ => None,
        }
    }

    /// Caches a version that flushes will maintain, unless the page has one, or it would displace
    /// more useful entries.
    pub fn insert_maintained_version(&self, page: &Reconstruction, lsn: Lsn, reads_per_s: f32) {
        let estimate = create_estimate(page.content.len(), reads_per_s);
        if !self.cache.entries.is_worth_inserting(estimate) {
            return;
        }
        let content = match page.base {
            // The page may be above the page count.
            BaseOrigin::Zeros if !page.is_replayed => return,
            // The image is a slice of its commit.
            BaseOrigin::MemoryLayer if !page.is_replayed => Bytes::copy_from_slice(&page.content),
            _ => page.content.clone(),
        };
        let version = PageVersion {
            image: PageImage::Plain(content),
            start_lsn: page.start_lsn,
            end_lsn: lsn,
        };
        let estimate = Estimate { is_irreplaceable: true, ..estimate };
        self.cache.entries.insert(self.key, Entry::Version(version), estimate);
    }

    pub fn reaches_lsn(&self, lsn: Lsn) -> bool {
        self.lsns.is_some_and(|(_, end_lsn)| end_lsn >= lsn)
    }

    pub fn is_vacant(&self) -> bool {
        self.lsns.is_none()
    }

    /// Returns whether a read at `lsn` needs an older version than the cached one.
    #[inline]
    pub fn is_newer_than(&self, lsn: Lsn) -> bool {
        self.lsns.is_some_and(|(start_lsn, _)| start_lsn > lsn)
    }

    /// Records the result of a client's read at `lsn`, for which the page table had `write_lsn`.
    #[inline]
    pub fn record_read(
        &self,
        page: &Reconstruction,
        (write_lsn, lsn): (Lsn, Lsn),
        page_reads_per_s: f32,
        fetched: &mut Option<FetchedChunk>,
    ) {
        let reads_per_s = page_reads_per_s.max(MIN_FETCHED_READS_PER_S);
        let Some((_, end_lsn)) = self.lsns else {
            return self.insert_version(page, lsn, reads_per_s, fetched);
        };
        if page.base == BaseOrigin::Version && !page.is_replayed {
            if end_lsn < write_lsn {
                self.extend_version(page, lsn);
            }
        } else if self.advance_version(page, lsn) {
            self.insert_version(page, lsn, reads_per_s * OVERWRITTEN_RATE_FACTOR, fetched);
        }
    }

    /// Brings a cached version up to `lsn`, so that it stays usable above an image at that LSN.
    /// Returns whether it was removed instead, because `page` did not need it.
    pub fn advance_version(&self, page: &Reconstruction, lsn: Lsn) -> bool {
        if self.lsns.is_none_or(|(_, end_lsn)| end_lsn >= lsn) {
            return false;
        }
        if page.base != BaseOrigin::Version {
            return self.cache.entries.remove_entry(&self.key).is_some();
        }
        if !page.is_replayed {
            self.extend_version(page, lsn);
            return false;
        }
        let image = self.create_image(page);
        let byte_count = create_estimate(image.get_stored_bytes().len(), 0.0).byte_count;
        // The swap leaves the former version to be freed outside the lock.
        let mut version = PageVersion { image, start_lsn: page.start_lsn, end_lsn: lsn };
        self.cache.entries.update_entry(&self.key, |entry| match entry {
            Entry::Version(cached) if cached.end_lsn < lsn => {
                std::mem::swap(cached, &mut version);
                Some(byte_count)
            }
            _ => None,
        });
        false
    }

    /// `page` must be the result of a read at `end_lsn`.
    fn extend_version(&self, page: &Reconstruction, end_lsn: Lsn) {
        self.cache.entries.update_entry(&self.key, |entry| {
            // Another read may have replaced the version. It has the same content if the LSNs overlap.
            if let Entry::Version(cached) = entry
                && page.start_lsn <= cached.end_lsn
            {
                cached.end_lsn = cached.end_lsn.max(end_lsn);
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
        let base = match page.base {
            _ if !self.cache.is_page_cache_enabled => return,
            // Branches share the entries of an inherited file.
            BaseOrigin::File { key, is_inherited: false } => {
                match fetched.take_if(|it| it.key == key && !entries.has_room_for(0)) {
                    Some(chunk) => Some(chunk.entry),
                    None => {
                        fetched
                            .take()
                            .into_iter()
                            .for_each(|it| self.cache.insert_chunk(it, reads_per_s));
                        entries.supersede_entry(&key)
                    }
                }
            }
            _ => {
                reads_per_s *= convert_work_to_disk_reads(page.work);
                let is_worthwhile = page.is_replayed
                    && page.work >= MIN_WORK_FOR_BASE
                    && entries.is_worth_inserting(create_estimate(page.content.len(), reads_per_s));
                if !is_worthwhile {
                    return;
                }
                None
            }
        };
        let image = match base {
            Some(Entry::CompressedPage(stored)) if !page.is_replayed => {
                PageImage::Compressed(stored)
            }
            _ => self.create_image(page),
        };
        let estimate = create_estimate(image.get_stored_bytes().len(), reads_per_s);
        let version = PageVersion { image, start_lsn: page.start_lsn, end_lsn: lsn };
        entries.insert(self.key, Entry::Version(version), estimate);
    }

    /// `page` must be replayed or come from a file, so that it retains no larger buffer.
    fn create_image(&self, page: &Reconstruction) -> PageImage {
        match self.cache.keeps_pages_compressed && page.is_replayed {
            true => PageImage::compress_page(&page.content),
            false => PageImage::Plain(Bytes::clone(&page.content)),
        }
    }
}
