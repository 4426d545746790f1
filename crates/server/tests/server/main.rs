//! Tests of a whole server through its listening port. Tests of timeouts use the simulated network
//! and a paused clock; all others use TCP on loopback.

mod attach_queue;
mod authorization;
mod bad_input;
mod commits;
mod connection_shares;
mod eviction;
mod holds;
mod import_cycles;
mod limits;
mod membership;
mod overload;
mod read_loop;
mod reads;
mod revocation;
mod shutdown;
mod start_up;
mod support;
