//! The page server: the network front end and the process around the storage engine.
//!
//! [`Server::start`] runs a server on injected services, for tests and the simulation. [`run`]
//! supplies the real ones and handles signals.

#![recursion_limit = "256"]

mod balancer;
mod busy_poll;
mod connection;
mod control;
mod default_limits;
mod descriptors;
mod error;
mod failpoint_control;
mod membership;
mod metrics;
mod ownership_lease;
mod process;
mod reactor;
mod reservations;
mod resources;
mod server;
mod settings;
mod state;
mod store_location;
mod suspension;
mod token_lifetime;

pub use error::ServerError;
pub use process::{
    ALLOCATOR_OPTIONS, ServerConfig, get_default_memory_limit, retry_during_restart, run,
};
pub use server::Server;
pub use settings::{ServerServices, ServerSettings, StorageResources};
