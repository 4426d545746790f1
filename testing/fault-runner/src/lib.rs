//! Injects faults into a cluster of real processes under load, records what its clients send and
//! receive, and checks that history against the promises P1 to P4. See `docs/internals/testing.md`.
//!
//! The load and the checker share only the history, so the load also runs against a cluster that
//! is started and faulted by other means.

mod checker;
mod commits;
mod faults;
mod history;
mod leaks;
mod load;
pub mod observation;
mod run;
mod testbed;

pub use checker::{Promise, Report, Violation, check_history};
pub use commits::CommitSpecification;
pub use faults::{FaultKind, kill_simultaneously, start_nodes};
pub use history::{Recorder, read_history};
pub use load::{Load, LoadConfig};
pub use run::{RunConfig, run_with_faults};
