//! Background work that reclaims storage. The store budget paces it, and only a compaction waits for any of it.

mod former_logs;
mod imports;
mod logs;
mod manifest_copies;
mod origins;
mod orphans;
mod purges;
mod retention;
mod shared_layers;

pub(crate) use self::{
    former_logs::FormerLogEraser,
    imports::ImportCleaner,
    logs::{LogCleaner, SECOND_TRIM_DELAY},
    origins::purge_finished_origins,
    orphans::OrphanScanner,
    purges::Purger,
    retention::RetentionScanner,
    shared_layers::SharedLayers,
};
