//! A seeded simulation of a fleet under correlated faults.
//!
//! Controllers, servers and clients are the real ones, on a simulated network, clock, disk and
//! store. The default size is small. `docs/performance.md` shows how to run 200,000 databases.

mod congestion;
mod overload;
mod report;
mod scenarios;
mod simulation;
mod traffic;
