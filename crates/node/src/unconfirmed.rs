//! What a page server or log server answers while it waits for a confirmation of its object store.

use std::sync::Arc;

use pagestore_platform::{Environment, Listener};
use pagestore_protocol::{Authenticator, ConnectionLimits, FrameWriter};
use pagestore_store_identity::StoreIdentity;
use pagestore_types::ApiError;
use tokio::runtime::Handle;

use crate::{
    Acceptor, AuthenticatedConnection, TenantState, close_with_error, create_monitoring_router,
};

const MAX_CONNECTIONS: usize = 256;

/// Runs `confirmation`. Once that reports a reason for its delay, `/health` and every connection fail
/// with it. Before, connections stay in the queue of `listener`, so an ordinary start refuses none.
pub async fn refuse_connections_during<T>(
    confirmation: impl Future<Output = T>,
    identity: &StoreIdentity,
    listener: &mut Box<dyn Listener>,
    environment: &Environment,
    authenticator: &Authenticator,
) -> T {
    let mut reasons = identity.watch_wait_reason();
    let refuse_connections = async {
        _ = reasons.wait_for(Option::is_some).await;
        let create_error = move || {
            ApiError::unavailable(reasons.borrow().as_deref().unwrap_or("the node is starting"))
        };
        let create_health_error = create_error.clone();
        let acceptor = Acceptor {
            environment: environment.clone(),
            authenticator: authenticator.clone(),
            limits: ConnectionLimits::default(),
            max_connections: MAX_CONNECTIONS,
            runtimes: vec![Handle::current()],
            has_http_api: false,
            get_tenant_state: Arc::new(|_| TenantState::Inactive),
            router: create_monitoring_router(
                move || Err::<(), _>(create_health_error()),
                || "# EOF\n".to_owned(),
            ),
        };
        let refuse_connection = move |connection: AuthenticatedConnection| async move {
            close_with_error(connection.stream, FrameWriter::new(), &create_error()).await;
        };
        acceptor.run(listener, refuse_connection).await;
    };
    tokio::select! {
        biased;
        result = confirmation => result,
        () = refuse_connections => unreachable!("an acceptor never returns"),
    }
}
