//! A model of a seal with one CAS, which the commit log does not use yet. A sealer fences the log servers
//! first, and then replaces the open header by a sealed one. The tail stays on the log servers until a later
//! CAS has copied it into a pack.
//!
//! The owner writes checkpoints, replaces a member, or falls back to object storage, and its CAS lands
//! arbitrarily late. Members restart, and one loses its disk. The rules, each of which has a [`Mutation`]:
//! 1. A sealer needs the answers of two members that have not restarted, or of all three. It takes the
//!    longest tail.
//! 2. It serves the log only after its CAS. After a conflict it starts again, and uses the winner's end.
//! 3. The sealed header has the segments that no later segment proves to be durable.
//! 4. Members keep the tail until the header trims it, and a restarted member acknowledges nothing.
//! 5. Until its CAS has returned, the owner needs both destinations, and keeps the packs of both headers.
//! 6. The owner deletes only its own packs, and the tail's pack is stored before a header names it.
//!
//! The model omits the steps of a seal in object storage, a second change of the destination, and liveness.

mod owner;
mod sealer;
mod state;

use stateright::{Model, Property};

pub use self::state::{Bounds, Destination, State};
use self::state::{MEMBER_COUNT, Member, TAIL_PACK};
use crate::{CheckReport, check_model, require_condition};

/// Each mutation removes one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    FenceOneMember,
    CountRestartedMember,
    SelectShortestTail,
    ServeWithoutStore,
    ReadHeaderInsteadOfCas,
    KeepAnswersAfterConflict,
    UseOwnEndAfterConflict,
    OmitUnprovenSegments,
    DropTailWhenSealed,
    AcknowledgeAfterRestart,
    RequireOnlyNextDestination,
    RequireOnlyCurrentDestination,
    DeletePackBeforeCas,
    DeletePackOfSealer,
    PublishUnstoredPack,
}

/// An index is that of a member or of a sealer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    CreateSegment,
    StoreSegment,
    AcknowledgeSegment,
    SendCheckpoint(Destination),
    LandCheckpoint,
    DeletePacks,
    SyncSegment(usize),
    TrimMember(usize),
    RestartMember { index: usize, loses_disk: bool },
    ReadHeader(usize),
    FenceMember { sealer_index: usize, index: usize },
    SendSeal(usize),
    FinishSeal(usize),
    SealInStore(usize),
    StoreTailPack,
    PublishTailPack,
}

#[derive(Clone, Copy, Debug)]
pub struct DirectSealModel {
    pub bounds: Bounds,
    pub mutation: Option<Mutation>,
}

impl DirectSealModel {
    /// Explores every state within the bounds, or until the first violation.
    pub fn check(self, thread_count: usize) -> CheckReport<Action> {
        check_model(self, thread_count)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    pub(crate) fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::CreateSegment => self.create_segment(state),
            Action::StoreSegment => Self::store_segment(state),
            Action::AcknowledgeSegment => self.acknowledge_segment(state),
            Action::SendCheckpoint(destination) => self.send_checkpoint(state, destination),
            Action::LandCheckpoint => Self::land_checkpoint(state),
            Action::DeletePacks => self.delete_packs(state),
            Action::SyncSegment(index) => self.sync_segment(state, index),
            Action::TrimMember(index) => self.trim_member(state, index),
            Action::RestartMember { index, loses_disk } => {
                self.restart_member(state, index, loses_disk)
            }
            Action::ReadHeader(index) => Self::read_header(state, index),
            Action::FenceMember { sealer_index, index } => {
                Self::fence_member(state, sealer_index, index)
            }
            Action::SendSeal(index) => self.send_seal(state, index),
            Action::FinishSeal(index) => self.finish_seal(state, index),
            Action::SealInStore(index) => Self::seal_in_store(state, index),
            Action::StoreTailPack => Self::store_tail_pack(state),
            Action::PublishTailPack => self.publish_tail_pack(state),
        }
    }

    fn accepts_owner(&self, member: Member) -> bool {
        !member.is_fenced
            && (!member.has_restarted || self.has_mutation(Mutation::AcknowledgeAfterRestart))
    }

    fn sync_segment(&self, state: &mut State, index: usize) -> Option<()> {
        let headers = [Some(state.owner_header), state.owner_cas];
        require_condition(
            headers.iter().flatten().any(|it| it.destination.list_members().contains(&index)),
        )?;
        let member = &mut state.members[index];
        require_condition(self.accepts_owner(*member) && member.end < state.created_count)?;
        member.end += 1;
        member.acknowledged_end = member.end;
        Some(())
    }

    fn trim_member(&self, state: &mut State, index: usize) -> Option<()> {
        let drops_tail =
            state.header.end.is_some() && self.has_mutation(Mutation::DropTailWhenSealed);
        let member = &mut state.members[index];
        let position = if drops_tail { member.end } else { state.header.trim_position };
        member.start = member.start.max(position.min(member.end));
        Some(())
    }

    fn restart_member(&self, state: &mut State, index: usize, loses_disk: bool) -> Option<()> {
        let restart_count = state.members.iter().filter(|member| member.has_restarted).count();
        let member = &mut state.members[index];
        require_condition(restart_count < self.bounds.restart_count && !member.has_restarted)?;
        (member.has_restarted, member.is_fenced) = (true, false);
        if loses_disk {
            require_condition(!std::mem::replace(&mut state.has_lost_disk, true))?;
            (member.start, member.end) = (0, 0);
        }
        Some(())
    }

    fn list_ends(state: &State) -> impl Iterator<Item = u8> {
        state.sealers.iter().filter_map(|sealer| sealer.served_end).chain(state.header.end)
    }

    /// A seal without a CAS could get the properties other than the first from a consensus among the members.
    fn has_cas(&self) -> bool {
        !matches!(
            self.mutation,
            Some(Mutation::ServeWithoutStore | Mutation::ReadHeaderInsteadOfCas)
        )
    }

    fn list_situations(&self) -> Vec<Property<Self>> {
        let Bounds { may_fall_back, may_change_ensemble, restart_count, has_pack_steps, .. } =
            self.bounds;
        let mut situations = vec![Property::<Self>::sometimes(
            "the end includes an unacknowledged segment",
            |_, state| state.header.end > Some(state.acknowledged_count),
        )];
        situations.extend(may_fall_back.then(|| {
            Property::<Self>::sometimes("a fenced owner continues in the store", |_, state| {
                let is_fenced = |member: &Member| member.is_fenced && member.end == 0;
                state.acknowledged_count > 0 && state.members[..3].iter().all(is_fenced)
            })
        }));
        situations.extend(may_change_ensemble.then(|| {
            Property::<Self>::sometimes(
                "the second ensemble is sealed with a segment",
                |_, state| {
                    state.header.destination == Destination::SecondEnsemble
                        && state.header.end > Some(state.header.trim_position)
                },
            )
        }));
        situations.extend((restart_count > 0).then(|| {
            Property::<Self>::sometimes("a log is sealed and has lost a disk", |_, state| {
                state.has_lost_disk && state.header.end > Some(0)
            })
        }));
        situations.extend(has_pack_steps.then(|| {
            Property::<Self>::sometimes("the tail's pack replaces a checkpoint", |_, state| {
                state.header.pack == TAIL_PACK && state.owner_header.trim_position > 0
            })
        }));
        situations
    }
}

impl Model for DirectSealModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let bounds = self.bounds;
        actions.extend([
            CreateSegment,
            StoreSegment,
            AcknowledgeSegment,
            LandCheckpoint,
            PublishTailPack,
        ]);
        actions.push(SendCheckpoint(Destination::FirstEnsemble));
        actions.extend(
            bounds.may_change_ensemble.then_some(SendCheckpoint(Destination::SecondEnsemble)),
        );
        actions.extend(bounds.may_fall_back.then_some(SendCheckpoint(Destination::Store)));
        if bounds.has_pack_steps {
            actions.extend([DeletePacks, StoreTailPack]);
        }
        for index in 0..MEMBER_COUNT - usize::from(!bounds.may_change_ensemble) {
            actions.extend([SyncSegment(index), TrimMember(index)]);
            actions.extend([false, true].map(|loses_disk| RestartMember { index, loses_disk }));
            actions.extend(
                (0..bounds.sealer_count).map(|sealer_index| FenceMember { sealer_index, index }),
            );
        }
        for index in 0..bounds.sealer_count {
            actions.extend([
                ReadHeader(index),
                SendSeal(index),
                FinishSeal(index),
                SealInStore(index),
            ]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = *state;
        self.apply_action(&mut next_state, action)?;
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always("no acknowledged segment is above the end", |_, state| {
                Self::list_ends(state).all(|end| end >= state.acknowledged_count)
            }),
            Property::<Self>::always("all readers use the same end", |model, state| {
                !model.has_cas() || Self::list_ends(state).min() == Self::list_ends(state).max()
            }),
            Property::<Self>::always(
                "an acknowledged or served segment is recoverable",
                |model, state| {
                    let end = Self::list_ends(state).fold(state.acknowledged_count, u8::max);
                    !model.has_cas() || (0..end).all(|position| state.is_recoverable(position))
                },
            ),
            // The owner's lease counts from the start of such a check.
            Property::<Self>::always("no members confirm a sealed log", |model, state| {
                state.header.end.is_none() || !model.can_members_confirm(state)
            }),
        ];
        properties.extend(self.list_situations());
        properties
    }
}
