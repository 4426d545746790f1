//! Background work on layer files: compaction, erasure, garbage collection and eviction.

mod compaction;
mod erasure;
mod garbage_collection;
mod rewrite;
pub(crate) mod scheduler;
mod upgrade;
