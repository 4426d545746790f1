//! The memory cache of blocks and pages, which all attachments share.

mod block_cache;
mod chunk_group;
mod sampled_cache;

pub(crate) use block_cache::{BlockCache, CachedLayer, get_block_key};
