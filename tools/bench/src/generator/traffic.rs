//! The timed path of one generator thread: from an arrival to its sample.
//!
//! Invariants:
//! - An arrival never waits for an earlier operation, and its latency counts from its own time.
//! - A commit enters the sender's log and the writer's queue in one step, so both have one order.
//! - No `RefCell` borrow is held across an await.

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::{BinaryHeap, HashMap, binary_heap::PeekMut},
    rc::Rc,
    sync::{Arc, atomic::Ordering},
};

use pagestore_client::{ApiError, ErrorCode};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio_util::task::TaskTracker;

use super::{
    LiveStatistics,
    database::{DatabaseHistory, LiveDatabase},
    pacer::Pacer,
    record_duration,
    selection::ReadSelection,
};
use crate::{
    arrivals::ArrivalProcess,
    context::{RunContext, ViolationKind},
    measurements::{LatencySample, UnsampledCounts},
    plan::Plan,
    verification::PageSample,
    workload::OperationKind,
};

/// The most arrivals that are handled before the sockets are polled.
const MAX_ARRIVALS_PER_BATCH: usize = 128;

pub(crate) struct Traffic {
    pub context: Arc<RunContext>,
    pub databases: RefCell<HashMap<usize, Rc<LiveDatabase>>>,
    /// One entry per stream.
    pub unsampled_counts: RefCell<Vec<UnsampledCounts>>,
    statistics: Arc<Mutex<LiveStatistics>>,
    operations: TaskTracker,
}

/// The next arrival of each process, earliest first.
pub(crate) struct Schedule {
    processes: Vec<ArrivalProcess>,
    /// The bits of a non-negative time order as the time does.
    next_arrivals: BinaryHeap<Reverse<(u64, usize)>>,
}

impl Schedule {
    pub fn new(plan: &Plan, slot_indexes: &[usize]) -> Self {
        let mut schedule = Self { processes: Vec::new(), next_arrivals: BinaryHeap::new() };
        for &slot_index in slot_indexes {
            for &stream_index in plan.list_streams(slot_index) {
                let mut process = ArrivalProcess::new(plan, stream_index, slot_index);
                if let Some(time_s) = process.draw_next_time(plan) {
                    schedule
                        .next_arrivals
                        .push(Reverse((time_s.to_bits(), schedule.processes.len())));
                    schedule.processes.push(process);
                }
            }
        }
        schedule
    }

    /// Removes the earliest arrival, and returns its time, stream index and slot index.
    pub fn pop_arrival(&mut self, plan: &Plan) -> Option<(f64, usize, usize)> {
        let Reverse((time_bits, process_index)) = self.next_arrivals.pop()?;
        let process = &mut self.processes[process_index];
        if let Some(next_time_s) = process.draw_next_time(plan) {
            self.next_arrivals.push(Reverse((next_time_s.to_bits(), process_index)));
        }
        Some((f64::from_bits(time_bits), process.stream_index, process.slot_index))
    }
}

/// An operation in flight.
struct Operation {
    database: Rc<LiveDatabase>,
    stream_index: usize,
    intended_time_s: f64,
    is_first: bool,
    item_count: usize,
    byte_count: usize,
}

enum SkipReason {
    Absent,
    MaxInFlight,
}

impl Traffic {
    pub fn new(context: Arc<RunContext>, statistics: Arc<Mutex<LiveStatistics>>) -> Self {
        let unsampled_counts = vec![UnsampledCounts::default(); context.plan.streams.len()].into();
        let (databases, operations) = Default::default();
        Self { context, databases, unsampled_counts, statistics, operations }
    }

    /// Handles every arrival of `schedule`, and waits for the operations to end.
    pub async fn run_schedule(self: Rc<Self>, mut schedule: Schedule, pacer: Pacer) {
        let mut page_buffer = Vec::new();
        while let Some(next_time_s) = self.handle_due_arrivals(&mut schedule, &mut page_buffer) {
            pacer.wait_at_most(next_time_s - self.context.clock.get_time()).await;
        }
        self.operations.close();
        self.operations.wait().await;
    }

    /// Returns the time of the next arrival.
    fn handle_due_arrivals(
        self: &Rc<Self>,
        schedule: &mut Schedule,
        page_buffer: &mut Vec<u32>,
    ) -> Option<f64> {
        let plan = &self.context.plan;
        let now_s = self.context.clock.get_time();
        for _ in 0..MAX_ARRIVALS_PER_BATCH {
            let mut earliest = schedule.next_arrivals.peek_mut()?;
            let Reverse((time_bits, process_index)) = *earliest;
            let time_s = f64::from_bits(time_bits);
            if time_s > now_s {
                break;
            }
            let process = &mut schedule.processes[process_index];
            let mut next_time_s = process.draw_next_time(plan);
            if let Err(reason) = self.start_operation(process, (time_s, now_s), page_buffer) {
                // Nothing completes during this batch, so the other due arrivals are skipped too.
                let mut skipped_count = 1;
                while next_time_s.is_some_and(|time_s| time_s <= now_s) {
                    next_time_s = process.draw_next_time(plan);
                    skipped_count += 1;
                }
                let counts = &mut self.unsampled_counts.borrow_mut()[process.stream_index];
                match reason {
                    SkipReason::Absent => counts.skipped_absent += skipped_count,
                    SkipReason::MaxInFlight => counts.skipped_max_in_flight += skipped_count,
                }
            }
            match next_time_s {
                Some(time_s) => *earliest = Reverse((time_s.to_bits(), process_index)),
                None => drop(PeekMut::pop(earliest)),
            }
        }
        schedule.next_arrivals.peek().map(|&Reverse((time_bits, _))| f64::from_bits(time_bits))
    }

    fn start_operation(
        self: &Rc<Self>,
        &ArrivalProcess { stream_index, slot_index, .. }: &ArrivalProcess,
        (time_s, now_s): (f64, f64),
        page_buffer: &mut Vec<u32>,
    ) -> Result<(), SkipReason> {
        let plan = &self.context.plan;
        let database = self.find_database(slot_index).ok_or(SkipReason::Absent)?;
        database.activity.latest_arrival_bits.store(time_s.to_bits(), Ordering::Relaxed);
        let stream = &plan.workload.streams[stream_index];
        let DatabaseHistory { log, streams, .. } = &mut *database.history.borrow_mut();
        let state = &mut streams[plan.streams[stream_index].index_in_group];
        if stream.max_in_flight.is_some_and(|limit| state.in_flight_count >= limit) {
            return Err(SkipReason::MaxInFlight);
        }
        // `submit_commit` would refuse it too, but the log cannot take a commit back.
        if stream.accepts_refusals
            && stream.operation == OperationKind::Commit
            && database.writer.get_buffered_bytes() >= plan.workload.get_writer_buffer_bytes()
        {
            state.samples.refusals.push(LatencySample::new(time_s, now_s));
            return Ok(());
        }
        state.in_flight_count += 1;
        let is_first = !std::mem::replace(&mut state.has_started, true);
        let create_operation = |item_count, byte_count| Operation {
            database: database.clone(),
            stream_index,
            intended_time_s: time_s,
            is_first,
            item_count,
            byte_count,
        };

        let traffic = self.clone();
        if stream.operation == OperationKind::Read {
            let verify_fraction = plan.workload.verify_fraction;
            let read = state.selector.select_read(stream, log, (time_s, now_s), verify_fraction);
            let page_count = read.page_count as usize;
            let operation =
                create_operation(page_count, page_count * plan.workload.page_size.as_usize());
            self.operations.spawn_local(async move { traffic.read_pages(operation, read).await });
            return Ok(());
        }
        state.selector.select_commit(stream, log, time_s, page_buffer);
        let commit = log.append_commit(Some(stream_index), page_buffer);
        let operation = create_operation(page_buffer.len(), commit.get_byte_count());
        let lsn = commit.lsn;
        self.record_send_lag(time_s);
        let acknowledgement = database.writer.submit_commit(commit);
        self.operations.spawn_local(async move {
            let result = async { acknowledgement?.await }.await;
            let completion_time_s = traffic.finish_operation(&operation, result.as_ref().err());
            let Ok(durable_lsn) = result else { return };
            operation
                .database
                .history
                .borrow_mut()
                .log
                .mark_durable(durable_lsn, completion_time_s);
            if durable_lsn < lsn {
                traffic.context.violations.record(ViolationKind::DurableLsnDecreased, || {
                    let name = traffic.describe_operation(&operation);
                    format!("{name}: the commit at lsn {lsn} got durable_lsn {durable_lsn}")
                });
            }
        });
        Ok(())
    }

    /// Returns the database in a slot. A deleted one is removed, which closes its connection.
    fn find_database(&self, slot_index: usize) -> Option<Rc<LiveDatabase>> {
        let mut databases = self.databases.borrow_mut();
        let database =
            databases.get(&slot_index).filter(|database| !database.is_deleted()).cloned();
        if database.is_none() {
            databases.remove(&slot_index);
        }
        database
    }

    async fn read_pages(&self, operation: Operation, read: ReadSelection) {
        let pages: SmallVec<[u64; 1]> = read.list_pages().map(u64::from).collect();
        let lsn = read.version.lsn;
        self.record_send_lag(operation.intended_time_s);
        let accepts_refusals =
            self.context.plan.workload.streams[operation.stream_index].accepts_refusals;
        let handle = operation.database.handle.with_retry_budget(accepts_refusals);
        let result = handle.read_pages(&pages, lsn).await;
        if accepts_refusals
            && result.as_ref().is_err_and(|error| error.code == ErrorCode::Throttled)
        {
            return self.record_refusal(&operation);
        }
        self.finish_operation(&operation, result.as_ref().err());
        if let (true, Ok(reply)) = (read.is_verified, result) {
            let contents = read.list_pages().zip(reply.iter());
            let samples = contents.map(|(page, content)| PageSample::new(page, lsn, content));
            operation.database.history.borrow_mut().page_samples.extend(samples);
        }
    }

    fn record_refusal(&self, operation: &Operation) {
        let RunContext { plan, clock, .. } = &*self.context;
        let mut history = operation.database.history.borrow_mut();
        let state = &mut history.streams[plan.streams[operation.stream_index].index_in_group];
        state.in_flight_count -= 1;
        state
            .samples
            .refusals
            .push(LatencySample::new(operation.intended_time_s, clock.get_time()));
    }

    /// Records the outcome of an operation, and returns the time of its completion.
    fn finish_operation(&self, operation: &Operation, error: Option<&ApiError>) -> f64 {
        let RunContext { plan, clock, violations, .. } = &*self.context;
        let now_s = clock.get_time();
        let latency_s = now_s - operation.intended_time_s;
        let stream_index = operation.stream_index;
        // The client returns a retryable error only when its timeout has elapsed. Such an
        // operation gives a sample, so that a timeout cannot improve a percentile.
        let failure = error.filter(|error| !error.is_retryable());
        if let Some(error) = failure {
            let counts = &mut self.unsampled_counts.borrow_mut()[stream_index];
            if error.code == ErrorCode::DatabaseNotFound
                && operation.database.activity.is_delete_started.load(Ordering::SeqCst)
            {
                counts.not_found_after_delete += 1;
            } else {
                counts.failed += 1;
                violations.record(ViolationKind::NonRetryableError, || {
                    format!("{}: {error}", self.describe_operation(operation))
                });
            }
        } else if error.is_some() || latency_s > plan.workload.request_timeout_s {
            violations.record(ViolationKind::Timeout, || {
                let cause = error.map_or("completed".to_owned(), ApiError::to_string);
                format!("{}: after {latency_s:.1} s: {cause}", self.describe_operation(operation))
            });
        }

        let mut history = operation.database.history.borrow_mut();
        let state = &mut history.streams[plan.streams[stream_index].index_in_group];
        state.in_flight_count -= 1;
        if failure.is_none() {
            let sample = LatencySample::new(operation.intended_time_s, now_s);
            state.samples.samples.push(sample);
            if operation.is_first {
                state.samples.first_sample = Some(sample);
            }
            let mut statistics = self.statistics.lock();
            match plan.workload.streams[stream_index].operation {
                OperationKind::Read => record_duration(&mut statistics.reads, latency_s),
                OperationKind::Commit => record_duration(&mut statistics.commits, latency_s),
            }
        }
        if error.is_none() {
            state.samples.item_count += operation.item_count as u64;
            state.samples.byte_count += operation.byte_count as u64;
        }
        now_s
    }

    fn record_send_lag(&self, intended_time_s: f64) {
        let lag_s = self.context.clock.get_time() - intended_time_s;
        record_duration(&mut self.statistics.lock().send_lag, lag_s);
    }

    fn describe_operation(&self, operation: &Operation) -> String {
        let plan = &self.context.plan;
        format!(
            "{} on {} (id {}) at {:.3} s",
            plan.workload.streams[operation.stream_index].name,
            plan.format_slot(operation.database.history.borrow().slot_index),
            operation.database.activity.id,
            operation.intended_time_s
        )
    }
}
