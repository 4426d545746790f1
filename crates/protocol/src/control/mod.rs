//! Control messages: JSON requests for administration, routing and calls between nodes.
//!
//! Each variant names its result, which travels as [`Response::Json`](crate::Response::Json). A
//! message without a result is answered with `null`.

mod controller;
mod credit;
mod deletion;
mod log_servers;
mod prefix_tokens;
mod server;
mod store;
mod stored_heartbeat;

pub use controller::*;
pub use credit::*;
pub use deletion::*;
pub use log_servers::*;
pub use prefix_tokens::*;
pub use server::*;
pub use store::*;
pub use stored_heartbeat::StoredHeartbeat;
