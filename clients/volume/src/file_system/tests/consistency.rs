//! Checks the stored structures of a version: every extent and every inode has exactly one use.

use std::collections::{BTreeMap, BTreeSet};

use super::harness::{TestVolume, Version};
use crate::file_system::format::{
    EXTENT_SIZE, ExtentMap, ExtentNumber, INODES_PER_PAGE, Inode, PAGES_PER_EXTENT, PAYLOAD_SIZE,
    ROOT_INODE, SLOTS_PER_EXTENT, Superblock, compute_checksum, decode_value, get_first_page,
};

struct Checker<'a> {
    version: &'a Version,
    claimed_extents: BTreeSet<ExtentNumber>,
}

impl Checker<'_> {
    fn claim_extent(&mut self, extent: ExtentNumber) {
        assert!(self.claimed_extents.insert(extent), "extent {extent} has two uses");
    }

    fn read_payload(&self, page: u64) -> &[u8] {
        let content = &self.version.pages[&page];
        assert_eq!(content[PAYLOAD_SIZE..], compute_checksum(page, content));
        &content[..PAYLOAD_SIZE]
    }

    fn read_slots(&self, extent: ExtentNumber) -> Vec<ExtentNumber> {
        (get_first_page(extent)..get_first_page(extent + 1))
            .flat_map(|page| self.read_payload(page).chunks(4).map(decode_value::<ExtentNumber>))
            .collect()
    }

    /// Returns the extents of a file by their index.
    fn claim_map(&mut self, map: &ExtentMap) -> BTreeMap<u64, ExtentNumber> {
        let previous_count = self.claimed_extents.len();
        let mut level: BTreeMap<u64, _> = (0..).zip(map.roots).filter(|it| it.1 != 0).collect();
        for _ in 0..map.height {
            for (index, extent) in std::mem::take(&mut level) {
                self.claim_extent(extent);
                let children = (index * SLOTS_PER_EXTENT..).zip(self.read_slots(extent));
                level.extend(children.filter(|it| it.1 != 0));
            }
        }
        level.values().for_each(|&extent| self.claim_extent(extent));
        assert_eq!(self.claimed_extents.len() - previous_count, map.extent_count as usize);
        level
    }

    fn claim_free_list(&mut self, superblock: &Superblock) {
        let previous_count = self.claimed_extents.len();
        let mut head = superblock.free_list_head;
        let mut length = superblock.free_list_head_length as usize;
        while head != 0 {
            self.claim_extent(head);
            let slots = self.read_slots(head);
            for &extent in &slots[1..=length] {
                self.claim_extent(extent);
                let pages = get_first_page(extent)..get_first_page(extent + 1);
                assert_eq!(self.version.pages.range(pages).count(), 0, "extent {extent} is free");
            }
            (head, length) = (slots[0], slots.len() - 1);
        }
        let free_count = self.claimed_extents.len() - previous_count;
        assert_eq!(free_count, superblock.free_extent_count as usize);
    }
}

pub fn check_consistency(version: &Version) {
    let mut checker = Checker { version, claimed_extents: [0].into() };
    let superblock: Superblock = decode_value(checker.read_payload(0));
    checker.claim_free_list(&superblock);
    let table = checker.claim_map(&superblock.inode_table);
    let read_inode = |number: u32| -> Inode {
        let index = u64::from(number / INODES_PER_PAGE);
        let page = get_first_page(table[&(index / PAGES_PER_EXTENT)]) + index % PAGES_PER_EXTENT;
        let offset = (number % INODES_PER_PAGE) as usize * size_of::<Inode>();
        decode_value(&checker.read_payload(page)[offset..])
    };
    let inodes: Vec<Inode> = (0..superblock.inode_count).map(read_inode).collect();
    let collect_list = |first: u32| -> BTreeSet<u32> {
        let numbers = std::iter::successors(Some(first), |&it| Some(inodes[it as usize].next));
        numbers.take_while(|&number| number != 0).collect()
    };
    let free_inodes = collect_list(superblock.first_free_inode);
    let reclaim_inodes = collect_list(superblock.first_reclaim_inode);
    let link_counts = count_links(version, &inodes);

    for (number, inode) in (0..).zip(&inodes).skip(1) {
        assert_eq!(inode.link_count, link_counts[number as usize], "inode {number}");
        assert_eq!(inode.mode == 0, free_inodes.contains(&number));
        assert_eq!(inode.has_flag(Inode::IN_RECLAIM_LIST), reclaim_inodes.contains(&number));
        if inode.mode != 0 && inode.link_count == 0 || inode.has_flag(Inode::NEEDS_TRIM) {
            assert!(reclaim_inodes.contains(&number), "inode {number} is leaked");
        }
        let extents = checker.claim_map(&inode.extents);
        if !inode.is_directory() && !inode.has_flag(Inode::NEEDS_TRIM) {
            assert_eq!(extents.range(inode.size.div_ceil(EXTENT_SIZE)..).next(), None);
        }
    }
    assert!(checker.claimed_extents.into_iter().eq(0..superblock.extent_count), "leaked extents");
}

fn count_links(version: &Version, inodes: &[Inode]) -> Vec<u32> {
    let mut volume = TestVolume::open(version.clone(), 1024);
    let (mut link_counts, mut directories) =
        (vec![0; inodes.len()], vec![(ROOT_INODE, ROOT_INODE)]);
    while let Some((directory, parent)) = directories.pop() {
        let (entries, inode) = (volume.list_directory(directory), inodes[directory as usize]);
        assert_eq!((inode.parent, inode.size), (parent, entries.len() as u64));
        for &number in entries.values().chain([&directory, &parent]) {
            link_counts[number as usize] += 1;
        }
        let children = entries.into_values().filter(|&it| inodes[it as usize].is_directory());
        directories.extend(children.map(|child| (child, directory)));
    }
    link_counts
}
