//! A model of one follower and two successive owners. `docs/internals/followers.md` has the protocol.
//!
//! Each owner can admit one commit at the same LSN, with the index of that owner as its content. A deletion
//! and a revocation follow the same rules, so one *revocation* stands for both. A link delivers in order,
//! after any delay. The model omits layers, and clocks that run at different rates.

use std::collections::VecDeque;

use stateright::{Model, Property};

use crate::{CheckReport, check_model, require_condition};

const LEASE_TICK_COUNT: u8 = 1;
const MAX_TIME: u8 = 2;

/// Each mutation removes one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    ServeUnconfirmedCommit,
    AcceptReceiptOfOtherGeneration,
    KeepUnconfirmedCommit,
    AcceptMessageOfReplacedFeed,
    GrantWithoutConfirmation,
    CountLeaseFromGrant,
    RenewLeaseAfterRelease,
    ReturnWithoutAcknowledgement,
    IgnoreLeasesAfterFailover,
    IgnoreLeasesAfterRelease,
}

/// The argument is the index of an owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AdvanceClock,
    SealLog,
    Release,
    Attach,
    StartFeed(usize),
    AdmitCommit(usize),
    MakeDurable(usize),
    PresentReceipt(usize),
    RequestLease(usize),
    ConfirmOwnership(usize),
    GrantLease(usize),
    BeginRevocation(usize),
    FinishRevocation(usize),
    Deliver(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    Start { is_revoked: bool },
    Commit,
    Notice,
    Grant { request_time: u8 },
    Revocation,
    Release,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Unattached,
    Active,
    /// It does not know that its log is sealed.
    Fenced,
    Released,
}

/// Each owner grants one lease. The number is the time of the request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Renewal {
    #[default]
    Unrequested,
    Requested(u8),
    Confirmed(u8),
    Granted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    phase: Phase,
    has_feed: bool,
    has_commit: bool,
    link: VecDeque<Message>,
    renewal: Renewal,
    lease_deadline: u8,
    earlier_lease_deadline: u8,
    revocation_deadline: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Follower {
    generation: Option<usize>,
    /// The expiry of each link's lease.
    expiry_times: [u8; 2],
    /// Replaces the link's expiry after a release.
    released_expiry_time: Option<u8>,
    commit: Option<usize>,
    is_confirmed: bool,
    is_revoked: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    time: u8,
    owners: [Owner; 2],
    follower: Follower,
    durable_commit: Option<usize>,
    is_revocation_stored: bool,
    has_revocation_returned: bool,
}

impl State {
    fn serves_reads(&self) -> bool {
        let Follower { generation, expiry_times, released_expiry_time, is_revoked, .. } =
            self.follower;
        let expiry_time = released_expiry_time.or(generation.map(|index| expiry_times[index]));
        !is_revoked && Some(self.time) < expiry_time
    }

    fn get_served_commit(&self) -> Option<usize> {
        self.follower.commit.filter(|_| self.follower.is_confirmed && self.serves_reads())
    }
}

/// The two sets of rules share no state apart from the feeds, so each is explored by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// Commits and receipts, under leases that never end.
    Commits,
    /// Leases and revocations, without commits.
    Leases,
}

#[derive(Clone, Copy, Debug)]
pub struct FollowerModel {
    pub scenario: Scenario,
    pub mutation: Option<Mutation>,
}

impl FollowerModel {
    /// Explores every state within the bounds, or until the first violation.
    pub fn check(self, thread_count: usize) -> CheckReport<Action> {
        check_model(self, thread_count)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let State { time, owners, follower, durable_commit, .. } = state;
        let is_running = |owner: &Owner| matches!(owner.phase, Phase::Active | Phase::Fenced);
        let send =
            |owner: &mut Owner, message| owner.link.extend(owner.has_feed.then_some(message));
        match action {
            Action::AdvanceClock => *time = (*time + 1).min(MAX_TIME),
            Action::SealLog => {
                require_condition(owners[0].phase == Phase::Active)?;
                owners[0].phase = Phase::Fenced;
            }
            Action::Release => {
                require_condition(owners[0].phase == Phase::Active)?;
                owners[0].phase = Phase::Released;
                send(&mut owners[0], Message::Release);
            }
            Action::Attach => {
                require_condition(owners[1].phase == Phase::Unattached)?;
                let may_have_followers = match owners[0].phase {
                    Phase::Fenced => !self.has_mutation(Mutation::IgnoreLeasesAfterFailover),
                    Phase::Released => {
                        owners[0].has_feed && !self.has_mutation(Mutation::IgnoreLeasesAfterRelease)
                    }
                    _ => return None,
                };
                owners[1].phase = Phase::Active;
                owners[1].earlier_lease_deadline =
                    if may_have_followers { *time + LEASE_TICK_COUNT } else { 0 };
            }
            Action::StartFeed(index) => {
                let owner = &mut owners[index];
                require_condition(
                    is_running(owner) && !std::mem::replace(&mut owner.has_feed, true),
                )?;
                send(owner, Message::Start { is_revoked: state.is_revocation_stored });
            }
            Action::AdmitCommit(index) => {
                let owner = &mut owners[index];
                require_condition(is_running(owner) && (index == 0 || durable_commit.is_none()))?;
                require_condition(!std::mem::replace(&mut owner.has_commit, true))?;
                send(owner, Message::Commit);
            }
            Action::MakeDurable(index) => {
                let owner = &mut owners[index];
                require_condition(owner.phase == Phase::Active && owner.has_commit)?;
                require_condition(durable_commit.replace(index).is_none())?;
                send(owner, Message::Notice);
            }
            Action::PresentReceipt(index) => {
                require_condition(*durable_commit == Some(index))?;
                follower.is_confirmed |= follower.generation? == index
                    || self.has_mutation(Mutation::AcceptReceiptOfOtherGeneration);
            }
            Action::RequestLease(index) => {
                require_condition(owners[index].renewal == Renewal::Unrequested)?;
                owners[index].renewal = Renewal::Requested(*time);
            }
            Action::ConfirmOwnership(index) => {
                let Renewal::Requested(request_time) = owners[index].renewal else { return None };
                let is_sealed = owners[index].phase == Phase::Fenced;
                require_condition(
                    !is_sealed || self.has_mutation(Mutation::GrantWithoutConfirmation),
                )?;
                owners[index].renewal = Renewal::Confirmed(request_time);
            }
            Action::GrantLease(index) => {
                let owner = &mut owners[index];
                let Renewal::Confirmed(request_time) = owner.renewal else { return None };
                (owner.renewal, owner.lease_deadline) =
                    (Renewal::Granted, *time + LEASE_TICK_COUNT);
                owner.link.push_back(Message::Grant { request_time });
            }
            Action::BeginRevocation(index) => {
                let owner = &mut owners[index];
                require_condition(
                    owner.phase == Phase::Active && owner.revocation_deadline.is_none(),
                )?;
                state.is_revocation_stored = true;
                owner.revocation_deadline = Some(owner.lease_deadline);
                send(owner, Message::Revocation);
            }
            Action::FinishRevocation(index) => {
                let owner = &owners[index];
                let is_settled = *time >= owner.revocation_deadline?
                    || !owner.link.contains(&Message::Revocation)
                    || self.has_mutation(Mutation::ReturnWithoutAcknowledgement);
                require_condition(is_settled && *time >= owner.earlier_lease_deadline)?;
                state.has_revocation_returned = true;
            }
            Action::Deliver(index) => {
                self.handle_message(follower, index, owners[index].link.pop_front()?, *time);
            }
        }
        Some(())
    }

    fn handle_message(&self, follower: &mut Follower, index: usize, message: Message, time: u8) {
        let is_source = follower.generation == Some(index)
            || self.has_mutation(Mutation::AcceptMessageOfReplacedFeed);
        match message {
            Message::Grant { request_time } => {
                let is_from_grant = self.has_mutation(Mutation::CountLeaseFromGrant);
                let start_time = if is_from_grant { time } else { request_time };
                follower.expiry_times[index] = start_time + LEASE_TICK_COUNT;
            }
            Message::Start { is_revoked } if follower.generation <= Some(index) => {
                (follower.generation, follower.released_expiry_time) = (Some(index), None);
                follower.is_revoked |= is_revoked;
                if !follower.is_confirmed && !self.has_mutation(Mutation::KeepUnconfirmedCommit) {
                    follower.commit = None;
                }
            }
            Message::Commit if is_source => {
                follower.commit.get_or_insert(index);
                follower.is_confirmed |= self.has_mutation(Mutation::ServeUnconfirmedCommit);
            }
            Message::Notice if is_source => follower.is_confirmed = true,
            Message::Revocation if is_source => follower.is_revoked = true,
            Message::Release
                if is_source && !self.has_mutation(Mutation::RenewLeaseAfterRelease) =>
            {
                follower.released_expiry_time = Some(follower.expiry_times[index]);
            }
            _ => {}
        }
    }
}

impl Model for FollowerModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.owners[0].phase = Phase::Active;
        if self.scenario == Scenario::Commits {
            state.follower.expiry_times = [u8::MAX; 2];
        }
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([SealLog, Release, Attach]);
        actions.extend((self.scenario == Scenario::Leases).then_some(AdvanceClock));
        let constructors: &[fn(usize) -> Action] = match self.scenario {
            Scenario::Commits => &[StartFeed, Deliver, AdmitCommit, MakeDurable, PresentReceipt],
            Scenario::Leases => &[
                StartFeed,
                Deliver,
                RequestLease,
                ConfirmOwnership,
                GrantLease,
                BeginRevocation,
                FinishRevocation,
            ],
        };
        actions.extend(constructors.iter().flat_map(|create_action| [0, 1].map(create_action)));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        self.apply_action(&mut next_state, action)?;
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        match self.scenario {
            Scenario::Commits => vec![
                Property::<Self>::always("a served commit is durable", |_, state| {
                    state
                        .get_served_commit()
                        .is_none_or(|commit| state.durable_commit == Some(commit))
                }),
                Property::<Self>::sometimes(
                    "a receipt replaces the notice of a fenced owner",
                    |_, state| {
                        let owner = &state.owners[0];
                        state.get_served_commit() == Some(0)
                            && owner.phase == Phase::Fenced
                            && owner.link.contains(&Message::Notice)
                    },
                ),
                Property::<Self>::sometimes(
                    "the next owner's commit replaces a lost one",
                    |_, state| state.owners[0].has_commit && state.get_served_commit() == Some(1),
                ),
            ],
            Scenario::Leases => vec![
                Property::<Self>::always("nothing is served after a revocation", |_, state| {
                    !(state.has_revocation_returned && state.serves_reads())
                }),
                Property::<Self>::sometimes(
                    "a revocation outlasts a silent follower",
                    |_, state| {
                        state.has_revocation_returned
                            && state.owners[0].link.contains(&Message::Revocation)
                    },
                ),
            ],
        }
    }
}
