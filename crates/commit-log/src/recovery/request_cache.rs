//! Shares one operation per log among concurrent callers, and keeps its result for a short time.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pagestore_types::LogId;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{LogClosed, LogError};

/// Long enough for all the databases of a failed server to attach.
const RETENTION: Duration = Duration::from_secs(30);
const MAX_LOG_COUNT: usize = 32;

type Slot<T> = watch::Receiver<Option<Result<T, LogError>>>;

/// Oldest first.
type SlotQueue<T> = VecDeque<(LogId, Slot<T>)>;

pub(super) struct RequestCache<T> {
    slots: Arc<Mutex<SlotQueue<T>>>,
}

impl<T: Clone + Send + Sync + 'static> RequestCache<T> {
    pub fn new() -> Self {
        Self { slots: Arc::default() }
    }

    /// Runs `operation` in a task unless its result is cached or pending, so that cancelling one
    /// caller does not affect the others. An error is evicted before any caller sees it.
    pub async fn get_or_run(
        &self,
        log_id: LogId,
        operation: impl Future<Output = Result<T, LogError>> + Send + 'static,
    ) -> Result<T, LogError> {
        let mut slot = self.get_or_spawn(log_id, operation);
        let result = slot.wait_for(Option::is_some).await.map_err(|_| LogClosed)?;
        result.clone().expect("wait_for returned a result")
    }

    pub fn evict(&self, log_id: LogId) {
        self.slots.lock().retain(|(id, _)| *id != log_id);
    }

    fn get_or_spawn(
        &self,
        log_id: LogId,
        operation: impl Future<Output = Result<T, LogError>> + Send + 'static,
    ) -> Slot<T> {
        let mut slots = self.slots.lock();
        // A closed channel means that the task was dropped with its runtime.
        slots.retain(|(_, slot)| slot.has_changed().is_ok());
        if let Some((_, slot)) = slots.iter().find(|(id, _)| *id == log_id) {
            return slot.clone();
        }
        if slots.len() == MAX_LOG_COUNT {
            slots.pop_front();
        }
        let (sender, slot) = watch::channel(None);
        slots.push_back((log_id, slot.clone()));
        drop(slots);

        let slots = Arc::downgrade(&self.slots);
        tokio::spawn(async move {
            let evict_own_slot = || {
                if let Some(slots) = slots.upgrade() {
                    let own_slot = sender.subscribe();
                    slots.lock().retain(|(_, slot)| !slot.same_channel(&own_slot));
                }
            };
            let result = operation.await;
            if result.is_err() {
                evict_own_slot();
            }
            sender.send_replace(Some(result));
            if tokio::time::timeout(RETENTION, sender.closed()).await.is_err() {
                evict_own_slot();
            }
        });
        slot
    }
}
