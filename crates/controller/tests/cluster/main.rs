//! The controller with real servers and clients, on a simulated network and a paused clock.

mod binding;
mod cleanup;
mod damage;
mod databases;
mod drain;
mod evidence;
mod failover;
mod finalization;
mod fleet;
mod harness;
mod overlap;
mod rebalance;
mod standby;
