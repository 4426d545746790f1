//! `pagestore volume`. Tests that mount are ignored by default, and `scripts/test` runs them where it can.

mod commands;
mod files;
mod leases;
mod operations;
mod postgresql;
mod support;
mod syncs;
