//! The memory cache of blocks and pages, which all attachments share.

mod block_cache;
mod chunk_group;
mod entry_store;
mod page_versions;
mod read_history;
mod sampled_cache;

pub use block_cache::{BlockCache, CachedLayer, FetchedChunk};
pub use page_versions::VersionEntry;
