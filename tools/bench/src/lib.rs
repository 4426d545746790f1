//! `pagestore bench`: runs a workload file against a cluster and judges the result.
//!
//! The `runner` module has the phases of a run. It takes a `workload`, resolves it into a `plan`,
//! and acquires a `cluster`. The `generator` threads then send the streams while `actions`
//! performs the events and `monitor` samples the nodes. Afterwards `verification` compares sampled
//! pages with the reference replay, and `report` turns the `measurements` into a verdict.

mod actions;
mod arrivals;
mod client_command;
mod cluster;
mod commands;
mod context;
mod error;
mod generator;
mod host_noise;
mod measurements;
mod monitor;
mod options;
mod plan;
mod plot;
mod random;
mod records;
mod report;
mod resources;
mod roofline;
mod run_record;
mod runner;
mod sender_log;
mod shard;
mod verification;
mod workload;

pub use commands::run;
pub use error::BenchError;
pub use options::{BenchOptions, ExistingClusterOptions, LaunchOptions};
pub use report::Report;
pub use runner::run_workload;
pub use workload::{Workload, WorkloadError};
