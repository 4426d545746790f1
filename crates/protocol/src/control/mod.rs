//! Control messages: JSON requests for administration, routing and calls between nodes.
//!
//! Each variant names its result, which travels as [`Response::Json`](crate::Response::Json). A
//! message without a result is answered with `null`.

mod controller;
mod server;

pub use controller::*;
pub use server::*;
