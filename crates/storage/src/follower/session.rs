//! The follower's end of a link: it applies the messages of one owner, and reports back.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use pagestore_types::DatabaseId;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{Follower, Source, lease::Lease, registry::FollowerRegistry};
use crate::feed::message::{
    DatabaseEvent, FeedControl, FeedMessage, FollowerReport, FollowerStatus, LeaseGrant,
};

/// Each report asks for a new lease.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// A report visits every follower of the session.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(4);

struct FedFollower {
    follower: Arc<Follower>,
    reported_status: Option<FollowerStatus>,
    reported_page_count: u64,
}

/// Once it is dropped, its followers serve until their leases expire.
pub struct FollowerSession {
    registry: Arc<FollowerRegistry>,
    source: Arc<Source>,
    followers: BTreeMap<DatabaseId, FedFollower>,
    /// The databases whose `Start` was refused since the last report.
    refused_ids: Vec<DatabaseId>,
    barrier_number: u64,
}

impl FollowerSession {
    pub(crate) fn new(registry: Arc<FollowerRegistry>) -> Self {
        let lease = Arc::new(Lease::new(registry.files.process.environment.clone()));
        let source = Arc::new(Source { lease, report_signal: Notify::new() });
        let (followers, refused_ids, barrier_number) = Default::default();
        Self { registry, source, followers, refused_ids, barrier_number }
    }

    /// It never waits, and leaves long work to the tasks of the followers.
    pub fn handle_message(&mut self, message: FeedMessage) {
        match message {
            FeedMessage::Commit { database_id, commit, time } => {
                if let Some(FedFollower { follower, .. }) = self.followers.get(&database_id)
                    && let Some(mut state) = follower.lock_for(&self.source)
                {
                    state.tail.insert_commit(commit, time, &follower.memory);
                }
            }
            FeedMessage::Durable(notices) => {
                for (database_id, lsn) in notices {
                    let Some(fed) = self.followers.get(&database_id) else { continue };
                    let is_eager = fed.follower.lock_for(&self.source).is_some_and(|mut state| {
                        state.tail.confirm_lsn(lsn);
                        state.is_indexing_eagerly()
                    });
                    if is_eager {
                        fed.follower.index_commits_inline();
                    }
                }
            }
            FeedMessage::Control(control) => match *control {
                FeedControl::Database(database_id, event) => self.handle_event(database_id, event),
                FeedControl::LeaseGrant(LeaseGrant { request, read_debts }) => {
                    for (database_id, debt) in read_debts {
                        if let Some(fed) = self.followers.get(&database_id) {
                            fed.follower.view.read_limit.import_debt(debt, Duration::ZERO);
                        }
                    }
                    let was_expired = !self.source.lease.is_valid();
                    self.source.lease.renew_lease(request);
                    if was_expired {
                        self.source.report_signal.notify_one();
                        self.resume_warming();
                    }
                }
                FeedControl::Barrier(number) => {
                    self.barrier_number = number;
                    self.source.report_signal.notify_one();
                }
            },
        }
    }

    fn resume_warming(&self) {
        for FedFollower { follower, .. } in self.followers.values() {
            if let Some(mut state) = follower.lock_for(&self.source) {
                follower.start_warming(&mut state);
            }
        }
    }

    fn handle_event(&mut self, database_id: DatabaseId, event: DatabaseEvent) {
        if let DatabaseEvent::Start(start) = event {
            match self.registry.start_follower(database_id, &self.source, *start) {
                Some(follower) => {
                    let reported_page_count = follower.view.get_traffic().served_page_count.get();
                    let fed = FedFollower { follower, reported_status: None, reported_page_count };
                    self.followers.insert(database_id, fed);
                }
                None => {
                    self.refused_ids.push(database_id);
                    self.source.report_signal.notify_one();
                }
            }
            return;
        }
        let follower = match event {
            DatabaseEvent::Release { .. } | DatabaseEvent::Stop => {
                self.followers.remove(&database_id).map(|fed| fed.follower)
            }
            _ => self.followers.get(&database_id).map(|fed| fed.follower.clone()),
        };
        let Some(follower) = follower else { return };
        let Some(mut state) = follower.lock_for(&self.source) else { return };
        match event {
            DatabaseEvent::Start(_) => unreachable!("it is handled above"),
            DatabaseEvent::WriterEpoch(start) => state.tail.insert_epoch(start),
            DatabaseEvent::BackfillEnd(epochs) => {
                state.has_backfill = true;
                state.tail.end_backfill(epochs);
                self.source.report_signal.notify_one();
            }
            DatabaseEvent::Manifest(change) => follower.accept_manifest(&mut state, *change, false),
            DatabaseEvent::CacheHint(hint) => follower.accept_hint(&mut state, hint),
            DatabaseEvent::Release { is_successor } => {
                follower.end_feed(&mut state);
                follower.is_successor.store(is_successor, SeqCst);
                if is_successor {
                    state.start_eager_indexing();
                    follower.start_indexing_task(&mut state);
                }
            }
            DatabaseEvent::Stop => {
                follower.refuse_reads();
                drop(state);
                self.registry.remove_follower(&follower);
            }
        }
    }

    /// Returns a future that ends when the report after the one just made is due.
    pub fn wait_for_next_report(&self) -> impl Future<Output = ()> + use<> {
        let source = self.source.clone();
        async move {
            sleep(MIN_REPORT_INTERVAL).await;
            _ = timeout(REPORT_INTERVAL, source.report_signal.notified()).await;
        }
    }

    pub fn create_report(&mut self) -> FollowerReport {
        let mut statuses = Vec::from_iter(self.refused_ids.drain(..).map(|id| (id, None)));
        let (mut served_page_counts, mut read_debts) = (Vec::new(), Vec::new());
        self.followers.retain(|&database_id, fed| {
            let follower = &fed.follower;
            let status = follower.lock_for(&self.source).map(|state| follower.get_status(&state));
            if status.is_none() || std::mem::replace(&mut fed.reported_status, status) != status {
                statuses.push((database_id, status));
            }
            let total_count = follower.view.get_traffic().served_page_count.get();
            let earlier_count = std::mem::replace(&mut fed.reported_page_count, total_count);
            if total_count > earlier_count {
                served_page_counts.push((database_id, total_count - earlier_count));
            }
            let debt = status.and_then(|_| follower.view.read_limit.take_admitted_cost());
            read_debts.extend(debt.map(|debt| (database_id, debt)));
            status.is_some()
        });
        let (lease_request, barrier_number) =
            (self.source.lease.read_clocks(), self.barrier_number);
        FollowerReport { lease_request, barrier_number, statuses, served_page_counts, read_debts }
    }
}

impl Drop for FollowerSession {
    fn drop(&mut self) {
        for FedFollower { follower, .. } in self.followers.values() {
            if let Some(mut state) = follower.lock_for(&self.source) {
                follower.end_feed(&mut state);
            }
        }
    }
}
