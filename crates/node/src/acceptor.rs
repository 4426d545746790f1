//! Accepts connections, distributes them over runtimes and authenticates them.
//!
//! Invariants:
//! - At most `max_connections` connections are served, and at most [`MAX_REFUSAL_COUNT`] more are
//!   being told why they are refused. Any further connection is closed at once.
//! - Part of `max_connections` is a reserve for the admin token, which nodes and operators use. Over
//!   HTTP, their requests and `/health` and `/metrics` are answered even beyond the limit.
//! - Every step before authentication has a timeout, so a silent client cannot keep its slot.
//! - A connection ends when the admin token that is, or has signed, its token is removed.

use std::{
    sync::{
        Arc,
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

use crate::http::{restrict_router, serve_http};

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
    pub router: Router,
}

impl Acceptor {
    /// Calls `serve_connection` for each authenticated connection. It never returns; dropping the
    /// future closes the listener and all connections.
    pub async fn run<S, F>(self, mut listener: Box<dyn Listener>, serve_connection: S)
    where
        S: FnOnce(AuthenticatedConnection) -> F + Clone + Send + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let acceptor = Arc::new(self);
        let counts: Arc<[AtomicUsize]> = acceptor.runtimes.iter().map(|_| 0.into()).collect();
        let refusal_permits = Arc::new(Semaphore::new(MAX_REFUSAL_COUNT));
        let reserved_count = (acceptor.max_connections / 8).min(MAX_RESERVED_CONNECTIONS);
        let unreserved_count =
            (acceptor.max_connections - reserved_count).min(Semaphore::MAX_PERMITS);
        let unreserved_permits = Arc::new(Semaphore::new(unreserved_count));
        let mut tasks = JoinSet::new();
        loop {
            let result = tokio::select! {
                biased;
                Some(_) = tasks.join_next() => continue,
                result = listener.accept() => result,
            };
            let connection = match result {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            if let Some(slot) = ConnectionSlot::acquire(&counts, acceptor.max_connections) {
                let runtime = &acceptor.runtimes[slot.runtime_index];
                let (permits, serve) = (unreserved_permits.clone(), serve_connection.clone());
                tasks.spawn_on(
                    acceptor.clone().run_connection(connection, slot, permits, serve),
                    runtime,
                );
            } else if let Ok(permit) = refusal_permits.clone().try_acquire_owned() {
                let refusal = acceptor.clone().refuse_connection(connection);
                let task = async move {
                    let _ = timeout(CLOSE_TIMEOUT, refusal).await;
                    drop(permit);
                };
                tasks.spawn_on(task, &acceptor.runtimes[0]);
            }
        }
    }

    fn create_refusal(&self) -> ApiError {
        ApiError::throttled(format!(
            "the node has reached max_connections {}",
            self.max_connections
        ))
    }

    fn create_restricted_router(self: &Arc<Self>) -> Router {
        let acceptor = self.clone();
        let is_admin_token = move |token: &str| {
            acceptor.authenticator.authenticate(token, &acceptor.environment)
                == Ok(Principal::Admin)
        };
        restrict_router(self.router.clone(), is_admin_token, self.create_refusal())
    }

    async fn refuse_connection(self: Arc<Self>, connection: Box<dyn AcceptedConnection>) {
        match open_stream(connection).await {
            Ok(DetectedProtocol::Http(stream)) => {
                serve_http(stream, self.create_restricted_router()).await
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
        unreserved_permits: Arc<Semaphore>,
        serve_connection: impl FnOnce(AuthenticatedConnection) -> F,
    ) {
        // The boxes keep the state of these steps out of the task of an established connection.
        match Box::pin(open_stream(connection)).await {
            Ok(DetectedProtocol::Http(stream)) => {
                let permit = unreserved_permits.try_acquire();
                let router = if permit.is_ok() {
                    self.router.clone()
                } else {
                    self.create_restricted_router()
                };
                Box::pin(serve_http(stream, router)).await;
            }
            Ok(DetectedProtocol::Binary(mut stream)) => {
                let Self { authenticator, environment, limits, .. } = &*self;
                let handshake = accept_handshake(&mut *stream, authenticator, environment, *limits);
                match Box::pin(handshake).await {
                    Ok(Authentication { principal, key_removal, has_process_id }) => {
                        let permit = (principal != Principal::Admin)
                            .then(|| unreserved_permits.try_acquire());
                        if let Some(Err(_)) = permit {
                            let refusal = self.create_refusal();
                            return Box::pin(close_with_error(
                                stream,
                                FrameWriter::new(),
                                &refusal,
                            ))
                            .await;
                        }
                        let runtime_index = slot.runtime_index;
                        let connection = AuthenticatedConnection {
                            stream,
                            principal,
                            has_process_id,
                            runtime_index,
                        };
                        // The set polls its future only after a wake-up. A direct poll would take a
                        // lock that all connections share, once per request.
                        let mut key_removal =
                            FuturesUnordered::from_iter([key_removal.cancelled_owned()]);
                        tokio::select! {
                            biased;
                            _ = key_removal.next() => {}
                            () = serve_connection(connection) => {}
                        }
                    }
                    Err(error) => {
                        tracing::debug!(%error, "handshake failed");
                        let _ = timeout(CLOSE_TIMEOUT, Box::pin(discard_input(stream))).await;
                    }
                }
            }
            Err(error) => tracing::debug!(%error, "cannot open a connection"),
        }
    }
}

/// Counts one connection against its runtime until it is dropped.
struct ConnectionSlot {
    counts: Arc<[AtomicUsize]>,
    runtime_index: usize,
}

impl ConnectionSlot {
    /// Only the accept loop increments the counts, so the check cannot race with an increment.
    fn acquire(counts: &Arc<[AtomicUsize]>, max_connections: usize) -> Option<Self> {
        if counts.iter().map(|count| count.load(Relaxed)).sum::<usize>() >= max_connections {
            return None;
        }
        let runtime_index = (0..counts.len()).min_by_key(|&index| counts[index].load(Relaxed))?;
        counts[runtime_index].fetch_add(1, Relaxed);
        Some(Self { counts: counts.clone(), runtime_index })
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
