//! Deterministic simulation: the real servers, controllers and clients in one thread, on a paused
//! clock, with an in-memory network, disks and object store.
//!
//! A seed determines the `scenario`, every request of the `workload`, the `faults` injected into
//! the `cluster`, and the order in which tasks run. The `model` checks each reply against the
//! reference replay, and the `monitor` checks shutdowns. `docs/internals/testing.md` lists the checks.

mod clock_offsets;
mod cluster;
mod commits;
mod context;
mod damage;
mod erasure;
mod faults;
mod leaks;
mod model;
mod monitor;
mod phases;
mod random;
mod recovery;
mod report;
mod runner;
mod scenario;
mod upgrade;
mod workload;

pub use report::Report;
pub use runner::run_seed;
pub use scenario::Profile;
