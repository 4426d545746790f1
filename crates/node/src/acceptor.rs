//! Accepts connections, distributes them over runtimes and authenticates them.
//!
//! Invariants:
//! - At most `max_connections` connections are served, and at most [`MAX_REFUSAL_COUNT`] more are
//!   being told why they are refused. Any further connection is closed at once.
//! - Part of `max_connections` is a reserve for the admin token, which nodes and operators use. Over
//!   HTTP, their requests and `/health` and `/metrics` are answered even beyond the limit.
//! - Every step before authentication has a timeout, and a connection that has not been admitted
//!   with a valid token loses its slot when a new one needs it.
//! - Tenants share the other slots by the rule of [`ConnectionShares`].
//! - A connection ends when the admin token that is, or has signed, its token is removed.

use std::{
    borrow::BorrowMut,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::Router;
use futures::{StreamExt, stream::FuturesUnordered};
use pagestore_platform::{AcceptedConnection, Environment, Listener, Stream};
use pagestore_protocol::{
    Authentication, Authenticator, ConnectionLimits, DetectedProtocol, FrameWriter,
    HANDSHAKE_TIMEOUT, Principal, RequestId, accept_handshake, detect_protocol,
};
use pagestore_types::ApiError;
use tokio::{
    io::{AsyncWriteExt, copy, sink},
    runtime::Handle,
    sync::Semaphore,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    connection_shares::{ConnectionPermit, ConnectionShares},
    http::{get_token, route_last_request, route_request, serve_http},
    unauthenticated::{Registration, UnauthenticatedConnections},
};

const MAX_REFUSAL_COUNT: usize = 128;
/// The reserve is an eighth of the connections, up to a few for each of hundreds of servers.
const MAX_RESERVED_CONNECTIONS: usize = 1024;
/// How long a peer has to read the error that precedes a close.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay after a failed accept. The usual cause is the descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A binary-protocol connection after its handshake.
pub struct AuthenticatedConnection {
    pub stream: Box<dyn Stream>,
    pub principal: Principal,
    pub has_process_id: bool,
    pub is_follower_link: bool,
    /// The index in [`Acceptor::runtimes`] of the runtime that polls this connection.
    pub runtime_index: usize,
}

/// The settings of one listening port, which serves both the binary protocol and HTTP.
pub struct Acceptor {
    pub environment: Environment,
    pub authenticator: Authenticator,
    pub limits: ConnectionLimits,
    pub max_connections: usize,
    /// A connection stays on the runtime that had the fewest connections. Must not be empty.
    pub runtimes: Vec<Handle>,
    /// Whether `router` has calls that need a token. Otherwise no HTTP connection is authenticated.
    pub has_http_api: bool,
    pub router: Router,
}

/// What the connections of one [`Acceptor`] share.
struct AcceptorState {
    settings: Acceptor,
    unreserved_shares: ConnectionShares,
    /// Has one further reference for each HTTP call with the admin token that is in progress.
    admin_calls: Arc<()>,
}

impl Acceptor {
    /// Calls `serve_connection` for each authenticated connection. It never returns; dropping the
    /// future closes the listener and all connections.
    pub async fn run<S, F>(
        self,
        mut listener: impl BorrowMut<Box<dyn Listener>>,
        serve_connection: S,
    ) where
        S: FnOnce(AuthenticatedConnection) -> F + Clone + Send + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let max_connections = self.max_connections;
        let counts: Arc<[AtomicUsize]> = self.runtimes.iter().map(|_| 0.into()).collect();
        let refusal_permits = Arc::new(Semaphore::new(MAX_REFUSAL_COUNT));
        let reserved_count = (max_connections / 8).min(MAX_RESERVED_CONNECTIONS);
        let state = Arc::new(AcceptorState {
            settings: self,
            unreserved_shares: ConnectionShares::new(max_connections - reserved_count),
            admin_calls: Arc::default(),
        });
        let runtimes = &state.settings.runtimes;
        let unauthenticated = UnauthenticatedConnections::new(max_connections);
        let acquire_slot = || ConnectionSlot::acquire(&counts, max_connections, &unauthenticated);
        let mut tasks = JoinSet::new();
        loop {
            let result = tokio::select! {
                biased;
                Some(_) = tasks.join_next() => continue,
                result = listener.borrow_mut().accept() => result,
            };
            let connection = match result {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let mut slot = acquire_slot();
            if slot.is_none() {
                unauthenticated.evict_oldest_connection().await;
                slot = acquire_slot();
            }
            if let Some(slot) = slot {
                let runtime = &runtimes[slot.runtime_index];
                let task = state.clone().run_connection(connection, slot, serve_connection.clone());
                tasks.spawn_on(task, runtime);
            } else if let Ok(permit) = refusal_permits.clone().try_acquire_owned() {
                let refusal = state.clone().refuse_connection(connection, serve_connection.clone());
                let task = async move {
                    let _ = timeout(CLOSE_TIMEOUT, refusal).await;
                    drop(permit);
                };
                tasks.spawn_on(task, &runtimes[0]);
            }
        }
    }
}

impl AcceptorState {
    fn create_refusal(&self) -> ApiError {
        ApiError::throttled(format!(
            "the node has reached max_connections {}",
            self.settings.max_connections
        ))
    }

    /// `registration` is `None` for a connection beyond the limit.
    async fn serve_http_connection(
        &self,
        stream: Box<dyn Stream>,
        registration: Option<&Registration>,
    ) {
        let Acceptor { authenticator, environment, has_http_api, router, .. } = &self.settings;
        // The first valid token, and the permit with which the connection may stay open.
        let (admission, eviction) = (OnceLock::new(), CancellationToken::new());
        let handle_request = |request| {
            if admission.get().is_none()
                && let Some(token) = get_token(&request).filter(|_| *has_http_api)
                && let Ok(principal) = authenticator.authenticate(token, environment)
            {
                let permit = registration.and_then(|_| {
                    self.unreserved_shares.try_acquire(
                        principal,
                        environment.get_wall_time(),
                        &eviction,
                    )
                });
                // A connection that is being refused stays evictable.
                if permit.is_some() || principal.is_admin() {
                    registration.map(Registration::mark_as_authenticated);
                }
                let _ = admission.set((principal, permit));
            }
            let (has_admin_token, may_stay_open) = match admission.get() {
                Some((principal, permit)) => (principal.is_admin(), permit.is_some()),
                None => (false, registration.is_some()),
            };
            async move {
                let _admin_call = has_admin_token.then(|| self.admin_calls.clone());
                match may_stay_open {
                    true => route_request(router, request).await,
                    false => {
                        route_last_request(router, request, has_admin_token, self.create_refusal())
                            .await
                    }
                }
            }
        };
        eviction.run_until_cancelled(serve_http(stream, handle_request)).await;
    }

    async fn refuse_connection<F: Future<Output = ()>>(
        self: Arc<Self>,
        connection: Box<dyn AcceptedConnection>,
        serve_connection: impl FnOnce(AuthenticatedConnection) -> F,
    ) {
        match open_stream(connection).await {
            Ok(DetectedProtocol::Http(stream)) => self.serve_http_connection(stream, None).await,
            // The HTTP API executes a call as a client of its own node.
            Ok(DetectedProtocol::Binary(stream)) if Arc::strong_count(&self.admin_calls) > 1 => {
                self.serve_binary_connection(stream, None, serve_connection).await;
            }
            Ok(DetectedProtocol::Binary(stream)) => {
                close_with_error(stream, FrameWriter::new(), &self.create_refusal()).await;
            }
            Err(_) => {}
        }
    }

    async fn run_connection<F: Future<Output = ()>>(
        self: Arc<Self>,
        connection: Box<dyn AcceptedConnection>,
        slot: ConnectionSlot,
        serve_connection: impl FnOnce(AuthenticatedConnection) -> F,
    ) {
        let registration = &slot.registration;
        // The boxes keep the state of these steps out of the task of an established connection.
        match Box::pin(registration.run_until_evicted(open_stream(connection))).await {
            Some(Ok(DetectedProtocol::Http(stream))) => {
                let serve =
                    |stream| Box::pin(self.serve_http_connection(stream, Some(registration)));
                // Without an HTTP API no token will arrive, so there is no grace period.
                if !self.settings.has_http_api {
                    registration.count_http_connection();
                }
                Box::pin(registration.run_http_connection(stream, serve)).await;
            }
            Some(Ok(DetectedProtocol::Binary(stream))) => {
                self.serve_binary_connection(stream, Some(&slot), serve_connection).await;
            }
            Some(Err(error)) => tracing::debug!(%error, "cannot open a connection"),
            None => {}
        }
    }

    /// Returns a connection that may be served, and its permit unless it has the admin token. Any other
    /// is told why it is refused.
    async fn admit_stream(
        &self,
        mut stream: Box<dyn Stream>,
        has_slot: bool,
    ) -> Option<(Box<dyn Stream>, Authentication, Option<ConnectionPermit<'_>>)> {
        let Acceptor { authenticator, environment, limits, .. } = &self.settings;
        match accept_handshake(&mut *stream, authenticator, environment, *limits).await {
            Ok(authentication) if authentication.principal.is_admin() => {
                return Some((stream, authentication, None));
            }
            Ok(mut authentication) => {
                // An eviction closes the connection like the removal of its key.
                authentication.key_removal = authentication.key_removal.child_token();
                let Authentication { principal, ref key_removal, .. } = authentication;
                let (shares, now) = (&self.unreserved_shares, environment.get_wall_time());
                if has_slot && let Some(permit) = shares.try_acquire(principal, now, key_removal) {
                    return Some((stream, authentication, Some(permit)));
                }
                close_with_error(stream, FrameWriter::new(), &self.create_refusal()).await;
            }
            Err(error) => {
                tracing::debug!(%error, "handshake failed");
                let _ = timeout(CLOSE_TIMEOUT, discard_input(stream)).await;
            }
        }
        None
    }

    /// `slot` is `None` for a connection beyond the limit.
    async fn serve_binary_connection<F: Future<Output = ()>>(
        &self,
        stream: Box<dyn Stream>,
        slot: Option<&ConnectionSlot>,
        serve_connection: impl FnOnce(AuthenticatedConnection) -> F,
    ) {
        let admission = Box::pin(async {
            let admission = self.admit_stream(stream, slot.is_some());
            let Some(ConnectionSlot { registration, .. }) = slot else { return admission.await };
            let outcome = registration.run_until_evicted(admission).await.flatten();
            outcome.filter(|_| registration.mark_as_authenticated())
        });
        let Some((stream, authentication, _permit)) = admission.await else { return };
        let Authentication { principal, key_removal, has_process_id, is_follower_link } =
            authentication;
        let runtime_index = slot.map_or(0, |slot| slot.runtime_index);
        let connection = AuthenticatedConnection {
            stream,
            principal,
            has_process_id,
            is_follower_link,
            runtime_index,
        };
        // The set polls its future only after a wake-up. A direct poll would take a lock that all
        // connections share, once per request.
        let mut key_removal = FuturesUnordered::from_iter([key_removal.cancelled_owned()]);
        tokio::select! {
            biased;
            _ = key_removal.next() => {}
            () = serve_connection(connection) => {}
        }
    }
}

/// Counts one connection against its runtime until it is dropped.
struct ConnectionSlot {
    counts: Arc<[AtomicUsize]>,
    runtime_index: usize,
    registration: Registration,
}

impl ConnectionSlot {
    /// Only the accept loop increments the counts, so the check cannot race with an increment.
    fn acquire(
        counts: &Arc<[AtomicUsize]>,
        max_connections: usize,
        unauthenticated: &Arc<UnauthenticatedConnections>,
    ) -> Option<Self> {
        if counts.iter().map(|count| count.load(Relaxed)).sum::<usize>() >= max_connections {
            return None;
        }
        let runtime_index = (0..counts.len()).min_by_key(|&index| counts[index].load(Relaxed))?;
        counts[runtime_index].fetch_add(1, Relaxed);
        Some(Self {
            counts: counts.clone(),
            runtime_index,
            registration: unauthenticated.register_connection(),
        })
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.counts[self.runtime_index].fetch_sub(1, Relaxed);
    }
}

async fn open_stream(
    connection: Box<dyn AcceptedConnection>,
) -> Result<DetectedProtocol, ApiError> {
    let result = timeout(HANDSHAKE_TIMEOUT, connection.into_stream()).await;
    let stream = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
    detect_protocol(stream.map_err(|error| ApiError::unavailable(error.to_string()))?).await
}

/// Sends the frames in `output` and then `error` as the reason for the close, within 1 s.
pub async fn close_with_error(
    mut stream: Box<dyn Stream>,
    mut output: FrameWriter,
    error: &ApiError,
) {
    output.push_error(RequestId::CONNECTION, error);
    let close = async {
        if output.flush(&mut stream).await.is_ok() {
            discard_input(stream).await;
        }
    };
    let _ = timeout(CLOSE_TIMEOUT, close).await;
}

/// Waits for the peer to close. Closing a socket with unread input sends a reset, which can
/// discard an error frame that the peer has not read yet.
async fn discard_input(mut stream: Box<dyn Stream>) {
    if stream.shutdown().await.is_ok() {
        let _ = copy(&mut stream, &mut sink()).await;
    }
}
