//! The controller with real servers and clients, on a simulated network and a paused clock.

mod databases;
mod drain;
mod failover;
mod harness;
mod overlap;
mod rebalance;
mod standby;
