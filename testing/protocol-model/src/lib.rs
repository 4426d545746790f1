//! A model of how one database stays durable across seal, trim, checkpoint, merge, flush, release,
//! attach and delete. `docs/internals/commit-log.md` describes the protocol and what the model omits.
//!
//! Each action is one object store request, or one step of a process that sends none. A crash or a
//! pause needs no action, because the checker also explores every schedule in which a process stops
//! acting. A [`Mutation`] removes one rule, and the checker must then find a violation.

pub mod direct_seal;
pub mod followers;
mod log_owner;
mod manifest_owner;
mod mutation;
mod properties;
pub mod replication;
pub mod segment_copies;
pub mod standby;
mod state;
mod store;
mod takeover;
pub mod volume_lease;
pub mod witnesses;

use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

use self::{
    log_owner::LogAction, manifest_owner::ManifestAction, state::State, takeover::TakeoverAction,
};
pub use self::{mutation::Mutation, state::Bounds};

/// A step, with the index of the process that takes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Log(usize, LogAction),
    Manifest(usize, ManifestAction),
    Takeover(usize, TakeoverAction),
}

#[derive(Clone, Copy, Debug)]
pub struct ProtocolModel {
    pub bounds: Bounds,
    pub mutation: Option<Mutation>,
}

#[derive(Debug)]
pub struct CheckReport<Action> {
    pub unique_state_count: usize,
    /// A violated property and the actions that lead to the violation.
    pub counterexample: Option<(&'static str, Vec<Action>)>,
    /// The situations that the bounds should allow and that no explored state contains.
    pub unreached_situations: Vec<&'static str>,
}

/// Rejects an action unless `condition` holds.
fn require_condition(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn check_model<M>(model: M, thread_count: usize) -> CheckReport<M::Action>
where
    M: Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let (invariants, situations): (Vec<_>, Vec<_>) = (model.properties().into_iter())
        .partition(|property| property.expectation == Expectation::Always);
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    let counterexample = invariants.iter().find_map(|property| {
        Some((property.name, checker.discovery(property.name)?.into_actions()))
    });
    let unreached_situations = (situations.iter().map(|property| property.name))
        .filter(|name| checker.discovery(name).is_none())
        .collect();
    let unique_state_count = checker.unique_state_count();
    CheckReport { unique_state_count, counterexample, unreached_situations }
}

impl ProtocolModel {
    /// Explores every state within the bounds, or until the first violation.
    pub fn check(self, thread_count: usize) -> CheckReport<Action> {
        check_model(self, thread_count)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}

impl Model for ProtocolModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for index in 0..state.processes.len() {
            self.list_log_actions(state, index, &mut |next| actions.push(Action::Log(index, next)));
            self.list_manifest_actions(state, index, &mut |next| {
                actions.push(Action::Manifest(index, next));
            });
            self.list_takeover_actions(state, index, &mut |next| {
                actions.push(Action::Takeover(index, next));
            });
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Log(index, action) => self.apply_log_action(&mut state, index, action),
            Action::Manifest(index, action) => {
                self.apply_manifest_action(&mut state, index, action)
            }
            Action::Takeover(index, action) => {
                self.apply_takeover_action(&mut state, index, action)
            }
        }?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = properties::list_invariants();
        properties.extend(properties::list_situations(&self.bounds));
        properties
    }
}
