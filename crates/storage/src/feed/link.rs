//! The owner's end of the connection to one other server, which carries the feeds of many databases.
//!
//! Invariants:
//! - Queuing never waits. Without memory a commit is dropped, which the follower sees as a gap. No other
//!   message is dropped unless the link is closed.
//! - A grant is queued like any other message, so a lease that outlasts a message's
//!   [`Delivery::deadline`] reaches only a server that has handled that message.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_manifest::FOLLOWER_LEASE_DURATION;
use pagestore_types::{Commit, DatabaseId, FollowerCandidate, Lsn, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout, timeout_at},
};

use super::message::{
    DatabaseEvent, FeedControl, FeedMessage, FollowerReport, FollowerStatus, LeaseGrant,
    LeaseRequest,
};
use crate::view::DatabaseView;

/// Messages that are not urgent wait this long for others, and so does the notice of a durable LSN.
const BATCH_DELAY: Duration = Duration::from_millis(1);
/// While sent commits do not become durable, their LSNs are checked at doubling intervals up to this.
const MAX_NOTICE_DELAY: Duration = Duration::from_millis(16);
/// What a queued commit occupies besides its records.
const COMMIT_OVERHEAD_BYTES: u64 = 192;
/// A larger commit may use only half of the backlog that a smaller one may.
const MAX_SMALL_COMMIT_BYTES: u64 = 8 << 10;

/// What the links of one server share.
#[derive(Default)]
pub(crate) struct LinkServices {
    pub max_backlog_bytes: u64,
    pub backlog_bytes: AtomicU64,
    /// Whether a commit can become durable within [`BATCH_DELAY`].
    pub has_fast_commits: AtomicBool,
    pub sent_bytes: AtomicU64,
    pub dropped_commit_count: AtomicU64,
}

struct FedDatabase {
    view: Arc<DatabaseView>,
    /// The last commit that was queued or dropped.
    admitted_lsn: Lsn,
    notified_lsn: Lsn,
    /// `None` once the other server has reported that it has no follower.
    status: Option<FollowerStatus>,
}

#[derive(Default)]
struct LinkState {
    is_closed: bool,
    has_report: bool,
    queue: Vec<FeedMessage>,
    /// The commits in `queue`, and those of the batch that is being sent.
    queued_bytes: u64,
    sending_bytes: u64,
    is_urgent: bool,
    /// The sender waits without a timer.
    is_sender_idle: bool,
    databases: FxHashMap<DatabaseId, FedDatabase>,
    /// The databases whose `notified_lsn` is below their `admitted_lsn`.
    unconfirmed_ids: Vec<DatabaseId>,
    notice_time: Option<Instant>,
    lease_request: Option<LeaseRequest>,
    /// No lease that has been queued lasts longer.
    lease_deadline: Option<Instant>,
    barrier_number: u64,
}

impl LinkState {
    fn collect_notices(&mut self) {
        let mut notices = Vec::new();
        self.unconfirmed_ids.retain(|id| {
            let Some(database) = self.databases.get_mut(id) else { return false };
            let lsn = database.view.get_durable_lsn();
            if lsn > std::mem::replace(&mut database.notified_lsn, lsn) {
                notices.push((*id, lsn));
            }
            lsn < database.admitted_lsn
        });
        if !notices.is_empty() {
            self.queue.push(FeedMessage::Durable(notices));
        }
    }

    fn raise_admitted_lsn(&mut self, database_id: DatabaseId, lsn: Lsn) {
        if let Some(database) = self.databases.get_mut(&database_id)
            && lsn > database.admitted_lsn
            && std::mem::replace(&mut database.admitted_lsn, lsn) <= database.notified_lsn
        {
            self.unconfirmed_ids.push(database_id);
        }
    }
}

/// The server runs its connection: it sends [`Self::take_batch`], and passes on the reports.
pub struct FollowerLink {
    pub peer: FollowerCandidate,
    services: Arc<LinkServices>,
    state: Mutex<LinkState>,
    send_signal: Notify,
    /// The last acknowledged barrier. It is also marked as changed when a status changes.
    progress: watch::Sender<u64>,
}

/// The messages that a link had queued at some time.
#[derive(Clone)]
pub(super) struct Delivery {
    progress: watch::Receiver<u64>,
    barrier_number: u64,
    /// After this, the server has either handled them or has no lease.
    deadline: Instant,
}

impl Delivery {
    pub fn is_settled(&self) -> bool {
        *self.progress.borrow() >= self.barrier_number || Instant::now() >= self.deadline
    }

    pub async fn wait_until_settled(mut self) {
        let is_acknowledged = |number: &u64| *number >= self.barrier_number;
        let acknowledgement = async {
            // The end of the link does not end its lease.
            if self.progress.wait_for(is_acknowledged).await.is_err() {
                std::future::pending().await
            }
        };
        _ = timeout_at(self.deadline, acknowledgement).await;
    }
}

impl FollowerLink {
    pub(crate) fn new(peer: FollowerCandidate, services: Arc<LinkServices>) -> Arc<Self> {
        let (state, send_signal, progress) = Default::default();
        Arc::new(Self { peer, services, state, send_signal, progress })
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Returns whether the other server has answered, and the link is still open.
    pub(crate) fn is_connected(&self) -> bool {
        let state = self.state.lock();
        state.has_report && !state.is_closed
    }

    pub(crate) fn has_lease(&self) -> bool {
        self.state.lock().lease_deadline > Some(Instant::now())
    }

    /// Closes the link if it feeds no follower, and has no unsent message or unacknowledged barrier.
    pub(crate) fn close_if_unused(&self) {
        let state = self.state.lock();
        let is_acknowledged = *self.progress.borrow() == state.barrier_number;
        if state.databases.is_empty() && state.queue.is_empty() && is_acknowledged {
            drop(state);
            self.close_link();
        }
    }

    pub(super) fn get_backlog_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.queued_bytes + state.sending_bytes
    }

    pub(crate) fn get_status(&self, database_id: DatabaseId) -> Option<FollowerStatus> {
        self.state.lock().databases.get(&database_id)?.status
    }

    /// Returns once the status of the database's follower meets `condition`, or there is no follower.
    pub(crate) async fn wait_for_status(
        &self,
        database_id: DatabaseId,
        condition: impl Fn(FollowerStatus) -> bool,
    ) {
        let mut progress = self.progress.subscribe();
        while self.get_status(database_id).is_some_and(|status| !condition(status)) {
            _ = progress.changed().await;
        }
    }

    fn push_message(&self, state: &mut LinkState, message: FeedMessage, is_urgent: bool) {
        if !state.is_closed {
            state.queue.push(message);
            self.wake_sender(state, is_urgent);
        }
    }

    fn wake_sender(&self, state: &mut LinkState, is_urgent: bool) {
        let becomes_urgent = is_urgent && !std::mem::replace(&mut state.is_urgent, true);
        if std::mem::take(&mut state.is_sender_idle) || becomes_urgent {
            self.send_signal.notify_one();
        }
    }

    fn push_control(&self, state: &mut LinkState, control: FeedControl) {
        self.push_message(state, FeedMessage::Control(Box::new(control)), false);
    }

    pub(super) fn push_event(&self, database_id: DatabaseId, event: DatabaseEvent) {
        self.push_control(&mut self.state.lock(), FeedControl::Database(database_id, event));
    }

    pub(super) fn add_database(&self, database_id: DatabaseId, view: Arc<DatabaseView>) {
        let (admitted_lsn, notified_lsn, status) = (Lsn::ZERO, Lsn::ZERO, Some(Default::default()));
        let mut state = self.state.lock();
        if !state.is_closed {
            let database = FedDatabase { view, admitted_lsn, notified_lsn, status };
            state.databases.insert(database_id, database);
        }
    }

    /// Queues the last notice and the last event of a database.
    pub(super) fn remove_database(&self, database_id: DatabaseId, event: DatabaseEvent) {
        let mut state = self.state.lock();
        if let Some(database) = state.databases.remove(&database_id) {
            let notice = vec![(database_id, database.view.get_durable_lsn())];
            self.push_message(&mut state, FeedMessage::Durable(notice), false);
        }
        self.push_control(&mut state, FeedControl::Database(database_id, event));
    }

    /// Has the durable LSN of the database reported until it reaches `lsn`.
    pub(super) fn track_lsn(&self, database_id: DatabaseId, lsn: Lsn) {
        let mut state = self.state.lock();
        state.raise_admitted_lsn(database_id, lsn);
        self.wake_sender(&mut state, false);
    }

    /// An urgent commit is sent at once, so that it arrives before its acknowledgement does.
    pub(super) fn push_commit(
        &self,
        database_id: DatabaseId,
        commit: &Arc<Commit>,
        time: Timestamp,
        is_urgent: bool,
    ) {
        let (services, mut state) = (&*self.services, self.state.lock());
        if state.is_closed {
            return;
        }
        state.raise_admitted_lsn(database_id, commit.lsn);
        let byte_count = commit.get_byte_count() as u64 + COMMIT_OVERHEAD_BYTES;
        // A link may hold as much as is still free, so stalled links leave memory for the others.
        let free_bytes =
            services.max_backlog_bytes.saturating_sub(services.backlog_bytes.load(Relaxed));
        let limit_bytes = free_bytes / if byte_count > MAX_SMALL_COMMIT_BYTES { 2 } else { 1 };
        if byte_count > super::MAX_FED_COMMIT_BYTES
            || state.queued_bytes + state.sending_bytes + byte_count > limit_bytes
        {
            services.dropped_commit_count.fetch_add(1, Relaxed);
            return self.wake_sender(&mut state, false);
        }
        state.queued_bytes += byte_count;
        services.backlog_bytes.fetch_add(byte_count, Relaxed);
        let message = FeedMessage::Commit { database_id, commit: commit.clone(), time };
        self.push_message(
            &mut state,
            message,
            is_urgent && services.has_fast_commits.load(Relaxed),
        );
    }

    pub(super) fn push_barrier(&self) -> Delivery {
        let mut state = self.state.lock();
        state.barrier_number += 1;
        let barrier_number = state.barrier_number;
        self.push_control(&mut state, FeedControl::Barrier(barrier_number));
        let deadline = state.lease_deadline.unwrap_or_else(Instant::now);
        Delivery { progress: self.progress.subscribe(), barrier_number, deadline }
    }

    pub(crate) fn take_lease_request(&self) -> Option<LeaseRequest> {
        self.state.lock().lease_request.take()
    }

    /// The commit log must have confirmed its owner after `request` was taken.
    pub(crate) fn grant_lease(&self, request: LeaseRequest) {
        let mut state = self.state.lock();
        if !state.is_closed {
            state.lease_deadline = Some(Instant::now() + FOLLOWER_LEASE_DURATION);
            let read_debts = (state.databases.iter())
                .filter_map(|(&id, database)| Some((id, database.view.read_limit.export_debt()?)))
                .collect();
            let grant = LeaseGrant { request, read_debts };
            self.push_control(&mut state, FeedControl::LeaseGrant(grant));
        }
    }

    /// Waits for messages. The previous batch must have been sent. Returns `None` once the link is closed.
    pub async fn take_batch(&self) -> Option<Vec<FeedMessage>> {
        let sent_bytes = std::mem::take(&mut self.state.lock().sending_bytes);
        self.services.backlog_bytes.fetch_sub(sent_bytes, Relaxed);
        self.services.sent_bytes.fetch_add(sent_bytes, Relaxed);
        let (mut delay, mut is_due) = (BATCH_DELAY, false);
        loop {
            let is_idle = {
                let mut state = self.state.lock();
                if state.is_closed {
                    return None;
                }
                if std::mem::take(&mut state.is_urgent) || is_due {
                    let now = Instant::now();
                    if state.notice_time.is_none_or(|time| now >= time + BATCH_DELAY) {
                        state.notice_time = Some(now);
                        state.collect_notices();
                    }
                    if !state.queue.is_empty() {
                        state.sending_bytes = std::mem::take(&mut state.queued_bytes);
                        return Some(std::mem::take(&mut state.queue));
                    }
                    delay = (delay * 2).min(MAX_NOTICE_DELAY);
                } else if !state.queue.is_empty() {
                    delay = BATCH_DELAY;
                }
                let is_idle = state.queue.is_empty() && state.unconfirmed_ids.is_empty();
                state.is_sender_idle = is_idle || delay > BATCH_DELAY;
                is_idle
            };
            let signal = self.send_signal.notified();
            is_due = match is_idle {
                true => futures::FutureExt::map(signal, |()| false).await,
                false => timeout(delay, signal).await.is_err(),
            };
        }
    }

    pub fn handle_report(&self, report: FollowerReport) {
        let mut state = self.state.lock();
        (state.has_report, state.lease_request) = (true, Some(report.lease_request));
        for &(id, status) in &report.statuses {
            state.databases.entry(id).and_modify(|database| database.status = status);
        }
        for (id, page_count) in report.served_page_counts {
            state.databases.get(&id).inspect(|it| it.view.count_follower_reads(page_count));
        }
        for (id, debt) in report.read_debts {
            state.databases.get(&id).inspect(|it| it.view.read_limit.add_debt(debt));
        }
        drop(state);
        self.progress.send_if_modified(|number| {
            std::mem::replace(number, report.barrier_number) != report.barrier_number
                || !report.statuses.is_empty()
        });
    }

    pub fn close_link(&self) {
        let mut state = self.state.lock();
        let LinkState { lease_deadline, barrier_number, .. } = *state;
        let closed =
            LinkState { is_closed: true, lease_deadline, barrier_number, ..Default::default() };
        let previous = std::mem::replace(&mut *state, closed);
        drop(state);
        self.services
            .backlog_bytes
            .fetch_sub(previous.queued_bytes + previous.sending_bytes, Relaxed);
        self.send_signal.notify_one();
        self.progress.send_modify(|_| {});
    }
}
