//! A model of a takeover by a *standby*, which the servers do not use yet. A standby is a follower that the
//! manifest names in advance. Once the owner's log is sealed, it becomes the owner from its memory, without
//! a read or a write of the manifest.
//!
//! One database has three processes, each with one log. Any log can be sealed at any time, and its process
//! never learns of that. A manifest CAS lands arbitrarily late. The feed delivers any earlier state of the
//! owner, or nothing. The rules, each of which has a [`Mutation`]:
//! 1. Only the named standby promotes itself, after the seal, with exactly the entries below the sealed end.
//! 2. The owner makes a *barrier* entry durable before each manifest write other than a flush. The barrier
//!    names the version of that write, and a standby that lacks this version attaches normally.
//! 3. A process accepts no feed from a log that it has seen sealed, and an attach discards its follower.
//! 4. The manifest's copy is stored before the standby is fed.
//! 5. Any other attach or deletion treats the standby as an owner: it needs its log sealed, inherits its
//!    stream, and records its lease.
//! 6. A promoted standby writes the manifest before it deletes an object or creates a branch. That write
//!    records the former owner. A missing layer makes it read the manifest.
//!
//! A seal is one step that selects any end from the acknowledged entries on, unless the model includes
//! [`direct_seal`] for the first owner's log. The model omits pipelined entries, receipts, pending holds, the
//! leases of followers, and liveness.

mod log;
mod mutation;
mod owner;
mod properties;
mod state;
mod takeover;

use stateright::{Model, Property};

use self::state::{PROCESS_COUNT, State};
pub use self::{
    mutation::Mutation,
    state::{Bounds, Operation},
};
use crate::{
    CheckReport, check_model,
    direct_seal::{self, DirectSealModel},
};

/// A step of one process, or of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    AppendCommit,
    AppendEpoch,
    AcknowledgeEntry,
    SealLog {
        includes_pending_entry: bool,
    },
    TrimLog,
    EndLease,
    BeginOperation(Operation),
    SendAnnouncedCas,
    FinishCas,
    StoreCopy,
    /// The argument is the index of the follower.
    SendFeed(usize),
    Abandon,
    ReadLayer,
    DeleteUnlistedLayers,
    Promote,
    Attach,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Process(usize, Step),
    DeleteByController,
    /// A step of log 0. Sealer 0 is the first standby.
    Replicas(direct_seal::Action),
}

#[derive(Clone, Copy, Debug)]
pub struct StandbyModel {
    pub bounds: Bounds,
    pub mutation: Option<Mutation>,
    /// The model of log 0. Each entry is one segment.
    pub seal: Option<DirectSealModel>,
}

impl StandbyModel {
    /// Explores every state within the bounds, or until the first violation.
    pub fn check(self, thread_count: usize) -> CheckReport<Action> {
        check_model(self, thread_count)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn apply_step(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        match step {
            Step::AppendCommit => self.append_commit(state, index),
            Step::AppendEpoch => self.append_epoch(state, index),
            Step::AcknowledgeEntry => Self::acknowledge_entry(state, index),
            Step::SealLog { includes_pending_entry } => {
                Self::seal_log(state, index, includes_pending_entry)
            }
            Step::TrimLog => Self::trim_log(state, index),
            Step::EndLease => Self::end_lease(state, index),
            Step::BeginOperation(operation) => self.begin_operation(state, index, operation),
            Step::SendAnnouncedCas => self.send_announced_cas(state, index),
            Step::FinishCas => Self::finish_cas(state, index),
            Step::StoreCopy => Self::store_copy(state, index),
            Step::SendFeed(follower_index) => self.send_feed(state, index, follower_index),
            Step::Abandon => Self::abandon_attachment(state, index),
            Step::ReadLayer => self.read_layer(state, index),
            Step::DeleteUnlistedLayers => self.delete_unlisted_layers(state, index),
            Step::Promote => self.promote_follower(state, index),
            Step::Attach => self.attach_database(state, index),
        }
    }

    /// It omits most steps that `next_state` would reject, which saves their copies of the state.
    fn list_steps(&self, state: &State, index: usize) -> Vec<Step> {
        use {Operation::*, Step::*};
        let (process, remaining) = (&state.processes[index], state.remaining);
        let (is_attached, is_sealed) = (process.attachment.is_some(), state.is_sealed(index));
        let has_pending_entry = state.logs[index].get_pending_entry().is_some();
        let has_operation = is_attached && remaining.operation_count > 0;
        let candidates = [
            (AppendCommit, is_attached && remaining.commit_count > 0),
            (AppendEpoch, is_attached && remaining.epoch_count > 0),
            (AcknowledgeEntry, has_pending_entry),
            (SealLog { includes_pending_entry: false }, !is_sealed),
            (SealLog { includes_pending_entry: true }, !is_sealed && has_pending_entry),
            (TrimLog, remaining.trim_count > 0),
            (EndLease, is_sealed && self.bounds.has_leases),
            (BeginOperation(Flush), is_attached && remaining.flush_count > 0),
            (BeginOperation(Release), has_operation),
            (BeginOperation(Delete), has_operation),
            (BeginOperation(StreamCommit), has_operation),
            (BeginOperation(Revoke), has_operation),
            (BeginOperation(Branch), is_attached && remaining.branch_count > 0),
            (SendAnnouncedCas, process.announcement.is_some()),
            (FinishCas, process.cas.is_some()),
            (StoreCopy, is_attached),
            (Abandon, is_attached && remaining.abandon_count > 0),
            (ReadLayer, is_attached && self.bounds.has_layers),
            (DeleteUnlistedLayers, is_attached && self.bounds.has_layers),
            (Promote, !is_attached && process.follower.is_some()),
            (Step::Attach, !is_attached && remaining.attach_count > 0),
        ];
        let mut steps = Vec::from_iter(
            candidates.into_iter().filter_map(|(step, is_possible)| is_possible.then_some(step)),
        );
        for other_index in
            (0..PROCESS_COUNT).filter(|&other_index| is_attached && other_index != index)
        {
            steps.push(SendFeed(other_index));
            steps.extend(
                (remaining.standby_change_count > 0)
                    .then_some(BeginOperation(NameStandby(other_index))),
            );
        }
        steps
    }
}

impl Model for StandbyModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds, self.seal.is_some())]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::DeleteByController);
        for index in 0..PROCESS_COUNT {
            actions.extend(
                self.list_steps(state, index).into_iter().map(|step| Action::Process(index, step)),
            );
        }
        if let Some((seal, replicas)) = self.seal.zip(state.replicas) {
            let mut seal_actions = Vec::new();
            seal.actions(&replicas, &mut seal_actions);
            // Only an appended entry creates a segment.
            seal_actions.retain(|&action| {
                action != direct_seal::Action::CreateSegment
                    && seal.next_state(&replicas, action).is_some()
            });
            actions.extend(seal_actions.into_iter().map(Action::Replicas));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        match action {
            Action::Process(index, step) => self.apply_step(&mut next_state, index, step),
            Action::DeleteByController => self.delete_by_controller(&mut next_state),
            Action::Replicas(action) => self.apply_replica_action(&mut next_state, action),
        }?;
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = properties::list_invariants();
        properties.extend(properties::list_situations(self.bounds));
        properties
    }
}
