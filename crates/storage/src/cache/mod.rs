//! The server-wide caches in front of object storage: blocks and whole files in memory, and the
//! local disk.

mod block_cache;
mod buffer_cache;
mod disk_cache;

pub(crate) use block_cache::{BlockCache, PageAdmission, get_block_key};
pub(crate) use buffer_cache::BufferCache;
pub(crate) use disk_cache::{DiskCache, SpareDirectory};
