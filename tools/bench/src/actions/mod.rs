//! Loads the initial databases and performs the actions of a workload's events.
//!
//! Invariants:
//! - All methods run in one task, so selecting a database and marking it is atomic.
//! - Actions on one server, and outages, never overlap, even if they belong to different events.

mod nodes;
mod observed;

use std::{
    cell::{Cell, RefCell},
    cmp::Reverse,
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use pagestore_client::{Client, DeletionMode, ErrorCode};
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::sync::Mutex;

use crate::{
    BenchError,
    cluster::Cluster,
    context::{RunContext, ViolationKind},
    generator::{DatabaseActivity, GeneratorPool, Origin},
    measurements::{ActionOutcome, ActionSample, AffectedDatabases},
    plan::GroupPlan,
    random::{Generator, Purpose},
    workload::{Action, Event, InitialState, Selection, format_variant},
};

const MAX_CONCURRENT_DATABASE_CALLS: usize = 256;
/// An observed action does not wait for the runner, so its databases are listed this much earlier.
const OBSERVATION_LEAD_S: f64 = 1.0;

/// A slot index, and the database that the slot held.
type SelectedDatabase = (usize, Arc<DatabaseActivity>);

#[derive(Clone)]
enum SlotState {
    Absent,
    /// A create or a delete is in progress, or has failed.
    Unavailable,
    Present {
        database: Arc<DatabaseActivity>,
        is_moving: bool,
        creation_time: Instant,
    },
}

pub(crate) struct ActionRunner<'a> {
    context: &'a RunContext,
    cluster: &'a Cluster,
    generator: &'a GeneratorPool,
    client: Client,
    slots: RefCell<Vec<SlotState>>,
    /// Each lock is held for the length of an action on that node.
    server_locks: Vec<Mutex<()>>,
    log_server_locks: Vec<Mutex<()>>,
    object_store_lock: Mutex<()>,
    is_server_running: Vec<Cell<bool>>,
}

impl<'a> ActionRunner<'a> {
    pub fn new(
        context: &'a RunContext,
        cluster: &'a Cluster,
        generator: &'a GeneratorPool,
        client: Client,
    ) -> Self {
        Self {
            context,
            cluster,
            generator,
            client,
            slots: vec![SlotState::Absent; context.plan.slots.len()].into(),
            server_locks: cluster.servers.iter().map(|_| Mutex::new(())).collect(),
            log_server_locks: cluster.log_servers.iter().map(|_| Mutex::new(())).collect(),
            object_store_lock: Mutex::new(()),
            is_server_running: vec![Cell::new(true); cluster.servers.len()],
        }
    }

    /// Creates and loads the databases that start in `state`, the largest first.
    pub async fn load_databases(&self, state: InitialState) -> Result<(), BenchError> {
        let slots = &self.context.plan.slots;
        let mut indexes = Vec::from_iter(
            self.context.plan.list_own_slots().filter(|&index| slots[index].initial_state == state),
        );
        indexes.sort_by_key(|&index| Reverse(slots[index].initial_page_count));
        stream::iter(indexes)
            .map(|index| self.fill_slot(index, self.plan_load(index)))
            .buffer_unordered(MAX_CONCURRENT_DATABASE_CALLS)
            .try_for_each(async |_| Ok(()))
            .await
    }

    /// Deletes the databases of this run, and no others. A failed delete leaves its database.
    pub async fn delete_all_databases(&self) {
        let prefix = format!("{}-", self.context.name_prefix);
        let databases = self.client.list_all_databases(false).await.unwrap_or_default();
        stream::iter(databases.into_iter().filter(|info| info.name.as_str().starts_with(&prefix)))
            .for_each_concurrent(MAX_CONCURRENT_DATABASE_CALLS, async |info| {
                if let Err(error) = self.client.purge_database(info.id).await {
                    eprintln!("cannot delete database {}: {error}", info.name);
                }
            })
            .await;
    }

    /// Performs every action of every event, and passes each result to `observe_action`.
    pub async fn run_events(
        &self,
        observe_action: &impl Fn(&Event, &ActionSample),
    ) -> Vec<ActionSample> {
        let events = self.context.plan.workload.events.iter().enumerate();
        let runs = events.map(|(event_index, event)| {
            let concurrency = if event.action.is_database_action() { usize::MAX } else { 1 };
            let is_observed =
                self.cluster.are_actions_observed && !event.action.is_database_action();
            let lead_s = if is_observed { OBSERVATION_LEAD_S } else { 0.0 };
            stream::iter((0..event.count).filter(|&index| self.is_own_action(event, index)))
                .then(move |index| async move {
                    self.context
                        .clock
                        .sleep_until((event.get_start(index) - lead_s).max(0.0))
                        .await;
                    index
                })
                .map(move |index| self.run_action(event_index, event, index))
                .buffer_unordered(concurrency)
                .inspect(|sample| observe_action(event, sample))
                .collect::<Vec<_>>()
        });
        join_all(runs).await.concat()
    }

    fn is_own_action(&self, event: &Event, index: usize) -> bool {
        let shard = self.context.plan.shard;
        if event.action.is_database_action() {
            return shard.performs_action(
                self.get_group(event.group.as_deref()).slot_indexes.clone(),
                index,
            );
        }
        shard.is_first()
    }

    async fn run_action(&self, event_index: usize, event: &Event, index: usize) -> ActionSample {
        let RunContext { plan, clock, violations, .. } = self.context;
        let seed =
            plan.create_seed(Purpose::Actions).derive(event_index as u64).derive(index as u64);
        let generator = &mut seed.create_generator();
        let mut sample = ActionSample {
            event_index,
            target: String::new(),
            outcome: ActionOutcome::Failed,
            start_s: clock.get_time(),
            end_s: 0.0,
            action_ms: 0.0,
            affected: AffectedDatabases::Listed(BTreeSet::new()),
        };
        let result = match event.action {
            Action::Create | Action::Branch => {
                self.create_database(event, generator, &mut sample).await
            }
            Action::Delete | Action::Move => {
                match self.select_database(event, generator, &mut sample) {
                    None => Ok(ActionOutcome::Skipped),
                    Some(target) if event.action == Action::Delete => {
                        self.delete_database(target, event).await
                    }
                    Some(target) => self.move_database(target, event, generator, &mut sample).await,
                }
            }
            Action::ObjectStoreOutage => {
                self.interrupt_object_store(event, index, &mut sample).await
            }
            Action::Restart | Action::Kill | Action::Destroy | Action::Suspend => {
                match event.log_server_index {
                    Some(_) => self.interrupt_log_server(event, index, &mut sample).await,
                    None => self.interrupt_server(event, index, &mut sample).await,
                }
            }
        };
        sample.end_s = clock.get_time();
        if event.action != Action::Restart {
            sample.action_ms = (sample.end_s - sample.start_s) * 1e3;
        }
        match result {
            Ok(outcome) => sample.outcome = outcome,
            Err(error) => violations.record(ViolationKind::FailedAction, || {
                let action = format_variant(event.action);
                format!("{action} {} at {:.3} s: {error}", sample.target, sample.start_s)
            }),
        }
        sample
    }

    async fn create_database(
        &self,
        event: &Event,
        generator: &mut Generator,
        sample: &mut ActionSample,
    ) -> Result<ActionOutcome, BenchError> {
        let is_absent = |&index: &usize| matches!(self.slots.borrow()[index], SlotState::Absent);
        let Some(slot_index) =
            self.list_slots(event.group.as_deref()).filter(is_absent).choose(generator)
        else {
            return Ok(ActionOutcome::Skipped);
        };
        let (origin, parent) = match event.action {
            Action::Branch => {
                let Some((index, parent)) = self.select_database(event, generator, sample) else {
                    return Ok(ActionOutcome::Skipped);
                };
                self.slots.borrow_mut()[slot_index] = SlotState::Unavailable;
                (self.generator.prepare_branch(index, parent.id).await?, Some(parent))
            }
            _ => (self.plan_load(slot_index), None),
        };
        sample.target = self.context.plan.format_slot(slot_index);
        let id = match self.fill_slot(slot_index, origin).await {
            Err(BenchError::Request { cause, .. })
                if cause.code == ErrorCode::DatabaseNotFound
                    && parent
                        .as_ref()
                        .is_some_and(|it| it.is_delete_started.load(Ordering::SeqCst)) =>
            {
                self.slots.borrow_mut()[slot_index] = SlotState::Absent;
                return Ok(ActionOutcome::Cancelled);
            }
            result => result?.id,
        };
        let parent_id = parent.map(|parent| parent.id);
        self.context.parent_ids.lock().extend(Some(id).zip(parent_id));
        sample.affected = AffectedDatabases::Listed(parent_id.into_iter().chain([id]).collect());
        Ok(ActionOutcome::Completed)
    }

    fn plan_load(&self, slot_index: usize) -> Origin {
        let plan = &self.context.plan;
        let slot = &plan.slots[slot_index];
        // Round robin leaves the choice to the controller when its server is down.
        let is_required = plan.workload.groups[slot.group_index].server_index.is_some();
        let server = (is_required || self.is_server_running[slot.server_index].get())
            .then(|| self.cluster.get_server_id(slot.server_index).clone());
        Origin::Load { server }
    }

    async fn fill_slot(
        &self,
        slot_index: usize,
        origin: Origin,
    ) -> Result<Arc<DatabaseActivity>, BenchError> {
        self.slots.borrow_mut()[slot_index] = SlotState::Unavailable;
        let database = self.generator.create_database(slot_index, origin).await?;
        self.slots.borrow_mut()[slot_index] = SlotState::Present {
            database: database.clone(),
            is_moving: false,
            creation_time: Instant::now(),
        };
        Ok(database)
    }

    async fn delete_database(
        &self,
        (slot_index, database): SelectedDatabase,
        event: &Event,
    ) -> Result<ActionOutcome, BenchError> {
        self.slots.borrow_mut()[slot_index] = SlotState::Unavailable;
        database.is_delete_started.store(true, Ordering::SeqCst);
        let mode = if event.is_recoverable == Some(true) {
            DeletionMode::Recoverable
        } else {
            DeletionMode::Purge
        };
        self.client
            .delete_database_with_mode(database.id, mode)
            .await
            .map_err(BenchError::for_request("delete"))?;
        database.is_deleted.store(true, Ordering::SeqCst);
        self.slots.borrow_mut()[slot_index] = SlotState::Absent;
        Ok(ActionOutcome::Completed)
    }

    async fn move_database(
        &self,
        (slot_index, database): SelectedDatabase,
        event: &Event,
        generator: &mut Generator,
        sample: &mut ActionSample,
    ) -> Result<ActionOutcome, BenchError> {
        let set_moving = |value| {
            // A delete and a create may have put another database in the slot.
            if let SlotState::Present { database: current, is_moving, .. } =
                &mut self.slots.borrow_mut()[slot_index]
                && current.id == database.id
            {
                *is_moving = value;
            }
        };
        set_moving(true);
        let result = async {
            let source = self.client.get_database(database.id).await?.server.id;
            let other_servers = Vec::from_iter((0..self.cluster.servers.len()).filter(|&index| {
                self.is_server_running[index].get() && *self.cluster.get_server_id(index) != source
            }));
            let Some(index) =
                event.server_index.or_else(|| other_servers.choose(generator).copied())
            else {
                return Ok(ActionOutcome::Skipped);
            };
            let destination = self.cluster.get_server_id(index).clone();
            sample.target += &format!(" from {source} to {destination}");
            sample.start_s = self.context.clock.get_time();
            self.client
                .move_database(database.id, destination)
                .await
                .map(|_| ActionOutcome::Completed)
        }
        .await;
        set_moving(false);
        match result {
            Err(error)
                if error.code == ErrorCode::DatabaseNotFound
                    && database.is_delete_started.load(Ordering::SeqCst) =>
            {
                Ok(ActionOutcome::Cancelled)
            }
            result => result.map_err(BenchError::for_request("move")),
        }
    }

    /// Selects the target of a delete or a move, or the parent of a branch, and enters it in `sample`.
    fn select_database(
        &self,
        event: &Event,
        generator: &mut Generator,
        sample: &mut ActionSample,
    ) -> Option<SelectedDatabase> {
        let slots = self.slots.borrow();
        let group_name = event.parent_group.as_deref().or(event.group.as_deref());
        let eligible = self.list_slots(group_name).filter_map(|index| match &slots[index] {
            SlotState::Present { is_moving: true, .. } if event.action == Action::Move => None,
            SlotState::Present { database, creation_time, .. } => {
                Some((index, database, creation_time))
            }
            SlotState::Absent | SlotState::Unavailable => None,
        });
        let (slot_index, database, _) = match event.selection.unwrap_or_default() {
            Selection::Uniform => eligible.choose(generator),
            Selection::Newest => eligible.max_by_key(|(_, _, creation_time)| **creation_time),
            Selection::Traffic => eligible.max_by_key(|(_, database, _)| {
                database.latest_arrival_bits.load(Ordering::Relaxed)
            }),
        }?;
        sample.target = self.context.plan.format_slot(slot_index);
        sample.affected = AffectedDatabases::Listed([database.id].into());
        Some((slot_index, database.clone()))
    }

    fn list_slots(&self, group_name: Option<&str>) -> impl Iterator<Item = usize> {
        self.get_group(group_name).own_slot_indexes.iter().copied()
    }

    fn get_group(&self, name: Option<&str>) -> &GroupPlan {
        let plan = &self.context.plan;
        let group_index = name.and_then(|name| plan.workload.find_group(name));
        &plan.groups[group_index.expect("a database action has a group")]
    }
}
