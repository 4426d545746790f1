//! Accepts connections, distributes them over runtimes and authenticates them.
//!
//! Invariants:
//! - At most `max_connections` connections are served, and at most [`MAX_REFUSAL_COUNT`] more are
//!   being told why they are refused. Any further connection is closed at once.
//! - Part of `max_connections` is a reserve for the admin token, which nodes and operators use. Over
//!   HTTP, their requests and `/health` and `/metrics` are answered even beyond the limit.
//! - Every step before authentication has a timeout, and a connection that has not been admitted
//!   with a valid token loses its slot when a new one needs it.
//! - Tenants share the other slots by the rule of [`ConnectionShares`]. A connection beyond the limit is
//!   served if that rule lets it replace another one.
//! - A connection ends when the admin token that is, or has signed, its token is removed.

use std::{
    borrow::BorrowMut,
    future::pending,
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
    HANDSHAKE_TIMEOUT, Principal, RequestId, accept_handshake_with_admission, detect_protocol,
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
    connection_shares::{ConnectionPermit, ConnectionShares, TenantLookup},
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
    pub get_tenant_state: TenantLookup,
}

/// What the connections of one [`Acceptor`] share.
struct AcceptorState {
    settings: Acceptor,
    unreserved_shares: ConnectionShares,
    /// Has one further reference for each HTTP call with the admin token that is in progress.
    admin_calls: Arc<()>,
}

/// How a connection counts against the limits of an [`Acceptor`].
#[derive(Clone, Copy)]
enum Capacity<'a> {
    Slot(&'a ConnectionSlot),
    /// It is beyond the limit. The token is cancelled once it has replaced another connection.
    Overflow(&'a CancellationToken),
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
            unreserved_shares: ConnectionShares::new(
                max_connections - reserved_count,
                self.get_tenant_state.clone(),
            ),
            settings: self,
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
                let runtime = &runtimes[slot.count.runtime_index];
                let task = state.clone().run_connection(connection, slot, serve_connection.clone());
                tasks.spawn_on(task, runtime);
            } else if let Ok(permit) = refusal_permits.clone().try_acquire_owned() {
                let (state, counts, serve_connection) =
                    (state.clone(), counts.clone(), serve_connection.clone());
                let task = async move {
                    let replacement = CancellationToken::new();
                    let limit_lifetime = async {
                        timeout(CLOSE_TIMEOUT, replacement.cancelled()).await.ok()?;
                        let _count = ConnectionCount::new(counts, 0);
                        drop(permit);
                        pending::<Option<()>>().await
                    };
                    tokio::select! {
                        biased;
                        _ = limit_lifetime => {}
                        () = state.run_overflow_connection(connection, &replacement, serve_connection) => {}
                    }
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

    fn acquire_share(
        &self,
        principal: Principal,
        capacity: Capacity,
        eviction: &CancellationToken,
    ) -> Option<ConnectionPermit<'_>> {
        let (has_slot, now) =
            (matches!(capacity, Capacity::Slot(_)), self.settings.environment.get_wall_time());
        let permit = self.unreserved_shares.try_acquire(principal, has_slot, now, eviction)?;
        if let Capacity::Overflow(replacement) = capacity {
            replacement.cancel();
        }
        Some(permit)
    }

    async fn serve_http_connection(&self, stream: Box<dyn Stream>, capacity: Capacity<'_>) {
        let registration = match capacity {
            Capacity::Slot(slot) => Some(&slot.registration),
            Capacity::Overflow(_) => None,
        };
        let Acceptor { authenticator, environment, has_http_api, router, .. } = &self.settings;
        // The first valid token, and the permit with which the connection may stay open.
        let (admission, eviction) = (OnceLock::new(), CancellationToken::new());
        let handle_request = |request| {
            if admission.get().is_none()
                && let Some(token) = get_token(&request).filter(|_| *has_http_api)
                && let Ok(principal) = authenticator.authenticate(token, environment)
            {
                let permit = self.acquire_share(principal, capacity, &eviction);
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

    async fn run_overflow_connection<F: Future<Output = ()>>(
        &self,
        connection: Box<dyn AcceptedConnection>,
        replacement: &CancellationToken,
        serve_connection: impl FnOnce(AuthenticatedConnection) -> F,
    ) {
        let capacity = Capacity::Overflow(replacement);
        match open_stream(connection).await {
            Ok(DetectedProtocol::Http(stream)) => {
                self.serve_http_connection(stream, capacity).await
            }
            Ok(DetectedProtocol::Binary(stream)) => {
                self.serve_binary_connection(stream, capacity, serve_connection).await;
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
                    |stream| Box::pin(self.serve_http_connection(stream, Capacity::Slot(&slot)));
                // Without an HTTP API no token will arrive, so there is no grace period.
                if !self.settings.has_http_api {
                    registration.count_http_connection();
                }
                Box::pin(registration.run_http_connection(stream, serve)).await;
            }
            Some(Ok(DetectedProtocol::Binary(stream))) => {
                self.serve_binary_connection(stream, Capacity::Slot(&slot), serve_connection).await;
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
        capacity: Capacity<'_>,
    ) -> Option<(Box<dyn Stream>, Authentication, Option<ConnectionPermit<'_>>)> {
        let Acceptor { authenticator, environment, limits, .. } = &self.settings;
        let admit = |mut authentication: Authentication| {
            let (principal, mut permit) = (authentication.principal, None);
            if !principal.is_admin() {
                // An eviction closes the connection like the removal of its key.
                authentication.key_removal = authentication.key_removal.child_token();
                permit = self.acquire_share(principal, capacity, &authentication.key_removal);
            }
            // The HTTP API executes a call as a client of its own node.
            let is_own_call = principal.is_admin() && Arc::strong_count(&self.admin_calls) > 1;
            match matches!(capacity, Capacity::Slot(_)) || permit.is_some() || is_own_call {
                true => Ok((authentication, permit)),
                false => Err(self.create_refusal()),
            }
        };
        let handshake = accept_handshake_with_admission(
            &mut *stream,
            authenticator,
            environment,
            *limits,
            admit,
        );
        match handshake.await {
            Ok((authentication, None)) if !authentication.principal.is_admin() => {
                close_with_error(stream, FrameWriter::new(), &self.create_refusal()).await;
                None
            }
            Ok((authentication, permit)) => Some((stream, authentication, permit)),
            Err(error) => {
                tracing::debug!(%error, "handshake failed");
                let _ = timeout(CLOSE_TIMEOUT, discard_input(stream)).await;
                None
            }
        }
    }

    async fn serve_binary_connection<F: Future<Output = ()>>(
        &self,
        stream: Box<dyn Stream>,
        capacity: Capacity<'_>,
        serve_connection: impl FnOnce(AuthenticatedConnection) -> F,
    ) {
        let admission = Box::pin(async {
            let admission = self.admit_stream(stream, capacity);
            let Capacity::Slot(ConnectionSlot { registration, .. }) = capacity else {
                return admission.await;
            };
            let outcome = registration.run_until_evicted(admission).await.flatten();
            outcome.filter(|_| registration.mark_as_authenticated())
        });
        let Some((stream, authentication, _permit)) = admission.await else { return };
        let Authentication { principal, key_removal, has_process_id, is_follower_link } =
            authentication;
        let runtime_index =
            if let Capacity::Slot(slot) = capacity { slot.count.runtime_index } else { 0 };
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
struct ConnectionCount {
    counts: Arc<[AtomicUsize]>,
    runtime_index: usize,
}

impl ConnectionCount {
    fn new(counts: Arc<[AtomicUsize]>, runtime_index: usize) -> Self {
        counts[runtime_index].fetch_add(1, Relaxed);
        Self { counts, runtime_index }
    }
}

struct ConnectionSlot {
    count: ConnectionCount,
    registration: Registration,
}

impl ConnectionSlot {
    /// Besides the accept loop, only a connection that replaces another one increments the counts.
    fn acquire(
        counts: &Arc<[AtomicUsize]>,
        max_connections: usize,
        unauthenticated: &Arc<UnauthenticatedConnections>,
    ) -> Option<Self> {
        if counts.iter().map(|count| count.load(Relaxed)).sum::<usize>() >= max_connections {
            return None;
        }
        let runtime_index = (0..counts.len()).min_by_key(|&index| counts[index].load(Relaxed))?;
        Some(Self {
            count: ConnectionCount::new(counts.clone(), runtime_index),
            registration: unauthenticated.register_connection(),
        })
    }
}

impl Drop for ConnectionCount {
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
