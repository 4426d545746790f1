//! The layer files of one attachment: their handles, and how they are read and written.

mod buffer;
mod chunk_merger;
mod fetch;
mod layer;
mod local_file;
mod provider;
mod run_writer;
mod shared_window;
mod store;
mod sweep_schedule;

pub(crate) use chunk_merger::{ChunkMerger, PageChunk};
pub(crate) use layer::Layer;
pub(crate) use provider::{BlockProvider, CacheProvider, ScanProvider};
pub(crate) use run_writer::{OutputOptions, RunWriter, Uploader};
pub(crate) use store::{COMPACTION_TASK, FLUSH_TASK, LayerStore};

pub(crate) type FileMap = pagestore_layers::LayerMap<Layer>;
