//! The page server: the network front end and the process around the storage engine.
//!
//! [`Server::start`] runs a server on injected services, for tests and the simulation. [`run`]
//! supplies the real ones and handles signals.

#![recursion_limit = "256"]

mod admission;
mod commit_credit;
mod connection;
mod control;
mod descriptors;
mod error;
mod failpoint_control;
mod followers;
mod former_logs;
mod membership;
mod metrics;
mod process;
mod reactor;
mod read_loop;
mod reservations;
mod server;
mod settings;
mod state;
mod token_lifetime;

pub use error::ServerError;
pub use process::{
    ALLOCATOR_OPTIONS, MIN_MEMORY_LIMIT, ServerConfig, get_default_memory_limit,
    retry_during_restart, run,
};
pub use server::Server;
pub use settings::{ServerServices, ServerSettings, StorageResources};
