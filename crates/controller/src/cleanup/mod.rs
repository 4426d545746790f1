//! Background work that reclaims storage. Nothing waits for it, and the store budget paces it.

mod imports;
mod logs;
mod manifest_copies;
mod origins;
mod orphans;
mod purges;
mod retention;
mod shared_layers;

pub(crate) use self::{
    imports::ImportCleaner, logs::LogCleaner, origins::purge_finished_origins,
    orphans::OrphanScanner, purges::Purger, retention::RetentionScanner,
};
