//! Exhaustive checks of the protocol models.

mod check;
mod followers;
mod replication;
mod segment_copies;
mod volume_lease;
