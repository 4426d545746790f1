//! What page servers and controllers share: the listener, security options, monitoring endpoints,
//! data directories and process signals.

mod acceptor;
mod connection_shares;
mod data_directory;
mod file_watcher;
mod http;
mod log_queue;
mod process;
mod process_list;
mod process_marker;
mod security;
mod unauthenticated;
mod unconfirmed;

pub use acceptor::{Acceptor, AuthenticatedConnection, close_with_error};
pub use connection_shares::{TenantLookup, TenantState};
pub use data_directory::{claim_directory, list_directory_entries};
pub use http::{Health, create_monitoring_router};
pub use log_queue::LogQueue;
pub use process::ProcessSignals;
pub use process_list::{has_process, move_markers_to_list};
pub use process_marker::{
    DEFAULT_LIMITS_KEY, PROCESS_MARKER_PREFIX, ProcessMarker, SERVER_LOCATION_PREFIX,
    get_default_limits_key,
};
pub use security::{SecurityConfig, secure_node_environment};
pub use unconfirmed::refuse_connections_during;
