//! The pending operations, each of which is queued, running or waiting for a retry.
//!
//! Invariants:
//! - Only a running operation has a task, and no timeout lets an attempt bypass the limits of its
//!   class. Any number of pending operations therefore causes bounded work.
//! - `insert_entry` and `take_entry` alone change the queues and the counts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_platform::Environment;
use pagestore_protocol::control::OperationInfo;
use pagestore_types::{ApiError, DatabaseId, ErrorCode, ServerId};
use tokio::{task::AbortHandle, time::Instant};

use super::class::{Class, QueueId};
use crate::catalog::{DatabaseRecord, Operation};

const MAX_LISTED_OPERATION_COUNT: usize = 100;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A fault that lasts this long has outlasted the failure detector, which would have cancelled a move.
const PERSISTENT_FAILURE_DURATION: Duration = Duration::from_secs(60);

pub(super) struct Entry {
    pub record: Arc<DatabaseRecord>,
    pub operation: Operation,
    pub start_time: Instant,
    /// The failed attempts since `operation` last changed.
    pub failure_count: u32,
    pub is_released: Arc<AtomicBool>,
    /// The destination of the current attempt serves the database, or makes requests wait until it does.
    pub is_routable: Arc<AtomicBool>,
    pub has_seal_failed: Arc<AtomicBool>,
    queue_id: QueueId,
    status: Status,
    retry_delay: Duration,
    pub awaits_leases: Arc<AtomicBool>,
    last_error: Option<ApiError>,
}

impl Entry {
    pub fn is_background_move(&self) -> bool {
        use Class::{Drain, IdleRecovery, Refill, Shutdown};
        matches!(self.queue_id.class, IdleRecovery | Shutdown | Drain | Refill)
    }
}

enum Status {
    /// The operation may start from this time on.
    Queued(Instant),
    Running(AbortHandle),
}

#[derive(Default)]
struct Queue {
    waiting: BTreeSet<(Instant, DatabaseId)>,
    running_count: usize,
}

#[derive(Default)]
struct ClassQueues {
    queues: BTreeMap<ServerId, Queue>,
    pending_count: usize,
    running_count: usize,
}

#[derive(Default)]
pub(super) struct OperationTable {
    entries: BTreeMap<DatabaseId, Entry>,
    classes: [ClassQueues; Class::ALL.len()],
}

impl OperationTable {
    fn insert_entry(&mut self, entry: Entry) {
        let class = &mut self.classes[entry.queue_id.class as usize];
        let queue = class.queues.entry(entry.queue_id.server.clone()).or_default();
        class.pending_count += 1;
        match entry.status {
            Status::Queued(time) => _ = queue.waiting.insert((time, entry.record.id)),
            Status::Running(_) => {
                queue.running_count += 1;
                class.running_count += 1;
            }
        }
        self.entries.insert(entry.record.id, entry);
    }

    fn take_entry(&mut self, id: DatabaseId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        let class = &mut self.classes[entry.queue_id.class as usize];
        let queue = class.queues.get_mut(&entry.queue_id.server).expect("an entry has a queue");
        class.pending_count -= 1;
        match entry.status {
            Status::Queued(time) => _ = queue.waiting.remove(&(time, id)),
            Status::Running(_) => {
                queue.running_count -= 1;
                class.running_count -= 1;
            }
        }
        if queue.waiting.is_empty() && queue.running_count == 0 {
            class.queues.remove(&entry.queue_id.server);
        }
        Some(entry)
    }

    /// Removes the operation of a database, and aborts its attempt.
    pub fn remove_operation(&mut self, id: DatabaseId) -> Option<Entry> {
        let entry = self.take_entry(id)?;
        if let Status::Running(task) = &entry.status {
            task.abort();
        }
        Some(entry)
    }

    /// Queues `operation` in place of any other operation of the database.
    pub fn put_operation(
        &mut self,
        record: &Arc<DatabaseRecord>,
        operation: &Operation,
        is_urgent: bool,
    ) {
        if let Some(entry) = self.entries.get_mut(&record.id)
            && (&entry.operation, &entry.record.server) == (operation, &record.server)
        {
            entry.record = record.clone();
            return;
        }
        let (now, previous) = (Instant::now(), self.remove_operation(record.id));
        let was_urgent =
            previous.as_ref().is_some_and(|it| it.queue_id.class == Class::UrgentRecovery);
        let mut queue_id = QueueId::new(record, operation, is_urgent || was_urgent);
        if record.get_destination().is_some()
            && previous.as_ref().is_some_and(|it| it.queue_id.class == Class::BlockedMove)
        {
            queue_id.class = Class::BlockedMove;
        }
        self.insert_entry(Entry {
            queue_id,
            has_seal_failed: Arc::default(),
            record: record.clone(),
            operation: operation.clone(),
            start_time: previous.as_ref().map_or(now, |previous| previous.start_time),
            failure_count: 0,
            is_released: Arc::default(),
            is_routable: Arc::default(),
            status: Status::Queued(now),
            retry_delay: previous.as_ref().map_or(MIN_RETRY_DELAY, |previous| previous.retry_delay),
            awaits_leases: Arc::default(),
            last_error: previous.and_then(|previous| previous.last_error),
        });
    }

    /// Makes a pending move urgent. Returns `false` if the database has no operation.
    pub fn promote_operation(&mut self, id: DatabaseId) -> bool {
        let Some(mut entry) = self.take_entry(id) else { return false };
        if entry.queue_id.class != Class::BlockedMove {
            entry.queue_id = QueueId::new(&entry.record, &entry.operation, true);
        }
        self.insert_entry(entry);
        true
    }

    /// Returns the operation of `class` that has waited longest among those that the limits allow.
    pub fn find_startable(&self, class: Class) -> Option<DatabaseId> {
        let (limits, class) = (class.get_limits(), &self.classes[class as usize]);
        if class.running_count >= limits.fleet_count.min(class.pending_count) {
            return None;
        }
        let queues =
            class.queues.values().filter(|queue| queue.running_count < limits.server_count);
        let &(time, id) = queues.filter_map(|queue| queue.waiting.first()).min()?;
        (time <= Instant::now()).then_some(id)
    }

    pub fn start_attempt(
        &mut self,
        id: DatabaseId,
        spawn_attempt: impl FnOnce(&Entry) -> AbortHandle,
    ) {
        if let Some(mut entry) = self.take_entry(id) {
            entry.status = Status::Running(spawn_attempt(&entry));
            self.insert_entry(entry);
        }
    }

    /// Queues the operation again, unless it has finished or another task runs it. An operation
    /// outlasts a successful attempt only if an equal one has followed it.
    pub fn finish_attempt(
        &mut self,
        id: DatabaseId,
        task_id: tokio::task::Id,
        result: Result<(), ApiError>,
        environment: &Environment,
    ) {
        let status = self.entries.get(&id).map(|entry| &entry.status);
        if !matches!(status, Some(Status::Running(task)) if task.id() == task_id) {
            return;
        }
        let mut entry = self.take_entry(id).expect("the entry was just found");
        let mut delay = Duration::ZERO;
        match result {
            Ok(()) => entry.is_released = Arc::default(),
            Err(error) => {
                delay = environment.apply_jitter(entry.retry_delay);
                entry.retry_delay = (entry.retry_delay * 2).min(MAX_RETRY_DELAY);
                entry.failure_count += 1;
                let is_blocked =
                    entry.has_seal_failed.load(Relaxed) || error.code == ErrorCode::DataCorrupt;
                if is_blocked && matches!(entry.operation, Operation::Move { .. }) {
                    entry.queue_id.class = Class::BlockedMove;
                }
                entry.last_error = Some(error);
            }
        }
        entry.status = Status::Queued(Instant::now() + delay);
        self.insert_entry(entry);
    }

    pub fn has_operation(&self, id: DatabaseId) -> bool {
        self.entries.contains_key(&id)
    }

    pub fn has_failed_operation(&self, id: DatabaseId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.last_error.is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn count_pending_in_class(&self, class: Class) -> usize {
        self.classes[class as usize].pending_count
    }

    pub fn count_pending_in_queue(&self, class: Class, server: &ServerId) -> usize {
        let queue = self.classes[class as usize].queues.get(server);
        queue.map_or(0, |queue| queue.waiting.len() + queue.running_count)
    }

    /// Returns whether the database has a move that waits only for its destination.
    pub fn find_routable_destination(&self, id: DatabaseId) -> Option<ServerId> {
        match self.entries.get(&id).filter(|entry| entry.is_routable.load(Relaxed))?.operation {
            Operation::Move { ref destination, .. } => Some(destination.clone()),
            _ => None,
        }
    }

    pub fn is_released(&self, id: DatabaseId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.is_released.load(Relaxed))
    }

    pub fn find_last_error(&self, id: DatabaseId) -> Option<ApiError> {
        self.entries.get(&id)?.last_error.clone()
    }

    pub fn is_running(&self, id: DatabaseId) -> bool {
        self.entries.get(&id).is_some_and(|entry| matches!(entry.status, Status::Running(_)))
    }

    /// Returns the failure count and the error of an operation that keeps failing because of a damaged object.
    pub fn find_damage(&self, id: DatabaseId) -> Option<(u32, ApiError)> {
        let entry = (self.entries.get(&id))
            .filter(|entry| entry.failure_count > 1 && !entry.awaits_leases.load(Relaxed))?;
        let error =
            entry.last_error.clone().filter(|error| error.code == ErrorCode::DataCorrupt)?;
        Some((entry.failure_count, error))
    }

    /// Returns whether the operation of a database may keep failing until a repair.
    pub fn has_persistent_failure(&self, id: DatabaseId) -> bool {
        self.find_damage(id).is_some()
            || self.entries.get(&id).is_some_and(|entry| {
                entry.failure_count > 1 && entry.start_time.elapsed() >= PERSISTENT_FAILURE_DURATION
            })
    }

    /// Returns the oldest operations.
    pub fn list_operations(&self) -> Vec<OperationInfo> {
        let mut entries: Vec<_> = self.entries.values().collect();
        if entries.len() > MAX_LISTED_OPERATION_COUNT {
            entries
                .select_nth_unstable_by_key(MAX_LISTED_OPERATION_COUNT, |entry| entry.start_time);
            entries.truncate(MAX_LISTED_OPERATION_COUNT);
        }
        entries.sort_by_key(|entry| entry.start_time);
        let describe_operation = |entry: &Entry| OperationInfo {
            database: entry.record.name.clone(),
            kind: entry.operation.get_kind().to_owned(),
            server: entry.record.server.clone(),
            destination: entry.record.get_destination().cloned(),
            elapsed_ms: entry.start_time.elapsed().as_millis() as u64,
            last_error: entry.last_error.as_ref().map(ApiError::to_string),
        };
        entries.into_iter().map(describe_operation).collect()
    }
}
