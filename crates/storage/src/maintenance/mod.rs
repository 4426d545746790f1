//! Background work on layer files: compaction, erasure, garbage collection and eviction.

pub(crate) mod compaction;
pub(crate) mod erasure;
pub(crate) mod rewrite;
pub(crate) mod scheduler;
pub(crate) mod upgrade;
