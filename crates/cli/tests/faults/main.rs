//! Faults in real processes. These tests are a binary of their own, so that their load does not
//! delay the other process tests.

mod blocked_calls;
mod extreme_inputs;
mod followers;
mod former_owners;
mod idle_databases;
mod interceptor;
mod log_servers;
mod memory_limit;
mod observer;
mod outage;
mod random_faults;
mod stuck_tasks;
mod support;
mod suspension;
