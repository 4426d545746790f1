//! The page server: the network front end and the process around the storage engine.
//!
//! [`Server::start`] runs a server on injected services, for tests and the simulation. [`run`]
//! supplies the real ones and handles signals.

// The check is not in `pagestore-platform`, because programs that use only the client do not need
// the flag. rustdoc does not receive `rustflags`.
#[cfg(not(any(tokio_unstable, doc, doctest)))]
compile_error!(
    "pagestore-server requires `--cfg tokio_unstable`, without which a stuck task can block other \
     databases. Add it to RUSTFLAGS, as in `RUSTFLAGS='--cfg tokio_unstable' cargo install ...`, \
     or build in a checkout with RUSTFLAGS unset, so that .cargo/config.toml applies."
);

mod balancer;
mod buffer_budget;
mod busy_poll;
mod connection;
mod control;
mod error;
mod failpoint_control;
mod membership;
mod metrics;
mod process;
mod reactor;
mod reservations;
mod server;
mod settings;
mod state;
mod token_lifetime;

pub use error::ServerError;
pub use process::{ALLOCATOR_OPTIONS, ServerConfig, get_default_memory_limit, run};
pub use server::Server;
pub use settings::{ServerServices, ServerSettings, StorageResources};
