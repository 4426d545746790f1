//! The one task of a reactor that owns all its connections and their disk reads. See
//! `journal/read-loop.md`.
//!
//! The loop works in *rounds*. A round collects the connections that are ready and the disk reads that have
//! finished, runs one *time slice* of each such connection, and submits their disk reads together. Between
//! two rounds the runtime polls the sockets and runs its other tasks.
//!
//! While a round has time for all of them, connections run in the order of their events, and nothing is
//! charged. Otherwise the loop is *contended*: they wait in a fair queue, and each slice is charged to the
//! reads or the commits of a database, however many connections that has. Rounds are then short, so a
//! database within its share waits for about one slice.
//!
//! Invariants:
//! - A slot `is_scheduled` exactly while its key is in `runnable_keys`, `backlog_keys` or `queue`, once.
//! - Only its own slice removes a connection, so those keys are valid.
//! - The loop is idle only if no slot is scheduled, and all disk reads have been submitted.

mod handover;
mod wakeups;

use std::{
    future::poll_fn,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::FutureExt;
use pagestore_platform::prefetch_value;
use pagestore_scheduler::{Consumer, WorkQueue};
use slab::Slab;
use tokio::{
    sync::mpsc,
    task::{coop::has_budget_remaining, yield_now},
    time::Instant,
};

pub(crate) use self::handover::ReadLoops;
use self::{
    handover::Slot,
    wakeups::{ReadyList, Signal},
};
use crate::{
    connection::{SharedIo, SliceOutcome, SliceStart},
    reactor::Reactor,
    state::ServerState,
};

/// The cost of a round after which the remaining connections wait in the fair queue.
const MAX_ROUND_COST: Duration = Duration::from_micros(300);
/// That of a contended round. A poll of the sockets takes 1 to 2 µs.
const MAX_CONTENDED_ROUND_COST: Duration = Duration::from_micros(50);
/// A database that has used less than its share may use this much at once.
const MAX_CREDIT: Duration = Duration::from_millis(2);
/// About the latency of a disk. A read waits for its batch no longer than for the device.
const MAX_SUBMISSION_DELAY: Duration = Duration::from_micros(100);
/// The keys of the loop's own signals.
const HANDOVER_KEY: usize = usize::MAX;
const DISK_KEY: usize = usize::MAX - 1;

struct ReadLoop {
    server: Arc<ServerState>,
    loops: ReadLoops,
    reactor_index: usize,
    slots: Slab<Box<Slot>>,
    io: SharedIo,
    ready_list: Arc<ReadyList>,
    handover_signal: Arc<Signal>,
    disk_signal: (Arc<Signal>, Waker),
    /// Is empty between rounds, and keeps its allocation.
    woken_keys: Vec<usize>,
    /// The connections that have had an event.
    runnable_keys: Vec<usize>,
    /// The connections whose slice in this round has left work.
    backlog_keys: Vec<usize>,
    queue: WorkQueue<usize>,
    is_contended: bool,
    /// The latest reading of the clock, which is the end of one slice and the start of the next.
    now: Instant,
    last_submission_time: Instant,
}

impl ReadLoop {
    /// It never returns. A panic outside a slice closes the reactor's connections, whose clients reconnect.
    async fn run_loop(
        server: Arc<ServerState>,
        loops: ReadLoops,
        reactor_index: usize,
        mut handovers: mpsc::UnboundedReceiver<Box<Slot>>,
    ) {
        loop {
            let read_loop = Box::new(Self::new(server.clone(), loops.clone(), reactor_index));
            // The panic hook has reported the panic.
            _ = AssertUnwindSafe(read_loop.run_rounds(&mut handovers)).catch_unwind().await;
            yield_now().await;
        }
    }

    fn new(server: Arc<ServerState>, loops: ReadLoops, reactor_index: usize) -> Self {
        let ready_list = Arc::<ReadyList>::default();
        let [handover_signal, disk_signal] = [HANDOVER_KEY, DISK_KEY].map(|key| {
            let signal = Arc::<Signal>::default();
            signal.set_destination(ready_list.clone(), key);
            signal
        });
        Self {
            server,
            loops,
            reactor_index,
            slots: Slab::new(),
            io: SharedIo::default(),
            ready_list,
            handover_signal,
            disk_signal: (disk_signal.clone(), disk_signal.into()),
            woken_keys: Vec::new(),
            runnable_keys: Vec::new(),
            backlog_keys: Vec::new(),
            queue: WorkQueue::new(MAX_CREDIT.as_nanos() as u64),
            is_contended: false,
            now: Instant::now(),
            last_submission_time: Instant::now(),
        }
    }

    async fn run_rounds(mut self: Box<Self>, handovers: &mut mpsc::UnboundedReceiver<Box<Slot>>) {
        self.adopt_connections(handovers);
        loop {
            self.collect_events(handovers);
            self.run_round();
            let ready_list = &self.ready_list;
            let mut is_busy = self.is_contended || !self.runnable_keys.is_empty();
            let mut is_first_poll = true;
            poll_fn(|context| {
                let poll = if is_busy { Poll::Ready(()) } else { ready_list.poll_keys(context) };
                is_busy |= std::mem::take(&mut is_first_poll) && poll.is_ready();
                poll
            })
            .await;
            if is_busy {
                yield_now().await;
            }
        }
    }

    fn get_reactor(&self) -> &Reactor {
        &self.server.reactors[self.reactor_index]
    }

    fn collect_events(&mut self, handovers: &mut mpsc::UnboundedReceiver<Box<Slot>>) {
        let mut keys = std::mem::take(&mut self.woken_keys);
        self.ready_list.take_keys(&mut keys);
        self.io.reap_disk_reads();
        self.distribute_disk_results();
        for key in keys.drain(..) {
            match key {
                HANDOVER_KEY => self.adopt_connections(handovers),
                // Every round ends with a poll of the disk.
                DISK_KEY => _ = self.disk_signal.0.clear_signal(),
                _ => self.schedule_connection(key),
            }
        }
        self.woken_keys = keys;
    }

    #[cold]
    fn adopt_connections(&mut self, handovers: &mut mpsc::UnboundedReceiver<Box<Slot>>) {
        self.handover_signal.clear_signal();
        let waker = Waker::from(self.handover_signal.clone());
        while let Poll::Ready(Some(mut slot)) =
            handovers.poll_recv(&mut Context::from_waker(&waker))
        {
            let key = self.slots.vacant_key();
            slot.signal.set_destination(self.ready_list.clone(), key);
            slot.connection.enter_loop(self.reactor_index, key);
            self.slots.insert(slot);
            self.schedule_connection(key);
        }
    }

    #[inline]
    fn schedule_connection(&mut self, key: usize) {
        if let Some(slot) = self.slots.get_mut(key) {
            prefetch_value(&**slot);
            if !std::mem::replace(&mut slot.is_scheduled, true) {
                self.runnable_keys.push(key);
            }
        }
    }

    #[inline]
    fn distribute_disk_results(&mut self) {
        let (slots, runnable_keys) = (&mut self.slots, &mut self.runnable_keys);
        self.io.take_disk_results(|key, block| {
            let slot = &mut *slots[key];
            prefetch_value(slot);
            slot.connection.accept_block(block);
            if !std::mem::replace(&mut slot.is_scheduled, true) {
                runnable_keys.push(key);
            }
        });
    }

    fn run_round(&mut self) {
        self.now = Instant::now();
        self.last_submission_time = self.now;
        let mut round_cost = Duration::ZERO;
        // The disk results that arrive during the round append keys, which wait for the next one.
        let key_count = self.runnable_keys.len();
        for index in 0..key_count {
            let key = self.runnable_keys[index];
            if !self.is_contended && round_cost < MAX_ROUND_COST && has_budget_remaining() {
                round_cost += self.run_slice(key).1;
            } else {
                self.queue_connection(key);
            }
        }
        self.runnable_keys.drain(..key_count);
        while round_cost < MAX_CONTENDED_ROUND_COST
            && has_budget_remaining()
            && let Some((consumer, key)) = self.queue.pop_item()
        {
            round_cost += self.run_queued_slice(consumer, key);
        }
        while let Some(key) = self.backlog_keys.pop() {
            self.queue_connection(key);
        }
        self.submit_disk_reads();
        self.set_contended(!self.queue.is_empty());
        if let Some(activity) = &self.get_reactor().activity {
            activity.notify_one();
        }
    }

    fn queue_connection(&mut self, key: usize) {
        self.queue.push_item(self.slots[key].connection.get_consumer(), key);
    }

    #[inline]
    fn set_contended(&mut self, is_contended: bool) {
        if std::mem::replace(&mut self.is_contended, is_contended) != is_contended {
            self.get_reactor().time.set_private_queue_active(is_contended);
            if !is_contended {
                self.queue.clear_accounts();
            }
        }
    }

    /// A connection waits as the consumer of its previous request, and may then serve another. If that had
    /// no credit, both are charged. Otherwise any number of its connections could overtake the queue.
    fn run_queued_slice(&mut self, queued_consumer: Consumer, key: usize) -> Duration {
        let (consumer, cost) = self.run_slice(key);
        let cost_ns = cost.as_nanos() as u64;
        if consumer != queued_consumer && !self.queue.has_credit(consumer) {
            self.queue.charge_cost(queued_consumer, cost_ns);
        }
        self.queue.charge_cost(consumer, cost_ns);
        self.get_reactor().time.record_uses([(consumer.database_id, cost_ns)]);
        cost
    }

    /// Returns whom the slice has served, and its cost.
    fn run_slice(&mut self, key: usize) -> (Consumer, Duration) {
        let slot = &mut *self.slots[key];
        slot.connection.prefetch_dependencies();
        slot.is_scheduled = false;
        let start = SliceStart {
            time: self.now,
            is_woken: slot.signal.clear_signal(),
            waiter_count: self.queue.count_items(),
        };
        let outcome = if slot.signal.is_cancelled.load(Relaxed) {
            SliceOutcome::Closed
        } else {
            let (connection, mut context) =
                (&mut slot.connection, Context::from_waker(&slot.waker));
            let run = AssertUnwindSafe(|| connection.run_slice(&mut self.io, &mut context, start));
            // A panic closes only its connection.
            catch_unwind(run).unwrap_or(SliceOutcome::Closed)
        };
        let (consumer, (end_time, cost)) =
            (slot.connection.get_consumer(), slot.connection.get_slice_end());
        self.now = self.now.max(end_time);
        match outcome {
            SliceOutcome::Idle => {}
            SliceOutcome::Backlog => {
                slot.is_scheduled = true;
                self.backlog_keys.push(key);
            }
            outcome => self.remove_connection(key, outcome),
        }
        if self.now - self.last_submission_time >= MAX_SUBMISSION_DELAY {
            self.submit_disk_reads();
        }
        (consumer, cost)
    }

    #[cold]
    fn remove_connection(&mut self, key: usize, outcome: SliceOutcome) {
        let mut slot = self.slots.remove(key);
        slot.connection.leave_loop(&mut self.io);
        match outcome {
            SliceOutcome::Migration(reactor_index) => self.loops.send_slot(reactor_index, slot),
            SliceOutcome::Failed(error) => {
                // The send fails only if the accepting task has been cancelled.
                _ = slot.failure.send(Box::new(slot.connection.into_failed(*error)));
            }
            _ => {}
        }
    }

    #[inline]
    fn submit_disk_reads(&mut self) {
        self.last_submission_time = self.now;
        self.io.submit_disk_reads(&mut Context::from_waker(&self.disk_signal.1));
        self.distribute_disk_results();
    }
}

impl Drop for ReadLoop {
    fn drop(&mut self) {
        if self.is_contended {
            self.get_reactor().time.set_private_queue_active(false);
        }
    }
}
