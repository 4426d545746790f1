//! The HTTP API and the status page. `docs/reference/http-api.md` is the reference.
//!
//! Each call is translated into calls of the Rust client, made with the caller's own token. The
//! controller and the page servers therefore decide authorization, as they do for every client.

mod backup_service;
mod body;
mod caller;
mod error;
pub mod models;
mod parameters;
mod record_stream;
mod records;
mod routes;
mod status_page;

use std::sync::Arc;

use axum::{Router, extract::FromRef};
pub use backup_service::BackupService;
pub use body::MAX_COMMIT_BODY_BYTES;
pub use error::HttpError;
use pagestore_client::{ClientConfig, DatabaseInfo, DatabaseSelector};
use pagestore_protocol::Authenticator;

use crate::{body::BodyBudget, caller::ClientCache};

type LocalLookup = Arc<dyn Fn(&DatabaseSelector) -> Option<DatabaseInfo> + Send + Sync>;

#[derive(Clone)]
struct ApiState {
    local_lookup: LocalLookup,
    clients: Arc<ClientCache>,
    body_budget: BodyBudget,
    backups: Option<Arc<BackupService>>,
}

impl FromRef<ApiState> for BodyBudget {
    fn from_ref(state: &ApiState) -> Self {
        state.body_budget.clone()
    }
}

/// Returns every route except `/health` and `/metrics`, which each node serves itself.
/// `client_config` reaches the controller; its token is replaced by that of each caller.
/// `local_lookup` saves the lookup's round trip whenever it returns the current catalog entry.
pub fn create_router(
    client_config: ClientConfig,
    authenticator: Authenticator,
    backups: Option<BackupService>,
    local_lookup: impl Fn(&DatabaseSelector) -> Option<DatabaseInfo> + Send + Sync + 'static,
) -> Router {
    let local_lookup = Arc::new(local_lookup);
    let clients = Arc::new(ClientCache::new(client_config, authenticator));
    routes::create_router()
        .with_state(ApiState {
            local_lookup,
            clients,
            backups: backups.map(Arc::new),
            body_budget: BodyBudget::default(),
        })
        .merge(status_page::create_router())
        .method_not_allowed_fallback(error::refuse_unknown_method)
        .fallback(error::refuse_unknown_route)
}
