//! A model of one log on log servers: appends, confirmations, checkpoints, ensemble changes, the
//! fallback to object storage, restarts with lost disks, and concurrent sealers.
//!
//! Messages are not queued. An append may arrive at any time, and an acknowledgement that a member
//! has sent may be used at any later time, which includes every delay, loss and duplication.

mod member;
mod mutation;
mod owner;
mod properties;
mod sealer;
mod state;

use stateright::{Model, Property};

use self::{member::MemberAction, owner::OwnerAction, sealer::SealerAction, state::State};
pub use self::{mutation::Mutation, state::Bounds};
use crate::{CheckReport, check_model, require_condition};

/// A step, with the index of the log server or sealer that takes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Owner(OwnerAction),
    Member(usize, MemberAction),
    Sealer(usize, SealerAction),
}

#[derive(Clone, Copy, Debug)]
pub struct ReplicationModel {
    pub bounds: Bounds,
    pub mutation: Option<Mutation>,
}

impl ReplicationModel {
    /// Explores every state within the bounds, or until the first violation.
    pub fn check(self, thread_count: usize) -> CheckReport<Action> {
        check_model(self, thread_count)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}

impl Model for ReplicationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.list_owner_actions(state).map(Action::Owner));
        for index in 0..self.bounds.count_log_servers() {
            actions.extend(MemberAction::ALL.map(|action| Action::Member(index, action)));
        }
        for index in 0..self.bounds.sealer_count.into() {
            actions.extend(SealerAction::ALL.map(|action| Action::Sealer(index, action)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = *state;
        match action {
            Action::Owner(action) => self.apply_owner_action(&mut next_state, action),
            Action::Member(index, action) => {
                self.apply_member_action(&mut next_state, index, action)
            }
            Action::Sealer(index, action) => {
                self.apply_sealer_action(&mut next_state, index, action)
            }
        }?;
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties(&self.bounds)
    }
}
