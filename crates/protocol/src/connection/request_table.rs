//! The requests of one client connection, from submission to response.
//!
//! Invariants:
//! - Commits are encoded in submission order, and so are the other requests. One that exceeds the
//!   credit window waits in its queue, which is separate so that reads pass blocked commits.
//! - The two queues take turns at returned credit, so a backlog in one cannot starve the other.
//! - A sent request holds its credit and its slot until its response arrives, even if the caller
//!   has stopped waiting, because the server still counts it.
//! - A request that times out or is dropped while it is blocked is never sent.
//! - The queues hold one entry per call of `Connection::send`, so its callers bound them.

use std::{
    collections::VecDeque,
    task::{Poll, Waker},
};

use pagestore_types::ApiError;
use slab::Slab;
use tokio::time::Instant;

use crate::{ConnectionLimits, FrameWriter, Request, RequestId, Response};

/// The ids of pings have no slot.
pub(super) const PING_REQUEST_ID: RequestId = RequestId(u64::MAX);

/// A request is overdue after this many ticks.
const OVERDUE_TICK_COUNT: u32 = 3;

/// The slots of a larger burst are freed at the next tick that finds none in use.
const MAX_IDLE_SLOTS: usize = 16;

enum Caller {
    Waiting { deadline: Instant, waker: Option<Waker> },
    Ready(Result<Response, ApiError>),
    Gone,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Blocked { queue_index: usize },
    Sent { record_bytes: usize },
    Finished,
}

struct Slot {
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

pub(super) struct RequestTable {
    limits: ConnectionLimits,
    /// The request id of a slot is its index plus 1.
    slots: Slab<Slot>,
    /// Requests other than commits, then commits.
    blocked_queues: [VecDeque<(usize, Request)>; 2],
    /// For each queue, whether a request has left it since the last tick.
    has_queue_advanced: [bool; 2],
    /// The queue that was first offered the credit returned last.
    preferred_queue_index: usize,
    sent_request_count: usize,
    sent_record_bytes: usize,
    /// Encoded frames that the connection's task has not taken yet.
    pub output: FrameWriter,
}

impl RequestTable {
    pub fn new(limits: ConnectionLimits) -> Self {
        Self {
            limits,
            slots: Slab::new(),
            blocked_queues: Default::default(),
            has_queue_advanced: [false; 2],
            preferred_queue_index: 0,
            sent_request_count: 0,
            sent_record_bytes: 0,
            output: FrameWriter::new(),
        }
    }

    pub fn has_sent_requests(&self) -> bool {
        self.sent_request_count > 0
    }

    /// Submits a request and returns the index of its slot.
    pub fn insert_request(&mut self, request: &Request, deadline: Instant) -> usize {
        let caller = Caller::Waiting { deadline, waker: None };
        let queue_index = usize::from(matches!(request, Request::Commit(_)));
        let progress = Progress::Blocked { queue_index };
        let index = self.slots.insert(Slot { caller, progress, tick_count: 0 });
        if self.blocked_queues[queue_index].is_empty() && self.has_credit_for(request) {
            self.encode_request(index, request);
        } else {
            self.blocked_queues[queue_index].push_back((index, request.clone()));
        }
        index
    }

    /// Creates a slot that has already failed.
    pub fn insert_failure(&mut self, error: ApiError) -> usize {
        self.slots.insert(Slot {
            caller: Caller::Ready(Err(error)),
            progress: Progress::Finished,
            tick_count: 0,
        })
    }

    fn has_credit_for(&self, request: &Request) -> bool {
        let record_bytes = request.get_record_bytes();
        self.sent_request_count < self.limits.max_requests_in_flight.max(1)
            && (record_bytes == 0
                || self.sent_record_bytes == 0
                || self.sent_record_bytes + record_bytes <= self.limits.max_bytes_in_flight)
    }

    fn encode_request(&mut self, index: usize, request: &Request) {
        let record_bytes = request.get_record_bytes();
        self.slots[index].progress = Progress::Sent { record_bytes };
        self.sent_request_count += 1;
        self.sent_record_bytes += record_bytes;
        self.output.push_request(RequestId(index as u64 + 1), request);
    }

    /// Delivers a response and spends the returned credit. It fails if no such request is in
    /// flight.
    pub fn complete_request(
        &mut self,
        request_id: RequestId,
        result: Result<Response, ApiError>,
    ) -> Result<(), ApiError> {
        let index = request_id.0.wrapping_sub(1) as usize;
        let Some(Progress::Sent { record_bytes }) = self.slots.get(index).map(|slot| slot.progress)
        else {
            return Err(ApiError::unavailable(format!(
                "response has request_id {}, which is not in flight",
                request_id.0
            )));
        };
        self.sent_request_count -= 1;
        self.sent_record_bytes -= record_bytes;
        self.slots[index].deliver_result(result);
        self.finish_slot(index);
        self.send_blocked_requests();
        Ok(())
    }

    fn send_blocked_requests(&mut self) {
        self.preferred_queue_index ^= 1;
        for queue_index in [self.preferred_queue_index, self.preferred_queue_index ^ 1] {
            self.send_blocked_queue(queue_index);
        }
    }

    fn send_blocked_queue(&mut self, queue_index: usize) {
        while let Some((index, request)) = self.blocked_queues[queue_index].pop_front() {
            if !matches!(self.slots[index].caller, Caller::Waiting { .. }) {
                self.finish_slot(index);
            } else if self.has_credit_for(&request) {
                self.has_queue_advanced[queue_index] = true;
                self.encode_request(index, &request);
            } else {
                self.blocked_queues[queue_index].push_front((index, request));
                return;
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
            self.blocked_queues = Default::default();
        }
        let has_queue_advanced = std::mem::take(&mut self.has_queue_advanced);
        for (_, slot) in &mut self.slots {
            slot.tick_count = slot.tick_count.saturating_add(1);
            let Caller::Waiting { deadline, waker } = &slot.caller else { continue };
            if *deadline <= now {
                let message = format!("{address} did not respond before the request's deadline");
                slot.deliver_result(Err(ApiError::unavailable(message)));
            } else if let Some(waker) = waker
                && slot.tick_count >= OVERDUE_TICK_COUNT
                && !matches!(slot.progress, Progress::Blocked { queue_index } if has_queue_advanced[queue_index])
            {
                waker.wake_by_ref();
            }
        }
        self.send_blocked_requests();
    }

    /// Fails all unfinished requests, because the connection has ended.
    pub fn fail_requests(&mut self, error: &ApiError) {
        self.blocked_queues = Default::default();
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

    use pagestore_types::{Commit, DatabaseId, Lsn, WriterEpoch};

    use super::*;
    use crate::CommitRequest;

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

    #[test]
    fn commits_and_other_requests_share_returned_credit() {
        let (database_id, deadline) = (DatabaseId(1), Instant::now());
        let commit = Request::Commit(CommitRequest {
            database_id,
            epoch: WriterEpoch(1),
            is_pipelined: false,
            part_count: 0,
            commit: Commit { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 0, batches: vec![] },
        });
        let limits = ConnectionLimits { max_requests_in_flight: 1, ..Default::default() };
        let mut table = RequestTable::new(limits);
        for request in [Request::GetStatus { database_id }, commit] {
            for _ in 0..3 {
                table.insert_request(&request, deadline);
            }
        }
        // Completing a request that has not been sent fails.
        for request_id in [1, 4, 2, 5, 3, 6] {
            table.complete_request(RequestId(request_id), Ok(Response::Pong)).unwrap();
        }
    }
}
