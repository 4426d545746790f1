//! The entries of a directory: a binary trie over the hashes of their names, with a page per node.
//!
//! The children of node `n` are `2n + 1` and `2n + 2`. A listing is in hash order, so its cursor stays
//! valid while entries are added and removed.

use std::{ops::Range, sync::Arc};

use nix::errno::Errno;
use pagestore_session::Page;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{
    format::{Inode, InodeNumber, MAX_NAME_LENGTH, PAYLOAD_SIZE, decode_value},
    page_cache::ZERO_PAGE,
    transaction::{Abort, Outcome, PageKind, Transaction},
};

/// Leaves room in a signed directory offset for `.` and `..`.
const HASH_BIT_COUNT: u32 = 62;
const MAX_DEPTH: u32 = 32;
/// A node starts with the length of its entries, or with this value if it has children.
const INTERIOR_NODE: u16 = u16::MAX;
const NODE_HEADER_SIZE: usize = size_of::<u16>();
const LEAF_CAPACITY: usize = PAYLOAD_SIZE - NODE_HEADER_SIZE;
/// The position of the file type in a mode.
const FILE_TYPE_SHIFT: u32 = 12;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct EntryHeader {
    hash: u64,
    inode: InodeNumber,
    file_type: u8,
    name_length: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    pub name: Vec<u8>,
    pub inode: InodeNumber,
    pub file_type: u32,
    /// Continues the listing after this entry.
    pub next_cursor: u64,
}

struct Leaf {
    node_index: u64,
    depth: u32,
    page: u64,
    content: Page,
}

impl Leaf {
    fn get_bytes(&self) -> &[u8] {
        &self.content[NODE_HEADER_SIZE..][..decode_value::<u16>(&self.content).into()]
    }

    /// Returns the header, the name and the byte range of each entry.
    fn list_entries(&self) -> impl Iterator<Item = (EntryHeader, &[u8], Range<usize>)> {
        let (bytes, mut end) = (self.get_bytes(), 0);
        std::iter::from_fn(move || {
            let start = end;
            let (header, remainder) = EntryHeader::read_from_prefix(&bytes[start..]).ok()?;
            let name = remainder.get(..header.name_length.into())?;
            end += size_of::<EntryHeader>() + name.len();
            Some((header, name, start..end))
        })
    }
}

/// Returns the child of the node at `depth` that covers `hash`.
fn select_child(node_index: u64, depth: u32, hash: u64) -> u64 {
    2 * node_index + 1 + (hash >> (HASH_BIT_COUNT - 1 - depth) & 1)
}

impl Transaction<'_> {
    /// Returns the next entries from `cursor` on, which starts at 0. None are left if it is empty.
    pub fn list_directory(
        &mut self,
        number: InodeNumber,
        mut cursor: u64,
    ) -> Outcome<Vec<DirectoryEntry>> {
        let directory = self.read_directory_inode(number)?;
        let mut entries = Vec::new();
        while directory.size > 0 && entries.is_empty() && cursor < 1 << HASH_BIT_COUNT {
            let leaf = self.find_leaf(&directory, cursor)?;
            let later_entries = leaf.list_entries().filter(|entry| entry.0.hash >= cursor);
            entries.extend(later_entries.map(|(header, name, _)| DirectoryEntry {
                name: name.to_vec(),
                inode: header.inode,
                file_type: u32::from(header.file_type) << FILE_TYPE_SHIFT,
                next_cursor: header.hash + 1,
            }));
            cursor = (cursor + 1).next_multiple_of(1 << (HASH_BIT_COUNT - leaf.depth));
        }
        entries.sort_unstable_by_key(|entry| entry.next_cursor);
        Ok(entries)
    }

    pub fn find_entry(&mut self, parent: InodeNumber, name: &[u8]) -> Outcome<Option<InodeNumber>> {
        let (directory, hash) = (self.read_directory_inode(parent)?, self.hash_name(name)?);
        if directory.size == 0 {
            return Ok(None);
        }
        let leaf = self.find_leaf(&directory, hash)?;
        let entry = leaf.list_entries().find(|entry| entry.0.hash == hash && entry.1 == name);
        Ok(entry.map(|entry| entry.0.inode))
    }

    /// Fails with `EEXIST` if the name, or another with the same hash, is in the directory.
    pub(super) fn insert_entry(
        &mut self,
        parent: InodeNumber,
        name: &[u8],
        number: InodeNumber,
        inode: &Inode,
    ) -> Outcome<()> {
        let (mut directory, hash) = (self.read_directory_inode(parent)?, self.hash_name(name)?);
        if directory.link_count == 0 {
            return Err(Errno::ENOENT.into());
        }
        let file_type = (inode.mode >> FILE_TYPE_SHIFT) as u8;
        let header = EntryHeader { hash, inode: number, file_type, name_length: name.len() as u8 };
        self.map_page(&mut directory.extents, 0, PageKind::Metadata)?;
        let mut leaf = self.find_leaf(&directory, hash)?;
        if leaf.list_entries().any(|entry| entry.0.hash == hash) {
            return Err(Errno::EEXIST.into());
        }
        while leaf.get_bytes().len() + size_of::<EntryHeader>() + name.len() > LEAF_CAPACITY {
            self.split_leaf(&mut directory, &leaf)?;
            leaf = self.find_leaf(&directory, hash)?;
        }
        self.write_leaf(leaf.page, &[leaf.get_bytes(), header.as_bytes(), name]);
        directory.size += 1;
        directory.link_count += u32::from(inode.is_directory());
        directory.record_modification(self.time_ns);
        self.write_inode(parent, directory)
    }

    /// Returns the inode of the removed entry, whose link count is unchanged.
    pub(super) fn remove_entry(
        &mut self,
        parent: InodeNumber,
        name: &[u8],
    ) -> Outcome<(InodeNumber, Inode)> {
        let (mut directory, hash) = (self.read_directory_inode(parent)?, self.hash_name(name)?);
        if directory.size == 0 {
            return Err(Errno::ENOENT.into());
        }
        let leaf = self.find_leaf(&directory, hash)?;
        let (header, _, range) =
            leaf.list_entries().find(|entry| entry.1 == name).ok_or(Errno::ENOENT)?;
        let (bytes, inode) = (leaf.get_bytes(), self.read_inode(header.inode)?);
        self.write_leaf(leaf.page, &[&bytes[..range.start], &bytes[range.end..]]);
        directory.size -= 1;
        directory.link_count -= u32::from(inode.is_directory());
        directory.record_modification(self.time_ns);
        self.write_inode(parent, directory).map(|()| (header.inode, inode))
    }

    fn read_directory_inode(&mut self, number: InodeNumber) -> Outcome<Inode> {
        let inode = self.read_inode(number)?;
        if inode.is_directory() { Ok(inode) } else { Err(Errno::ENOTDIR.into()) }
    }

    fn hash_name(&self, name: &[u8]) -> Outcome<u64> {
        if name.len() > MAX_NAME_LENGTH {
            return Err(Errno::ENAMETOOLONG.into());
        }
        Ok(xxh3_64_with_seed(name, self.superblock.name_hash_seed) >> (64 - HASH_BIT_COUNT))
    }

    fn find_leaf(&mut self, directory: &Inode, hash: u64) -> Outcome<Leaf> {
        let mut node_index = 0;
        for depth in 0..=MAX_DEPTH {
            let page = self.find_metadata_page(&directory.extents, node_index)?;
            let content = self.read_page(page, PageKind::Metadata)?;
            match decode_value(content) {
                INTERIOR_NODE => node_index = select_child(node_index, depth, hash),
                length if usize::from(length) > LEAF_CAPACITY => break,
                _ => return Ok(Leaf { node_index, depth, page, content: content.clone() }),
            }
        }
        Err(Abort::Damaged(format!("node {node_index} of a directory is invalid")))
    }

    fn split_leaf(&mut self, directory: &mut Inode, leaf: &Leaf) -> Outcome<()> {
        if leaf.depth == MAX_DEPTH {
            return Err(Errno::ENOSPC.into());
        }
        for child_index in [2 * leaf.node_index + 1, 2 * leaf.node_index + 2] {
            let entries: Vec<&[u8]> = (leaf.list_entries())
                .filter(|it| select_child(leaf.node_index, leaf.depth, it.0.hash) == child_index)
                .map(|(_, _, range)| &leaf.get_bytes()[range])
                .collect();
            let page = self.map_page(&mut directory.extents, child_index, PageKind::Metadata)?;
            self.write_leaf(page, &entries);
        }
        self.write_leaf(leaf.page, &[]);
        self.write_value(leaf.page, 0, INTERIOR_NODE)
    }

    fn write_leaf(&mut self, page: u64, parts: &[&[u8]]) {
        let (bytes, mut content) = (parts.concat(), ZERO_PAGE.clone());
        let (header, entries) = Arc::make_mut(&mut content).split_at_mut(NODE_HEADER_SIZE);
        header.copy_from_slice((bytes.len() as u16).as_bytes());
        entries[..bytes.len()].copy_from_slice(&bytes);
        self.replace_page(page, content, PageKind::Metadata);
    }
}
