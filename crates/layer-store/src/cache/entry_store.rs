//! The entries of the cache, whose content is in the arena.
//!
//! Invariant: each entry that holds an extent has the hash of its key as the tag of that extent, so
//! an evacuation finds it.

use std::{hash::BuildHasher, sync::Arc};

use pagestore_arena::{CachedExtent, ExtentEvictor, MAX_EXTENT_BYTES, SharedBuffer};
use pagestore_layers::{
    BaseKey, Block, Chunk, EntryArray, PageHashState, Summary, decompress_chunk,
};
use pagestore_platform::yield_after_time_slice;
use rustc_hash::FxBuildHasher;

use super::EntryStore;
use super::sampled_cache::{CacheKey, Estimate, SHARD_MASK};

/// The heap memory of an entry: its slot in a hash table that is two thirds full, and a reference count.
pub(super) const ENTRY_OVERHEAD_BYTES: u32 = 240;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ContentKind {
    Index,
    Commits,
    Chunk {
        image_length: u32,
    },
    /// A verified chunk that is one page, as it is stored.
    CompressedPage,
    Group,
}

#[derive(Clone)]
pub(super) enum Entry {
    Content(ContentKind, SharedBuffer),
    Summary(Arc<Summary>),
    /// Records that a whole file has been offered to the cache.
    FileMarker,
}

impl Entry {
    #[inline]
    pub fn into_block(self) -> Option<Block> {
        let (kind, content) = match self {
            Self::Content(kind, content) => (kind, content),
            Self::Summary(summary) => return Some(Block::Summary(summary)),
            Self::FileMarker => return None,
        };
        Some(match kind {
            ContentKind::Index => Block::Index(EntryArray::decode(content.into_bytes()).ok()?),
            ContentKind::Commits => Block::Commits(EntryArray::decode(content.into_bytes()).ok()?),
            ContentKind::Chunk { image_length } => {
                Block::Chunk(Chunk::from_parts(content.into_bytes(), image_length as usize))
            }
            ContentKind::CompressedPage => {
                let page = decompress_chunk(&content).expect("the chunk was verified");
                Block::Chunk(Chunk::from_image(page.into()))
            }
            ContentKind::Group => return None,
        })
    }

    fn holds_address(&self, address: usize) -> bool {
        matches!(self, Self::Content(_, content) if content.get_address() == address)
    }
}

impl CacheKey for BaseKey {
    fn get_group_hash(&self) -> u64 {
        FxBuildHasher.hash_one(self.layer_id)
    }

    /// Adjacent pages share a shard, so a flush or a scan finds its lock in the CPU cache.
    #[inline]
    fn compute_hash(&self, state: &PageHashState) -> u64 {
        let shard_hash = state.hash_one((self.get_group_hash(), self.position, self.page / 8));
        FxBuildHasher.hash_one((shard_hash, self.page % 8)) & !SHARD_MASK | shard_hash & SHARD_MASK
    }
}

impl EntryStore {
    #[inline]
    pub(super) fn get_entry(&self, key: &BaseKey, counts_as_read: bool) -> Option<Entry> {
        self.table.get(key, counts_as_read)
    }

    /// Does nothing if `key` is present, or there is no room.
    pub(super) fn insert_entry(&self, key: BaseKey, entry: Entry, estimate: Estimate) {
        if self.make_room(estimate.byte_count as usize) {
            self.table.insert(key, entry, estimate);
        }
    }

    pub(super) fn create_estimate(&self, byte_count: usize, reads_per_s: f32) -> Estimate {
        let byte_count = u32::try_from(self.arena.get_cached_size(byte_count)).unwrap_or(u32::MAX);
        let byte_count = byte_count.saturating_add(ENTRY_OVERHEAD_BYTES);
        Estimate { byte_count, reads_per_s, is_irreplaceable: false }
    }

    /// Concatenates `parts` in an extent for the entry `key`. If the arena has none, it evicts an entry
    /// instead, so that a later call succeeds.
    pub fn copy_content(&self, key: &BaseKey, parts: &[&[u8]]) -> Option<SharedBuffer> {
        let length = parts.iter().map(|part| part.len()).sum();
        let buffer = match length > MAX_EXTENT_BYTES {
            true => Some(self.arena.allocate_buffer(length)),
            false => self.arena.allocate_cached(length, self.table.compute_hash(key)),
        };
        let Some(mut buffer) = buffer else {
            self.evict_next();
            return None;
        };
        let mut offset = 0;
        for part in parts {
            buffer[offset..][..part.len()].copy_from_slice(part);
            offset += part.len();
        }
        Some(buffer.into())
    }

    /// Does nothing if `key` is present.
    pub(super) fn insert_content(
        &self,
        key: BaseKey,
        kind: ContentKind,
        parts: &[&[u8]],
        reads_per_s: f32,
    ) {
        let estimate = self.create_estimate(parts.iter().map(|it| it.len()).sum(), reads_per_s);
        if self.make_room(estimate.byte_count as usize)
            && let Some(content) = self.copy_content(&key, parts)
        {
            self.table.insert(key, Entry::Content(kind, content), estimate);
        }
    }

    /// Moves entries out of the slabs that are above the arena's limit or mostly empty.
    pub async fn evacuate_slabs(&self) {
        let relocate = |key: &BaseKey, entry: &mut Entry| {
            let Entry::Content(_, content) = entry else { return false };
            let buffer = self.arena.allocate_cached(content.len(), self.table.compute_hash(key));
            let Some(mut buffer) = buffer else { return false };
            buffer.copy_from_slice(content);
            *content = buffer.into();
            true
        };
        for evacuation in self.arena.plan_evacuations() {
            for CachedExtent { tag, address } in evacuation.iter_extents() {
                if !self.leaves.evacuate_extent(tag, address, true) {
                    self.table.relocate_entry(tag, |entry| entry.holds_address(address), relocate);
                }
            }
            drop(evacuation);
            yield_after_time_slice().await;
        }
    }
}

impl ExtentEvictor for EntryStore {
    fn evict_extent(&self, CachedExtent { tag, address }: CachedExtent) {
        if !self.leaves.evacuate_extent(tag, address, false) {
            self.table.relocate_entry(tag, |entry| entry.holds_address(address), |_, _| false);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use pagestore_manifest::LayerId;
    use pagestore_types::LogId;

    use super::*;

    #[test]
    fn pages_that_collide_with_one_seed_do_not_with_another() {
        const BUCKET_COUNT: u64 = 256;
        let find_bucket = |seed, page| {
            let key = BaseKey::for_file(LayerId { log_id: LogId(1), sequence: 1 }, page);
            key.compute_hash(&PageHashState::new([seed; 4])) % BUCKET_COUNT
        };
        let pages = (0..).filter(|&page| find_bucket(1, page) == 0).take(BUCKET_COUNT as usize);
        let buckets = BTreeSet::from_iter(pages.map(|page| find_bucket(2, page)));
        assert!(buckets.len() as u64 > BUCKET_COUNT / 2, "{} buckets", buckets.len());
    }
}
