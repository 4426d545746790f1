//! The stored structures. `docs/internals/volumes.md` specifies them.
//!
//! Every later release must open this format, so a change needs a new [`FORMAT_VERSION`].

use nix::libc::{S_IFDIR, S_IFMT};
pub use pagestore_client::volume_instance::{
    INSTANCE_PAGE, InstanceRecord, LINEAGE_PAGE, LineageRecord, MAGIC, PAGE_SIZE, RewindState,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::VolumeError;

const _: () = assert!(cfg!(target_endian = "little"), "the structures are stored as in memory");
const _: () = assert!(size_of::<Inode>() == 128 && size_of::<Superblock>() == 128);

pub const FORMAT_VERSION: u32 = 1;

/// The bytes of a metadata page before its checksum.
pub const PAYLOAD_SIZE: usize = PAGE_SIZE - size_of::<u64>();
pub const PAGES_PER_EXTENT: u64 = 8;
pub const EXTENT_SIZE: u64 = PAGES_PER_EXTENT * PAGE_SIZE as u64;
pub const SLOTS_PER_PAGE: u64 = (PAYLOAD_SIZE / size_of::<ExtentNumber>()) as u64;
pub const SLOTS_PER_EXTENT: u64 = SLOTS_PER_PAGE * PAGES_PER_EXTENT;
pub const INODES_PER_PAGE: u32 = (PAYLOAD_SIZE / size_of::<Inode>()) as u32;
pub const ROOT_SLOT_COUNT: usize = 16;

pub const MAX_PAGE_COUNT: u64 = ExtentNumber::MAX as u64 * PAGES_PER_EXTENT;
pub const MAX_FILE_SIZE: u64 = 1 << 47;
pub const MAX_NAME_LENGTH: usize = 255;

pub const SUPERBLOCK_PAGE: u64 = 0;
pub const ROOT_INODE: InodeNumber = 1;

/// 0 means none, because extent 0 holds the superblock.
pub type ExtentNumber = u32;
/// 0 means none.
pub type InodeNumber = u32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Superblock {
    pub magic: [u8; 16],
    pub format_version: u32,
    /// Extents from this number on have never been allocated.
    pub extent_count: u32,
    pub name_hash_seed: u64,
    pub free_list_head: ExtentNumber,
    /// The number of free extents that `free_list_head` lists.
    pub free_list_head_length: u32,
    pub free_extent_count: u32,
    /// Inodes from this number on have never been allocated.
    pub inode_count: u32,
    pub first_free_inode: InodeNumber,
    pub first_reclaim_inode: InodeNumber,
    pub inode_table: ExtentMap,
}

impl Superblock {
    /// Returns a random number that a volume shares with its branches, versions and restored backups.
    pub fn get_family_id(&self) -> u32 {
        self.name_hash_seed as u32
    }
}

/// A radix tree from the extent indexes of a file to extent numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct ExtentMap {
    /// The number of levels of index extents.
    pub height: u32,
    /// It includes index extents.
    pub extent_count: u32,
    pub roots: [ExtentNumber; ROOT_SLOT_COUNT],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Inode {
    /// The type and the permissions as in Linux's `st_mode`, or 0 if the inode is free.
    pub mode: u16,
    pub flags: u16,
    pub link_count: u32,
    pub user_id: u32,
    pub group_id: u32,
    /// In bytes, or in entries for a directory.
    pub size: u64,
    pub access_time_ns: i64,
    pub modification_time_ns: i64,
    pub change_time_ns: i64,
    /// Only directories have one.
    pub parent: InodeNumber,
    /// The successor in the list of free inodes, or in the reclaim list.
    pub next: InodeNumber,
    pub extents: ExtentMap,
}

impl Inode {
    pub const IN_RECLAIM_LIST: u16 = 1;
    /// Extents beyond the size may still be mapped, with their former content.
    pub const NEEDS_TRIM: u16 = 2;

    pub fn has_flag(&self, flag: u16) -> bool {
        self.flags & flag != 0
    }

    pub fn get_file_type(&self) -> u32 {
        u32::from(self.mode) & S_IFMT
    }

    pub fn is_directory(&self) -> bool {
        self.get_file_type() == S_IFDIR
    }

    pub fn record_modification(&mut self, time_ns: i64) {
        (self.modification_time_ns, self.change_time_ns) = (time_ns, time_ns);
    }
}

pub fn get_first_page(extent: ExtentNumber) -> u64 {
    u64::from(extent) * PAGES_PER_EXTENT
}

/// The page number is the seed, so a page at a wrong position is invalid too.
pub fn compute_checksum(page: u64, content: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(&content[..PAYLOAD_SIZE], page).to_le_bytes()
}

pub fn decode_value<T: FromBytes>(bytes: &[u8]) -> T {
    T::read_from_prefix(bytes).expect("the caller's offset leaves room for the value").0
}

/// Checks the fields of page 0 that all format versions share.
pub fn check_format(first_page: &[u8]) -> Result<(), VolumeError> {
    match decode_value(first_page) {
        Superblock { magic: MAGIC, format_version: FORMAT_VERSION, .. } => Ok(()),
        Superblock { magic: MAGIC, format_version, .. } => {
            Err(VolumeError::UnsupportedVersion(format_version))
        }
        _ => Err(VolumeError::NotVolume("page 0 is not a superblock".to_owned())),
    }
}
