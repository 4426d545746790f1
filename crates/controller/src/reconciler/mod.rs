//! The one loop that takes the actual placement of databases to the desired one.
//!
//! Each pass has three steps:
//! 1. Follow the catalog's changes into the `operation_table`.
//! 2. Start the attempts that the limits of their `class` and the store budget allow.
//! 3. Let `recovery`, `evacuation`, `migration` and `fill` plan further moves, and record them in one
//!    transaction.
//!
//! Invariants:
//! - A move is planned only when it can start soon. The rest of a failover or a drain is not
//!   recorded anywhere, so it disappears with its cause.
//! - A pass never waits, and its cost depends on the changes and the servers, not on the databases.

mod batch;
mod class;
mod evacuation;
mod failover_plan;
mod fill;
mod migration;
mod operation_table;
mod recovery;

use std::{
    collections::BTreeSet,
    panic::AssertUnwindSafe,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::FutureExt;
use imbl::ordmap::DiffItem;
use pagestore_protocol::control::OperationInfo;
use pagestore_types::{ApiError, DatabaseId, ServerId};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};

use self::{
    batch::MoveBatch,
    class::Class,
    evacuation::plan_evacuations,
    fill::plan_fills,
    migration::MigrationPlanner,
    operation_table::{Entry, OperationTable},
    recovery::RecoveryPlanner,
};
use crate::{
    budget::StoreBudget,
    catalog::{CatalogState, DatabaseRecord, MoveReason, Operation},
    fleet::Fleet,
    operations::Attempt,
    placement::Placement,
    term::Term,
};

/// The longest time between two passes while there is work, and while there is none.
const BUSY_PASS_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_PASS_INTERVAL: Duration = Duration::from_millis(100);
/// Lookups can arrive by the thousand, and each would otherwise cause a pass.
const MIN_URGENT_PASS_INTERVAL: Duration = Duration::from_millis(2);
const DAMAGE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a request waits for the start of a new attempt, which would notice that damage has been
/// repaired. It exceeds the longest delay between attempts.
const MAX_ATTEMPT_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct Reconciler {
    term: Arc<Term>,
    fleet: Arc<Fleet>,
    budget: Arc<StoreBudget>,
    table: Mutex<OperationTable>,
    /// The databases that clients have asked for since the previous pass.
    requested_ids: Mutex<BTreeSet<DatabaseId>>,
    request_signal: Notify,
}

/// The state that only the loop uses.
struct LoopState {
    state: Arc<CatalogState>,
    recovery: RecoveryPlanner,
    migration: MigrationPlanner,
    suspended_fill_ids: BTreeSet<ServerId>,
    attempts: JoinSet<(DatabaseId, Result<(), ApiError>)>,
    /// The transaction that records the latest planned moves, until it is committed.
    admission: JoinSet<()>,
}

impl Reconciler {
    pub fn new(term: Term, fleet: Arc<Fleet>, budget: Arc<StoreBudget>) -> Arc<Self> {
        Arc::new(Self {
            term: Arc::new(term),
            fleet,
            budget,
            table: Mutex::default(),
            requested_ids: Mutex::default(),
            request_signal: Notify::new(),
        })
    }

    /// Recovers the database ahead of the idle ones, if its server is down or is about to be.
    pub fn request_recovery(&self, id: DatabaseId) {
        self.requested_ids.lock().insert(id);
        self.request_signal.notify_one();
    }

    /// Returns whether each of `ids` has a move that waits only for its destination.
    pub fn are_released(&self, mut ids: impl Iterator<Item = DatabaseId>) -> bool {
        let table = self.table.lock();
        ids.all(|id| table.is_released(id))
    }

    /// Returns the destination of a pending move, once clients can use it.
    pub fn find_routable_destination(&self, id: DatabaseId) -> Option<ServerId> {
        self.table.lock().find_routable_destination(id)
    }

    /// Returns whether the operation of the database keeps failing because of a damaged object.
    pub fn has_damage(&self, id: DatabaseId) -> bool {
        self.table.lock().find_damage(id).is_some()
    }

    /// Waits for `outcome`, unless the operation of the database needs an object that is damaged.
    pub async fn wait_unless_damaged<T>(
        &self,
        id: DatabaseId,
        outcome: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        let (mut outcome, start_time) = (pin!(outcome), Instant::now());
        let earlier_count = self.table.lock().find_damage(id).map(|(count, _)| count);
        loop {
            if let Ok(value) = timeout(DAMAGE_POLL_INTERVAL, &mut outcome).await {
                return Ok(value);
            }
            let table = self.table.lock();
            if let Some((failure_count, ApiError { message, .. })) = table.find_damage(id)
                && (Some(failure_count) != earlier_count
                    || start_time.elapsed() >= MAX_ATTEMPT_WAIT && !table.is_running(id))
            {
                return Err(ApiError::data_corrupt(format!(
                    "the operation on database {id} stays pending until the damage is repaired: {message}"
                )));
            }
        }
    }

    /// Returns why the latest attempt at the operation of a database has failed.
    pub fn find_last_error(&self, id: DatabaseId) -> Option<ApiError> {
        self.table.lock().find_last_error(id)
    }

    /// Returns whether a drain, a failover or a refill still has a database that it can move.
    pub fn has_migration(&self, placement: Placement) -> bool {
        fill::has_migration(placement, &self.table.lock())
    }

    /// Returns the oldest operations.
    pub fn list_operations(&self) -> Vec<OperationInfo> {
        self.table.lock().list_operations()
    }

    pub async fn run_loop(self: Arc<Self>) {
        let mut receiver = self.term.catalog.subscribe();
        *self.table.lock() = OperationTable::default();
        let mut loop_state = LoopState {
            state: Arc::default(),
            recovery: RecoveryPlanner::new(),
            migration: MigrationPlanner::default(),
            suspended_fill_ids: BTreeSet::new(),
            attempts: JoinSet::new(),
            admission: JoinSet::new(),
        };
        loop {
            let start_time = Instant::now();
            let has_work = self.run_pass(&mut loop_state, || receiver.borrow_and_update().clone());
            let wait_for_request = async {
                sleep_until(start_time + MIN_URGENT_PASS_INTERVAL).await;
                self.request_signal.notified().await;
            };
            tokio::select! {
                biased;
                _ = receiver.changed() => {}
                Some(_) = loop_state.admission.join_next() => {}
                () = wait_for_request => {}
                () = sleep(if has_work { BUSY_PASS_INTERVAL } else { IDLE_PASS_INTERVAL }) => {}
            }
        }
    }

    /// Returns whether there is unfinished work.
    fn run_pass(
        &self,
        loop_state: &mut LoopState,
        get_state: impl FnOnce() -> Arc<CatalogState>,
    ) -> bool {
        // The catalog is read last, so it has every change of the tasks that have ended.
        _ = loop_state.admission.try_join_next();
        let outcomes: Vec<_> =
            std::iter::from_fn(|| loop_state.attempts.try_join_next_with_id()).flatten().collect();
        let requested_ids = std::mem::take(&mut *self.requested_ids.lock());
        let state = get_state();

        let mut table = self.table.lock();
        self.follow_catalog(loop_state, &mut table, state.clone());
        for (task_id, (id, result)) in outcomes {
            table.finish_attempt(id, task_id, result, &self.term.environment);
        }
        for record in requested_ids.iter().filter_map(|id| state.databases.get(id)) {
            if state.get_live_server(&record.server).is_some()
                || !table.promote_operation(record.id)
            {
                loop_state.recovery.mark_urgent(record);
            }
        }
        // Without the lease, another controller may be the leader.
        if self.term.catalog.has_lease() {
            self.start_attempts(loop_state, &mut table);
            if loop_state.admission.is_empty() {
                self.plan_moves(loop_state, &table);
            }
        }
        !table.is_empty() || loop_state.migration.has_migrations()
    }

    fn follow_catalog(
        &self,
        loop_state: &mut LoopState,
        table: &mut OperationTable,
        state: Arc<CatalogState>,
    ) {
        let previous_state = std::mem::replace(&mut loop_state.state, state.clone());
        if Arc::ptr_eq(&previous_state, &state) {
            return;
        }
        for difference in previous_state.databases.diff(&state.databases) {
            let (record, operation): (&Arc<DatabaseRecord>, _) = match difference {
                DiffItem::Add(_, record) | DiffItem::Update { new: (_, record), .. } => {
                    (record, record.operation.as_ref())
                }
                DiffItem::Remove(_, record) => (record, None),
            };
            if let Some(operation) = operation {
                // A recovery from a live server repairs a route or turns a move back.
                let is_repair =
                    matches!(operation, Operation::Move { reason: MoveReason::Recovery, .. })
                        && state.get_live_server(&record.server).is_some();
                let is_requested = loop_state.recovery.take_urgency(record)
                    && state.get_live_server(&record.server).is_none();
                table.put_operation(record, operation, is_requested || is_repair);
            } else if let Some(Entry { operation, start_time, .. }) =
                table.remove_operation(record.id)
            {
                self.term.metrics.observe_operation(operation.get_kind(), start_time.elapsed());
            }
        }
    }

    fn start_attempts(&self, loop_state: &mut LoopState, table: &mut OperationTable) {
        let failed_server_count = loop_state.recovery.count_failed_servers();
        for class in Class::ALL {
            let is_attach_paced = matches!(class, Class::UrgentRecovery | Class::BlockedMove)
                && failed_server_count > 1;
            while let Some(id) = table.find_startable(class)
                && class.try_acquire_permit(&self.budget, failed_server_count)
            {
                table.start_attempt(id, |entry| {
                    loop_state.attempts.spawn(self.create_attempt(entry, is_attach_paced))
                });
            }
        }
    }

    fn create_attempt(
        &self,
        entry: &Entry,
        is_attach_paced: bool,
    ) -> impl Future<Output = (DatabaseId, Result<(), ApiError>)> + use<> {
        let (id, kind, term) = (entry.record.id, entry.operation.get_kind(), self.term.clone());
        let attempt = Attempt {
            term: term.clone(),
            fleet: self.fleet.clone(),
            record: entry.record.clone(),
            failure_count: entry.failure_count,
            is_background_move: entry.is_background_move(),
            is_released: entry.is_released.clone(),
            is_routable: entry.is_routable.clone(),
            has_seal_failed: entry.has_seal_failed.clone(),
            awaits_leases: entry.awaits_leases.clone(),
            attach_budget: is_attach_paced.then(|| self.budget.clone()),
        };
        let (is_routable, awaits_leases) = (entry.is_routable.clone(), entry.awaits_leases.clone());
        async move {
            let result = AssertUnwindSafe(attempt.run_operation()).catch_unwind().await;
            let result =
                result.unwrap_or_else(|_| Err(ApiError::unavailable("the attempt panicked")));
            if let Err(error) = &result {
                is_routable.store(false, Relaxed);
                // The failure of one log cancels the waits for the others.
                awaits_leases.store(false, Relaxed);
                tracing::debug!(%id, kind, %error, "an operation will be retried");
                term.metrics.count_operation_retry(kind);
            }
            (id, result)
        }
    }

    fn plan_moves(&self, loop_state: &mut LoopState, table: &OperationTable) {
        let view = self.fleet.get_view();
        let placement = Placement { state: &loop_state.state, view: &view };
        let (destinations, mut batch) = (placement.list_destinations(), MoveBatch::new(table));
        loop_state.recovery.plan_moves(placement, &destinations, &mut batch);
        plan_evacuations(placement, &destinations, &mut batch);
        loop_state.migration.plan_moves(placement, &destinations, &mut batch);
        plan_fills(placement, &mut loop_state.suspended_fill_ids, &mut batch);
        let Some(plan) = batch.into_plan() else { return };
        let (catalog, state) = (self.term.catalog.clone(), loop_state.state.clone());
        loop_state.admission.spawn(async move {
            let transaction = catalog.transact(|transaction| {
                plan.record_changes(transaction, &state);
                Ok(())
            });
            // After a refusal a later pass plans the same moves.
            if transaction.await.is_err() {
                sleep(IDLE_PASS_INTERVAL).await;
            }
        });
    }
}
