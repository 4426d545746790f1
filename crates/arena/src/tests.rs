use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    thread,
};

use super::*;

const MIB: u64 = 1 << 20;

/// Each entry is filled with the low byte of its key, which is also its tag.
#[derive(Default)]
struct TestCache(Mutex<BTreeMap<u64, ArenaBuffer>>);

impl ExtentEvictor for TestCache {
    fn evict_extent(&self, extent: CachedExtent) {
        self.0.lock().unwrap().remove(&extent.tag);
    }
}

impl TestCache {
    fn new(arena: &Arena) -> Arc<Self> {
        let cache = Arc::new(Self::default());
        arena.set_evictor(Arc::<Self>::downgrade(&cache));
        cache
    }

    fn insert_entry(&self, arena: &Arena, key: u64, length: usize) -> bool {
        let Some(mut buffer) = arena.allocate_cached(length, key) else { return false };
        buffer.fill(key as u8);
        self.0.lock().unwrap().insert(key, buffer);
        true
    }

    /// Returns the number of inserted entries.
    fn fill_arena(&self, arena: &Arena, first_key: u64, length: usize) -> usize {
        (first_key..).take_while(|&key| self.insert_entry(arena, key, length)).count()
    }

    fn evacuate_slabs(&self, arena: &Arena) {
        for evacuation in arena.plan_evacuations() {
            for extent in evacuation.iter_extents() {
                let entry = self.0.lock().unwrap().remove(&extent.tag);
                if let Some(buffer) = entry {
                    assert!(buffer.iter().all(|&byte| byte == extent.tag as u8));
                    self.insert_entry(arena, extent.tag, buffer.len());
                }
            }
        }
        arena.release_excess_slabs();
    }
}

#[test]
fn buffers_of_whole_blocks_are_aligned() {
    let arena = Arena::new(16 * MIB);
    for length in (0..=2 * MAX_EXTENT_BYTES).step_by(BUFFER_ALIGNMENT).skip(1) {
        for buffer in [(); 3].map(|()| arena.allocate_buffer(length)) {
            assert_eq!((buffer.len(), buffer.as_ptr().addr() % BUFFER_ALIGNMENT), (length, 0));
        }
    }
    assert_eq!(arena.get_buffer_bytes(), 0);
}

#[test]
fn an_unused_arena_occupies_no_slab() {
    let arena = Arena::new(64 << 30);
    assert_eq!(arena.get_resident_bytes(), 0);
    while arena.populate_huge_page(4 * MIB) {}
    assert_eq!(arena.get_resident_bytes(), 4 * MIB);
}

#[test]
fn scattered_free_extents_become_slabs_of_another_class() {
    let arena = Arena::new(8 * MIB);
    let cache = TestCache::new(&arena);
    assert_eq!(cache.fill_arena(&arena, 0, 4096), 2048);
    cache.0.lock().unwrap().retain(|key, _| key % 4 == 0);
    assert_eq!(cache.fill_arena(&arena, 10_000, 8192), 0);
    cache.evacuate_slabs(&arena);
    assert_eq!(cache.0.lock().unwrap().len(), 512);
    assert_eq!(cache.fill_arena(&arena, 10_000, 8192), 768);
}

#[test]
fn buffers_take_slabs_from_the_cache_before_they_exceed_the_limit() {
    let arena = Arena::new(8 * MIB);
    arena.set_limit_bytes(4 * MIB);
    let cache = TestCache::new(&arena);
    cache.fill_arena(&arena, 0, 8192);
    let mut buffers = Vec::from_iter((0..64).map(|_| arena.allocate_buffer(64 << 10)));
    assert_eq!((arena.get_resident_bytes(), cache.0.lock().unwrap().len()), (4 * MIB, 0));

    buffers.extend((0..100).map(|_| arena.allocate_buffer(64 << 10)));
    assert_eq!(arena.get_resident_bytes(), 8 * MIB);
    drop(buffers);
    arena.release_excess_slabs();
    assert_eq!(arena.get_resident_bytes(), 4 * MIB);
}

#[test]
fn a_lower_limit_counts_the_buffers_above_it() {
    let arena = Arena::new(8 * MIB);
    let cache = TestCache::new(&arena);
    arena.set_limit_bytes(7 * MIB);
    cache.fill_arena(&arena, 0, 8192);
    arena.set_limit_bytes(8 * MIB);
    let buffers = [(); 4].map(|()| arena.copy_to_buffer(&[7; MAX_EXTENT_BYTES]));
    arena.set_limit_bytes(3 * MIB);
    cache.evacuate_slabs(&arena);
    assert_eq!((arena.get_resident_bytes(), cache.0.lock().unwrap().len()), (3 * MIB, 256));
    assert!(buffers.iter().flatten().all(|&byte| byte == 7));
}

#[test]
fn slabs_that_readers_hold_above_the_limit_are_taken_from_the_cache() {
    let arena = Arena::new(8 * MIB);
    let cache = TestCache::new(&arena);
    cache.fill_arena(&arena, 0, 8192);
    let held_entries = [1023, 990, 950, 900].map(|key| cache.0.lock().unwrap().remove(&key));
    // The held extents lower the limit by one slab.
    for slab_bytes in [4 * MIB, 4 * MIB - SLAB_BYTES as u64] {
        arena.set_limit_bytes(4 * MIB);
        arena.evict_excess_slabs();
        assert_eq!(arena.get_resident_bytes(), slab_bytes + 4 * 8192);
    }
    let [entry, ..] = held_entries.each_ref().map(|entry| entry.as_ref().unwrap());
    assert!(entry.iter().all(|&byte| byte == 255));

    // Only the held extents have stayed resident, so the others are zeros again.
    arena.set_limit_bytes(8 * MIB);
    let neighbors = [(); 4 * 31].map(|()| arena.allocate_cached(8192, 0).unwrap());
    assert_eq!(arena.get_resident_bytes(), 4 * MIB + 3 * SLAB_BYTES as u64);
    assert!(neighbors.iter().all(|extent| extent.iter().all(|&byte| byte == 0)));
}

#[test]
fn one_held_extent_in_each_slab_above_the_limit_leaves_most_of_the_cache() {
    for is_evicted in [true, false] {
        let arena = Arena::new(8 * MIB);
        let cache = TestCache::new(&arena);
        cache.fill_arena(&arena, 0, 8192);
        let remove_entry = |key| cache.0.lock().unwrap().remove(&key).unwrap();
        let mut held_entries = Vec::from_iter((512..1024).step_by(32).map(remove_entry));
        let shrink_arena = || {
            for _ in 0..2 {
                arena.set_limit_bytes(4 * MIB);
                if is_evicted { arena.evict_excess_slabs() } else { cache.evacuate_slabs(&arena) }
            }
        };
        shrink_arena();
        let entry_count = cache.fill_arena(&arena, 1024, 8192) + cache.0.lock().unwrap().len();
        assert!(entry_count > 256, "the held extents have emptied the cache: {entry_count}");
        assert!(arena.get_resident_bytes() <= 4 * MIB);
        held_entries.clear();
        shrink_arena();
        cache.fill_arena(&arena, 2048, 8192);
        assert_eq!((arena.get_resident_bytes(), cache.0.lock().unwrap().len()), (4 * MIB, 512));
    }
}

#[test]
fn frozen_ranges_keep_their_extent() {
    let arena = Arena::new(MIB);
    let mut buffer = AppendBuffer::new(arena.allocate_buffer(8));
    buffer.get_spare_mut().fill(1);
    let first = buffer.split_frozen(3);
    buffer.get_spare_mut().fill(2);
    let second = buffer.split_frozen(5);
    drop(buffer);
    arena.allocate_buffer(8).fill(3);
    assert_eq!((&first[..], &second[..]), (&[1; 3][..], &[2; 5][..]));
    drop((first, second));
    assert_eq!(arena.get_buffer_bytes(), 0);
}

#[test]
fn concurrent_users_never_share_an_extent_or_leak_a_slab() {
    let arena = Arena::new(16 * MIB);
    let cache = TestCache::new(&arena);
    let run_operations = |mut random: u64| {
        let mut buffers: [Option<(ArenaBuffer, u8)>; 16] = Default::default();
        for _ in 0..20_000 {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let [.., operation, size, index, value] = random.to_le_bytes().map(usize::from);
            let length = [100, 3000, 8192, 70_000][size % 4];
            match operation {
                0 => arena.set_limit_bytes(value as u64 * MIB / 16),
                1 => cache.evacuate_slabs(&arena),
                2 => _ = arena.populate_huge_page(16 * MIB),
                3..100 => _ = cache.insert_entry(&arena, random >> 54, length),
                _ => {
                    let mut buffer = arena.allocate_buffer(length);
                    buffer.fill(value as u8);
                    if let Some((buffer, value)) =
                        buffers[index % 16].replace((buffer, value as u8))
                    {
                        assert!(buffer.iter().step_by(61).all(|&byte| byte == value));
                    }
                }
            }
        }
    };
    thread::scope(|scope| (0..4).for_each(|seed| _ = scope.spawn(move || run_operations(seed))));
    cache.0.lock().unwrap().clear();
    arena.set_limit_bytes(0);
    arena.release_excess_slabs();
    assert_eq!(arena.get_resident_bytes(), 0);
}

#[test]
fn the_tags_of_small_extents_occupy_memory_only_until_their_slab_has_another_class() {
    let arena = Arena::new(SLAB_BYTES as u64);
    let extents = Vec::from_iter((0..).map_while(|tag| arena.allocate_cached(64, tag)));
    assert_eq!((extents.len(), arena.get_tag_bytes()), (4096, 32 << 10));
    let tag = arena.0.get_tag(0, 4095);
    assert_eq!(tag.load(std::sync::atomic::Ordering::Relaxed), 4095);
    drop(extents);
    let _page = arena.allocate_cached(8192, 0).unwrap();
    assert_eq!((arena.get_tag_bytes(), tag.load(std::sync::atomic::Ordering::Relaxed)), (0, 0));
}
