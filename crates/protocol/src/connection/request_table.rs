//! The requests of one client connection, from submission to response.
//!
//! Invariants:
//! - Each class has its own credit and its own queue, and is encoded in submission order. A ping
//!   measures the node, which does not count it, so it waits for no credit.
//! - A sent request holds its credit and its slot until its response arrives, even if the caller
//!   has stopped waiting, because the server still counts it.
//! - A request that times out or is dropped while it is blocked is never sent.
//! - Under overload, a read leaves its queue within `MAX_QUEUE_DELAY`: sent, or refused with
//!   `throttled`. A peer that stalls is not overloaded, so its requests wait for their deadlines.
//! - A queue holds at most `MAX_QUEUE_LENGTH` requests. Commits are exempt, because each depends on
//!   its predecessor; their writers bound them.

use std::{
    collections::VecDeque,
    task::{Poll, Waker},
    time::Duration,
};

use pagestore_types::ApiError;
use slab::Slab;
use tokio::time::Instant;

use crate::{ConnectionLimits, FrameWriter, Request, RequestClass, RequestId, Response};

/// The ids of pings have no slot.
pub(super) const PING_REQUEST_ID: RequestId = RequestId(u64::MAX);

/// A request is overdue after this many ticks.
const OVERDUE_TICK_COUNT: u32 = 3;

/// The slots of a larger burst are freed at the next tick that finds none in use.
const MAX_IDLE_SLOTS: usize = 16;

/// Half of the 100 ms within which an excess read is refused. The server has the other half.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);
const MAX_QUEUE_LENGTH: usize = 1 << 18;

enum Caller {
    Waiting { deadline: Instant, waker: Option<Waker> },
    Ready(Result<Response, ApiError>),
    Gone,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Blocked,
    Sent { record_bytes: usize },
    Finished,
}

struct Slot {
    class: RequestClass,
    caller: Caller,
    progress: Progress,
    /// The ticks since submission.
    tick_count: u32,
}

impl Slot {
    fn deliver_result(&mut self, result: Result<Response, ApiError>) {
        if let Caller::Waiting { waker, .. } = &mut self.caller {
            let waker = waker.take();
            self.caller = Caller::Ready(result);
            if let Some(waker) = waker {
                waker.wake();
            }
        }
    }
}

#[derive(Default)]
struct ClassState {
    sent_count: usize,
    /// The slot index and the submission time of each request that waits for credit.
    queue: VecDeque<(usize, Instant, Request)>,
    /// Whether a request has been sent from `queue` since the last tick.
    has_queue_advanced: bool,
}

/// Tells a standing queue, which responses do not drain, from the backlog of one stall.
struct OverloadDetector {
    last_response_time: Instant,
    standing_duration: Duration,
}

impl OverloadDetector {
    fn new(now: Instant) -> Self {
        Self { last_response_time: now, standing_duration: Duration::ZERO }
    }

    /// Records a response that arrived while reads were queued. Returns whether this is overload.
    fn record_response(&mut self, now: Instant) -> bool {
        let interval = now - std::mem::replace(&mut self.last_response_time, now);
        self.standing_duration += interval.min(MAX_QUEUE_DELAY / 2);
        self.standing_duration >= MAX_QUEUE_DELAY
    }
}

pub(super) struct RequestTable {
    limits: ConnectionLimits,
    /// The request id of a slot is its index plus 1.
    slots: Slab<Slot>,
    classes: [ClassState; RequestClass::ALL.len()],
    /// Restarts whenever a read enters an empty queue.
    overload_detector: OverloadDetector,
    sent_request_count: usize,
    sent_record_bytes: usize,
    /// The time of the ping since which nothing has been received.
    pub ping_time: Option<Instant>,
    /// Encoded frames that the connection's task has not taken yet.
    pub output: FrameWriter,
}

impl RequestTable {
    pub fn new(limits: ConnectionLimits) -> Self {
        Self {
            limits,
            slots: Slab::new(),
            classes: Default::default(),
            overload_detector: OverloadDetector::new(Instant::now()),
            sent_request_count: 0,
            sent_record_bytes: 0,
            ping_time: None,
            output: FrameWriter::new(),
        }
    }

    pub fn has_sent_requests(&self) -> bool {
        self.sent_request_count > 0
    }

    pub fn send_liveness_ping(&mut self) {
        if self.ping_time.is_none() {
            self.ping_time = Some(Instant::now());
            self.output.push_request(PING_REQUEST_ID, &Request::Ping);
        }
    }

    /// Submits a request and returns the index of its slot.
    pub fn insert_request(&mut self, request: &Request, deadline: Instant) -> usize {
        let class = request.get_class();
        let queue_length = self.classes[class as usize].queue.len();
        if queue_length >= MAX_QUEUE_LENGTH && class != RequestClass::Commit {
            let message = format!("{queue_length} requests already wait for the connection");
            return self.insert_failure(ApiError::throttled(message));
        }
        let (caller, progress) = (Caller::Waiting { deadline, waker: None }, Progress::Blocked);
        let index = self.slots.insert(Slot { class, caller, progress, tick_count: 0 });
        if (queue_length == 0 && self.has_credit_for(class, request))
            || matches!(request, Request::Ping)
        {
            self.encode_request(index, request, deadline);
            return index;
        }
        let now = Instant::now();
        if queue_length == 0 && class == RequestClass::Read {
            self.overload_detector = OverloadDetector::new(now);
        }
        self.classes[class as usize].queue.push_back((index, now, request.clone()));
        index
    }

    /// Creates a slot that has already failed.
    pub fn insert_failure(&mut self, error: ApiError) -> usize {
        self.slots.insert(Slot {
            class: RequestClass::Control,
            caller: Caller::Ready(Err(error)),
            progress: Progress::Finished,
            tick_count: 0,
        })
    }

    fn has_credit_for(&self, class: RequestClass, request: &Request) -> bool {
        let record_bytes = request.get_record_bytes();
        self.classes[class as usize].sent_count < self.limits.get_class_credit()
            && self.sent_request_count < self.limits.max_requests_in_flight.max(1)
            && (record_bytes == 0
                || self.sent_record_bytes == 0
                || self.sent_record_bytes + record_bytes <= self.limits.max_bytes_in_flight)
    }

    fn encode_request(&mut self, index: usize, request: &Request, deadline: Instant) {
        let (slot, record_bytes) = (&mut self.slots[index], request.get_record_bytes());
        slot.progress = Progress::Sent { record_bytes };
        self.classes[slot.class as usize].sent_count += 1;
        self.sent_request_count += 1;
        self.sent_record_bytes += record_bytes;
        let request_id = RequestId(index as u64 + 1);
        let Request::ReadPages(read) = request else {
            return self.output.push_request(request_id, request);
        };
        let deadline_ms =
            u32::try_from((deadline - Instant::now()).as_millis()).unwrap_or(u32::MAX);
        self.output.push_read(request_id, read, Some(deadline_ms));
    }

    /// Delivers a response and spends the returned credit. It fails if no such request is in
    /// flight.
    pub fn complete_request(
        &mut self,
        request_id: RequestId,
        result: Result<Response, ApiError>,
    ) -> Result<(), ApiError> {
        let index = request_id.0.wrapping_sub(1) as usize;
        let Some(&Slot { class, progress: Progress::Sent { record_bytes }, .. }) =
            self.slots.get(index)
        else {
            return Err(ApiError::unavailable(format!(
                "response has request_id {}, which is not in flight",
                request_id.0
            )));
        };
        self.classes[class as usize].sent_count -= 1;
        self.sent_request_count -= 1;
        self.sent_record_bytes -= record_bytes;
        self.slots[index].deliver_result(result);
        self.finish_slot(index);
        if class == RequestClass::Read && !self.classes[class as usize].queue.is_empty() {
            let now = Instant::now();
            if self.overload_detector.record_response(now) {
                self.refuse_delayed_reads(now);
            }
        }
        self.send_blocked_requests();
        Ok(())
    }

    fn refuse_delayed_reads(&mut self, now: Instant) {
        while let Some((index, ..)) = (self.classes[RequestClass::Read as usize].queue)
            .pop_front_if(|(_, submit_time, _)| now - *submit_time >= MAX_QUEUE_DELAY)
        {
            self.slots[index].deliver_result(Err(ApiError::throttled(format!(
                "the read was not sent within {MAX_QUEUE_DELAY:?}: the connection has {} in flight",
                self.limits.get_class_credit()
            ))));
            self.finish_slot(index);
        }
    }

    fn send_blocked_requests(&mut self) {
        for class in RequestClass::ALL {
            while let Some(&(index, _, ref request)) = self.classes[class as usize].queue.front() {
                let deadline = match self.slots[index].caller {
                    Caller::Waiting { .. } if !self.has_credit_for(class, request) => break,
                    Caller::Waiting { deadline, .. } => Some(deadline),
                    Caller::Ready(_) | Caller::Gone => None,
                };
                let state = &mut self.classes[class as usize];
                state.has_queue_advanced |= deadline.is_some();
                match state.queue.pop_front().zip(deadline) {
                    Some(((.., request), deadline)) => {
                        self.encode_request(index, &request, deadline)
                    }
                    None => self.finish_slot(index),
                }
            }
        }
    }

    fn finish_slot(&mut self, index: usize) {
        self.slots[index].progress = Progress::Finished;
        if matches!(self.slots[index].caller, Caller::Gone) {
            self.slots.remove(index);
        }
    }

    /// Takes the result of a slot, after which `index` is invalid.
    pub fn poll_result(&mut self, index: usize, waker: &Waker) -> Poll<Result<Response, ApiError>> {
        if let Caller::Waiting { waker: stored_waker, .. } = &mut self.slots[index].caller {
            match stored_waker {
                Some(stored_waker) => stored_waker.clone_from(waker),
                None => *stored_waker = Some(waker.clone()),
            }
            return Poll::Pending;
        }
        Poll::Ready(self.release_slot(index).expect("a caller that is not waiting is ready"))
    }

    pub fn is_overdue(&self, index: usize) -> bool {
        self.slots[index].tick_count >= OVERDUE_TICK_COUNT
    }

    /// Ends the caller's interest in a slot, and returns the result if there is one.
    pub fn release_slot(&mut self, index: usize) -> Option<Result<Response, ApiError>> {
        let slot = &mut self.slots[index];
        let caller = std::mem::replace(&mut slot.caller, Caller::Gone);
        if slot.progress == Progress::Finished {
            self.slots.remove(index);
        }
        match caller {
            Caller::Ready(result) => Some(result),
            Caller::Waiting { .. } | Caller::Gone => None,
        }
    }

    /// Fails the requests whose deadline has passed, and wakes the callers of overdue ones.
    ///
    /// Those in a queue that advances are not woken. Waking a long backlog at every tick would take
    /// the CPU time that is needed to drain it.
    pub fn handle_tick(&mut self, now: Instant, address: &str) {
        if self.slots.is_empty() && self.slots.capacity() > MAX_IDLE_SLOTS {
            self.slots = Slab::new();
            self.classes = Default::default();
        }
        let has_queue_advanced =
            self.classes.each_mut().map(|state| std::mem::take(&mut state.has_queue_advanced));
        for (_, slot) in &mut self.slots {
            slot.tick_count = slot.tick_count.saturating_add(1);
            let Caller::Waiting { deadline, waker } = &slot.caller else { continue };
            if *deadline <= now {
                let message = format!("{address} did not respond before the request's deadline");
                slot.deliver_result(Err(ApiError::unavailable(message)));
            } else if let Some(waker) = waker
                && slot.tick_count >= OVERDUE_TICK_COUNT
                && !(slot.progress == Progress::Blocked && has_queue_advanced[slot.class as usize])
            {
                waker.wake_by_ref();
            }
        }
        self.send_blocked_requests();
    }

    /// Fails all unfinished requests, because the connection has ended.
    pub fn fail_requests(&mut self, error: &ApiError) {
        self.classes = Default::default();
        self.output = FrameWriter::new();
        self.slots.retain(|_, slot| {
            slot.deliver_result(Err(error.clone()));
            slot.progress = Progress::Finished;
            !matches!(slot.caller, Caller::Gone)
        });
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::{
            Arc,
            atomic::{AtomicUsize, Ordering::Relaxed},
        },
        task::Wake,
        time::Duration,
    };

    use pagestore_types::DatabaseId;

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn overdue_requests_in_a_queue_are_woken_only_while_it_does_not_advance() {
        let (now, counter) = (Instant::now(), Arc::new(WakeCounter::default()));
        let request = Request::GetStatus { database_id: DatabaseId(1) };
        let limits = ConnectionLimits { max_requests_in_flight: 1, ..Default::default() };
        let mut table = RequestTable::new(limits);
        for _ in 0..10 {
            let index = table.insert_request(&request, now + Duration::from_secs(60));
            assert!(table.poll_result(index, &counter.clone().into()).is_pending());
        }
        let count_woken = |table: &mut RequestTable| {
            counter.0.store(0, Relaxed);
            table.handle_tick(now, "server");
            counter.0.load(Relaxed)
        };
        assert_eq!([(); 3].map(|()| count_woken(&mut table)), [0, 0, 10]);
        table.complete_request(RequestId(1), Ok(Response::Pong)).unwrap();
        assert_eq!([(); 2].map(|()| count_woken(&mut table)), [1, 9]);
    }
}
