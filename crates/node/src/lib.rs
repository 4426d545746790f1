//! What page servers and controllers share: the listener, security options, monitoring endpoints
//! and process signals.

mod acceptor;
mod http;
mod process;
mod security;

pub use acceptor::{Acceptor, AuthenticatedConnection, close_with_error};
pub use http::create_monitoring_router;
pub use process::ProcessSignals;
pub use security::SecurityConfig;
