//! The memory cache of blocks and pages, which all attachments share.

mod block_cache;
mod sampled_cache;

pub(crate) use block_cache::{BlockCache, get_block_key};
