//! The limit on connections. At the limit, a new connection waits and replaces exactly one other.
//!
//! That is the longest idle one, since clients keep the connections of a burst in their pools. Without
//! one, it is the next that gets a response. Connections that are in use are otherwise kept, because
//! each new one costs a thread and a handshake.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

/// A client rarely sends on a connection that has been idle for this long while the server closes it.
const MIN_IDLE_TIME: Duration = Duration::from_secs(1);
/// A connection in use is kept for this long, which bounds the rate of new ones.
const MIN_LIFETIME: Duration = Duration::from_secs(1);
/// If no slot has become free after this long, another connection is selected.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(20);

struct Connection {
    /// `None` during a request.
    idle_start_time: Mutex<Option<Instant>>,
    closing: CancellationToken,
}

pub(crate) struct ConnectionSlots {
    slot_count: u32,
    permits: Arc<Semaphore>,
    /// Those that have not been asked to close.
    connections: Mutex<HashMap<u64, Arc<Connection>>>,
    next_id: AtomicU64,
    /// A new connection is waiting, and no idle one was found.
    needs_slot: AtomicBool,
}

impl ConnectionSlots {
    pub fn new(slot_count: u32) -> Arc<Self> {
        Arc::new(Self {
            slot_count,
            permits: Arc::new(Semaphore::new(slot_count as usize)),
            connections: Mutex::default(),
            next_id: 0.into(),
            needs_slot: false.into(),
        })
    }

    pub fn is_full(&self) -> bool {
        self.permits.available_permits() == 0
    }

    /// Only one task may call it at a time. The slot's token is a child of `shutdown`.
    pub async fn acquire_slot(self: &Arc<Self>, shutdown: &CancellationToken) -> ConnectionSlot {
        let permit = loop {
            if self.is_full() {
                self.needs_slot.store(!self.close_idle_connection(), Relaxed);
            }
            let acquisition = timeout(REPLACEMENT_TIMEOUT, self.permits.clone().acquire_owned());
            if let Ok(permit) = acquisition.await {
                break permit.expect("the semaphore is never closed");
            }
        };
        self.needs_slot.store(false, Relaxed);
        let (id, start_time) = (self.next_id.fetch_add(1, Relaxed), Instant::now());
        let connection = Arc::new(Connection {
            idle_start_time: Mutex::new(Some(start_time)),
            closing: shutdown.child_token(),
        });
        self.connections.lock().insert(id, connection.clone());
        ConnectionSlot { slots: self.clone(), id, connection, start_time, _permit: permit }
    }

    pub async fn wait_until_empty(&self) {
        _ = self.permits.acquire_many(self.slot_count).await;
    }

    fn close_idle_connection(&self) -> bool {
        let connections = &mut *self.connections.lock();
        let idle_connections =
            connections.iter().filter_map(|(id, it)| Some(((*it.idle_start_time.lock())?, *id)));
        let oldest = idle_connections.min().filter(|(time, _)| time.elapsed() >= MIN_IDLE_TIME);
        let connection = oldest.and_then(|(_, id)| connections.remove(&id));
        connection.inspect(|connection| connection.closing.cancel()).is_some()
    }
}

pub(crate) struct ConnectionSlot {
    slots: Arc<ConnectionSlots>,
    id: u64,
    connection: Arc<Connection>,
    start_time: Instant,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionSlot {
    /// It is cancelled when the connection must close, after its request in progress.
    pub fn get_closing_token(&self) -> &CancellationToken {
        &self.connection.closing
    }

    pub fn record_request(&self) {
        *self.connection.idle_start_time.lock() = None;
    }

    /// Returns whether the response must close the connection.
    pub fn record_response(&self) -> bool {
        let (now, needs_slot) = (Instant::now(), &self.slots.needs_slot);
        *self.connection.idle_start_time.lock() = Some(now);
        needs_slot.load(Relaxed)
            && now - self.start_time >= MIN_LIFETIME
            && needs_slot.swap(false, Relaxed)
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.slots.connections.lock().remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::time::sleep;

    use super::*;

    async fn fill_slots(slots: &Arc<ConnectionSlots>) -> Vec<ConnectionSlot> {
        let mut connections = Vec::new();
        while !slots.is_full() {
            connections.push(slots.acquire_slot(&CancellationToken::new()).await);
            sleep(MIN_IDLE_TIME / 100).await;
        }
        connections
    }

    #[tokio::test(start_paused = true)]
    async fn new_connection_replaces_only_the_longest_idle_one() {
        let (slots, shutdown) = (ConnectionSlots::new(4), CancellationToken::new());
        let mut connections = fill_slots(&slots).await;
        connections[0].record_request();
        sleep(MIN_IDLE_TIME).await;
        assert!(!connections[1].record_response());
        let idle_connection = connections.remove(2);
        let close = async move { idle_connection.get_closing_token().cancelled().await };
        let replacement = async { tokio::join!(slots.acquire_slot(&shutdown), close) };
        timeout(REPLACEMENT_TIMEOUT / 2, replacement).await.unwrap();
        for connection in connections {
            assert!(
                !connection.get_closing_token().is_cancelled() && !connection.record_response()
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_response_closes_its_connection_if_none_is_idle_or_new() {
        let (slots, shutdown) = (ConnectionSlots::new(4), CancellationToken::new());
        let mut connections = fill_slots(&slots).await;
        let mut acquisition = pin!(slots.acquire_slot(&shutdown));
        for expected in [[false; 4], [true, false, false, false]] {
            assert!(timeout(MIN_LIFETIME * 2 / 3, &mut acquisition).await.is_err());
            assert!(connections.iter().map(ConnectionSlot::record_response).eq(expected));
        }
        connections.remove(0);
        timeout(REPLACEMENT_TIMEOUT, acquisition).await.unwrap();
        assert!(connections.iter().all(|it| !it.get_closing_token().is_cancelled()));
    }
}
