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

pub use chunk_merger::{ChunkMerger, PageChunk};
pub use disk_cache::DiskCache;
pub use large_commit::LargeCommit;
pub use layer::Layer;
pub use provider::{Attempt, BlockProvider, CacheProvider, ScanProvider};
pub use remote_storage::RemoteStorage;
pub use run_writer::{OutputOptions, RunWriter, Uploader};
pub use store::{COMPACTION_TASK, FLUSH_TASK, FileServices, LayerStore};
pub use sweep_schedule::SweepSchedule;

pub type FileMap = pagestore_layers::LayerMap<Layer>;
