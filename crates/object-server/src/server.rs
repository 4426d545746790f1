//! Accepts connections and runs each on its own thread.
//!
//! HTTP/1.1 carries one request at a time, so a request may block its thread on the disk. That
//! saves two thread wake-ups per request, and a commit to the store cannot be cancelled halfway.
//!
//! Invariant: a connection thread holds its slot until it has released the store.

use std::{
    io,
    num::NonZero,
    path::PathBuf,
    pin::pin,
    sync::Arc,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use hyper::{
    header::{CONNECTION, DATE, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use pagestore_node::secure_node_environment;
use pagestore_platform::{AcceptedConnection, Environment, Listener};
use pagestore_types::ApiError;
use rustix::process::{Resource, getrlimit};
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    ObjectServerConfig,
    bandwidth::RateLimitedStream,
    body::IdleTimer,
    connection_slots::{ConnectionSlot, ConnectionSlots},
    service::Service,
    store::FILE_BATCH_SIZE,
};

/// How long a shutdown waits for requests in progress.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Bounds the request headers and one read from a socket.
const MAX_SOCKET_BUFFER_SIZE: usize = 256 << 10;
/// The socket, three for the runtime of the thread, the new file and the replaced one.
const DESCRIPTORS_PER_CONNECTION: u64 = 6;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0}")]
    InvalidConfig(String),
    #[error("{}", .0.message)]
    Tls(#[from] ApiError),
    #[error("cannot open {}: {source}", path.display())]
    Open { path: PathBuf, source: io::Error },
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("cannot set up the process: {0}")]
    Process(io::Error),
}

/// A running object server. Dropping it starts a shutdown without waiting for it.
pub struct ObjectServer {
    address: String,
    accept_task: JoinHandle<()>,
    shutdown_guard: DropGuard,
}

impl ObjectServer {
    /// Recovers the data directory, which blocks, then accepts connections on the current runtime.
    /// `config.tls` is applied on top of the network of `environment`.
    pub async fn start(
        config: ObjectServerConfig,
        environment: &Environment,
    ) -> Result<Self, StartError> {
        let environment = secure_node_environment(&config.tls, environment.clone())?;
        let service = Arc::new(Service::open(&config)?);
        let listener = (environment.network.listen(&config.listen).await)
            .map_err(|source| StartError::Listen { address: config.listen.clone(), source })?;
        let address = listener.get_local_address();
        if let Ok(socket_address) = address.parse() {
            config.tls.check_listen_address(socket_address)?;
        }
        let shutdown = CancellationToken::new();
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_connections = limit_connection_count(config.max_connections, descriptor_limit);
        let context = ConnectionContext {
            environment,
            service,
            idle_timeout: config.idle_timeout,
            bytes_per_s: config.connection_bandwidth.map(|size| size.as_u64()),
            shutdown: shutdown.clone(),
        };
        let slots = ConnectionSlots::new(max_connections);
        let accept_task = tokio::spawn(accept_connections(listener, slots, context));
        Ok(Self { address, accept_task, shutdown_guard: shutdown.drop_guard() })
    }

    /// Returns the bound `host:port`.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Stops accepting connections, and waits a bounded time for requests in progress.
    pub async fn shut_down(self) {
        drop(self.shutdown_guard);
        if tokio::time::timeout(SHUTDOWN_TIMEOUT * 2, self.accept_task).await.is_err() {
            tracing::warn!("a connection thread is still blocked after the shutdown timeout");
        }
    }
}

/// Lowers `max_connections` so that connections and a batch of spare files use at most 7/8 of
/// `descriptor_limit`.
fn limit_connection_count(max_connections: u32, descriptor_limit: u64) -> u32 {
    let available_count = (descriptor_limit / 8 * 7).saturating_sub(FILE_BATCH_SIZE as u64);
    let supported_count = available_count / DESCRIPTORS_PER_CONNECTION;
    let count = supported_count.clamp(1, max_connections.into()) as u32;
    if count < max_connections {
        tracing::info!(descriptor_limit, "the descriptor limit lowers max-connections to {count}");
    }
    count
}

#[derive(Clone)]
struct ConnectionContext {
    environment: Environment,
    service: Arc<Service>,
    idle_timeout: Duration,
    bytes_per_s: Option<u64>,
    shutdown: CancellationToken,
}

/// While no slot is free, further connections wait in the kernel's backlog.
async fn accept_connections(
    mut listener: Box<dyn Listener>,
    slots: Arc<ConnectionSlots>,
    context: ConnectionContext,
) {
    let mut accept_connection = async || {
        let connection = listener.accept().await?;
        if slots.is_full() {
            context.service.metrics.delayed_connections.inc();
        }
        let (slot, context) = (slots.acquire_slot(&context.shutdown).await, context.clone());
        thread::Builder::new().name("connection".to_owned()).spawn(move || {
            if let Err(error) = run_connection_thread(connection, &slot, context) {
                tracing::debug!(%error, "a connection failed");
            }
        })
    };
    while let Some(result) = context.shutdown.run_until_cancelled(accept_connection()).await {
        if let Err(error) = result {
            tracing::warn!(%error, "cannot accept a connection");
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
    drop(listener);
    slots.wait_until_empty().await;
}

fn run_connection_thread(
    connection: Box<dyn AcceptedConnection>,
    slot: &ConnectionSlot,
    context: ConnectionContext,
) -> io::Result<()> {
    // The default timer slack would add 50 microseconds to the injected latency.
    rustix::thread::set_current_timer_slack(NonZero::new(1))?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_io_events_per_tick(4)
        .build()?;
    runtime.block_on(async {
        let idle_timer = IdleTimer::new(context.idle_timeout);
        let shutdown_deadline = async {
            context.shutdown.cancelled().await;
            tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            result = serve_connection(connection, slot, &context, &idle_timer) => result,
            () = idle_timer.wait_until_expired() => Ok(()),
            () = shutdown_deadline => Ok(()),
        }
    })
}

async fn serve_connection(
    connection: Box<dyn AcceptedConnection>,
    slot: &ConnectionSlot,
    context: &ConnectionContext,
    idle_timer: &IdleTimer,
) -> io::Result<()> {
    let mut stream = connection.into_stream().await?;
    if let Some(bytes_per_s) = context.bytes_per_s {
        stream = Box::new(RateLimitedStream::new(stream, bytes_per_s));
    }
    let stream = TokioIo::new(stream);
    let service = service_fn(|request| async {
        slot.record_request();
        let mut response = context.service.handle_request(request, idle_timer).await?;
        if slot.record_response() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        // The cached date of hyper stays ahead after the clock has gone back, and nodes rely on this one.
        let time = UNIX_EPOCH + Duration::from_micros(context.environment.get_wall_time().0);
        let date =
            HeaderValue::try_from(httpdate::fmt_http_date(time)).map_err(io::Error::other)?;
        response.headers_mut().insert(DATE, date);
        io::Result::Ok(response)
    });
    let mut builder = http1::Builder::new();
    // As on S3, a complete request is executed even if its client has disconnected.
    builder.half_close(true).max_buf_size(MAX_SOCKET_BUFFER_SIZE);
    let mut connection = pin!(builder.serve_connection(stream, service));
    if let Some(result) = slot.get_closing_token().run_until_cancelled(connection.as_mut()).await {
        return result.map_err(io::Error::other);
    }
    connection.as_mut().graceful_shutdown();
    connection.await.map_err(io::Error::other)
}
