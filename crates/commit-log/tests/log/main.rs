//! Tests of the commit log over an in-memory store, with a paused clock.

mod altered_uploads;
mod checkpoints;
mod corruption;
mod durability;
mod erasure;
mod fixture;
mod large_commits;
mod lost_store;
mod randomized;
mod replicated;
mod salvage;
mod sealing;
mod segment_copies;
mod throttling;
