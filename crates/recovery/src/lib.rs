//! `pagestore cluster recover`: makes a stopped cluster with damaged metadata usable again, and
//! reports what may be lost. `docs/operations/recovery.md` describes it for operators.
//!
//! Invariants:
//! - Log entries alone never replace a readable manifest. They continue it without a gap, or are copied,
//!   cut and reported, even from an intact log.
//! - A manifest, layer, log or catalog object is copied before it is replaced or removed.
//! - A manifest is replaced only in the version that was checked, and only if no page server has
//!   started since the logs were sealed.
//! - Every step can be repeated, so an interrupted recovery is resumed by running it again. A finding
//!   is stored before its change, so that the run that finishes reports it.
//! - A dry run is the same code on a bucket handle that keeps its writes in memory. Only logs that
//!   are on log servers are really sealed, as the next start would do.

mod branch_index;
mod cluster;
mod database;
mod error;
mod flush_chain;
mod image_base;
mod layer_selection;
mod logs;
mod lost_counters;
mod markers;
mod report;
mod stored_findings;

pub use cluster::ClusterRecovery;
pub use error::RecoveryError;
pub use report::{Finding, Outcome};
