//! The controller with real servers and clients, on a simulated network and a paused clock.

mod backups;
mod binding;
mod branches;
mod cleanup;
mod damage;
mod databases;
mod drain;
mod evidence;
mod failover;
mod fill;
mod finalization;
mod fleet;
mod gray_failures;
mod harness;
mod http_input;
mod imports;
mod limits;
mod outdated_manifests;
mod overlap;
mod purges;
mod rebalance;
mod retries;
mod route_repair;
mod standby;
mod undelete;
