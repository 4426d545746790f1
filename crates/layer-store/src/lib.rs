//! Moves layer files between object storage, the local disk and memory.

mod activity;
mod byte_budget;
mod cache;
mod config;
mod files;
mod memory_pool;
mod process;
mod statistics;

pub use activity::{Activity, CheckQueue};
pub use cache::{BlockCache, VersionEntry};
pub use config::{MAX_STREAM_BYTES, StorageConfig};
pub use files::{
    Attempt, BlockProvider, COMPACTION_TASK, CacheProvider, ChunkMerger, DiskCache, FLUSH_TASK,
    FileMap, FileServices, LargeCommit, Layer, LayerStore, OutputOptions, PageChunk, RemoteStorage,
    RunWriter, ScanProvider, SweepSchedule, Uploader,
};
pub use memory_pool::MemoryPool;
pub use process::{Priority, Process};
pub use statistics::{Counter, EngineStatistics};

type Result<T, E = pagestore_types::ApiError> = std::result::Result<T, E>;
