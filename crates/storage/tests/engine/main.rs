//! Tests of the storage engine through its public API, on simulated storage and a paused clock.

mod compaction;
mod random_histories;
mod support;
mod writers;
