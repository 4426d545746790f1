//! The connections that have not been admitted with a valid token. The oldest is closed when its slot
//! or its memory is needed, so however many of them arrive, a client with a token gets through.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    sync::Arc,
    time::Duration,
};

use pagestore_platform::Stream;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};
use tokio_util::io::InspectReader;

/// A stalled runtime must not stop the accept loop.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(100);
/// An HTTP connection counts against `max_http_count` only once it has exceeded one of these without a
/// valid token, so that a burst of ordinary requests is not evicted while their headers arrive.
const HTTP_GRACE_BYTES: usize = 4 << 10;
const HTTP_GRACE_PERIOD: Duration = Duration::from_secs(5);

pub(crate) struct UnauthenticatedConnections {
    max_http_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_number: u64,
    /// By order of arrival.
    evictions: BTreeMap<u64, watch::Sender<()>>,
    http_numbers: BTreeSet<u64>,
}

impl State {
    fn remove_connection(&mut self, number: u64) -> Option<watch::Sender<()>> {
        self.http_numbers.remove(&number);
        self.evictions.remove(&number)
    }

    fn evict_connection(&mut self, number: u64) -> Option<watch::Sender<()>> {
        self.remove_connection(number).inspect(|eviction| eviction.send_replace(()))
    }
}

impl UnauthenticatedConnections {
    /// Each HTTP connection can buffer a long header, so their number has a limit of its own.
    pub fn new(max_connections: usize) -> Arc<Self> {
        Arc::new(Self { max_http_count: (max_connections / 64).max(64), state: Mutex::default() })
    }

    pub fn register_connection(self: &Arc<Self>) -> Registration {
        let (sender, eviction) = watch::channel(());
        let mut state = self.state.lock();
        let number = state.next_number;
        state.next_number += 1;
        state.evictions.insert(number, sender);
        Registration { connections: self.clone(), number, eviction }
    }

    /// Evicts the oldest connection, if there is one, and waits until its [`Registration`] is dropped.
    pub async fn evict_oldest_connection(&self) {
        let eviction = {
            let mut state = self.state.lock();
            state.evictions.keys().next().copied().and_then(|number| state.evict_connection(number))
        };
        if let Some(eviction) = eviction {
            let _ = timeout(EVICTION_TIMEOUT, eviction.closed()).await;
        }
    }
}

pub(crate) struct Registration {
    connections: Arc<UnauthenticatedConnections>,
    number: u64,
    eviction: watch::Receiver<()>,
}

impl Registration {
    /// Runs `serve` on the HTTP connection `stream` until it returns or the connection is evicted.
    pub async fn run_http_connection<F: Future<Output = ()>>(
        &self,
        stream: Box<dyn Stream>,
        serve: impl FnOnce(Box<dyn Stream>) -> F,
    ) {
        let excess_signal = Arc::new(Notify::new());
        let (notifier, mut remaining_bytes) = (excess_signal.clone(), Some(HTTP_GRACE_BYTES));
        let stream = InspectReader::new(stream, move |bytes: &[u8]| {
            if let Some(byte_count) = remaining_bytes {
                remaining_bytes = byte_count.checked_sub(bytes.len());
                if remaining_bytes.is_none() {
                    notifier.notify_one();
                }
            }
        });
        let end_grace = async {
            let _ = timeout(HTTP_GRACE_PERIOD, excess_signal.notified()).await;
            self.count_http_connection();
            pending().await
        };
        // `serve` is polled first, so a token that arrives together with a long body is seen in time.
        tokio::select! {
            biased;
            _ = self.run_until_evicted(serve(Box::new(stream))) => {}
            () = end_grace => {}
        }
    }

    /// Counts the connection against `max_http_count`. A repeated call has no effect.
    pub fn count_http_connection(&self) {
        let mut state = self.connections.state.lock();
        if state.evictions.contains_key(&self.number) {
            state.http_numbers.insert(self.number);
        }
        if state.http_numbers.len() > self.connections.max_http_count
            && let Some(&oldest_number) = state.http_numbers.first()
        {
            state.evict_connection(oldest_number);
        }
    }

    /// Exempts the connection from eviction. Returns `false` if it has been evicted or exempted before.
    pub fn mark_as_authenticated(&self) -> bool {
        self.connections.state.lock().remove_connection(self.number).is_some()
    }

    /// Returns the result of `step`, or `None` once the connection is evicted.
    pub async fn run_until_evicted<T>(&self, step: impl Future<Output = T>) -> Option<T> {
        let eviction = async {
            if self.eviction.clone().changed().await.is_err() {
                pending().await
            }
        };
        tokio::select! {
            biased;
            () = eviction => None,
            output = step => Some(output),
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.connections.state.lock().remove_connection(self.number);
    }
}
