//! The layer files of one attachment: their handles, and how they are read and written.

mod block_file;
mod chunk_merger;
mod copy_usage;
mod disk_cache;
mod fetch;
mod large_commit;
mod layer;
mod load;
mod local_file;
mod manifest_copy;
mod provider;
mod remote_storage;
mod run_writer;
mod scan_window;
mod shared_window;
mod store;
mod sweep_schedule;
mod write_behind;

pub(crate) use chunk_merger::{ChunkMerger, PageChunk};
pub(crate) use disk_cache::DiskCache;
pub(crate) use large_commit::LargeCommit;
pub(crate) use layer::Layer;
pub(crate) use provider::{Attempt, BlockProvider, CacheProvider, ScanProvider};
pub(crate) use remote_storage::RemoteStorage;
pub(crate) use run_writer::{OutputOptions, RunWriter, Uploader};
pub(crate) use store::{COMPACTION_TASK, FLUSH_TASK, FileServices, LayerStore};

pub(crate) type FileMap = pagestore_layers::LayerMap<Layer>;
