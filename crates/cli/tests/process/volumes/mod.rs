//! `pagestore volume`. Tests that mount are ignored by default, and `scripts/test` runs them where it can.

mod commands;
mod confinement;
mod copies;
mod files;
mod leases;
mod mappings;
mod mount_points;
mod operations;
mod postgresql;
mod postgresql_rewinds;
mod random_faults;
mod support;
mod syncs;
