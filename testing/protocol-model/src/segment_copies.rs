//! A model of the copies of segments in object storage: an owner writes each segment and its copy
//! concurrently, the store loses objects, and two sealers race with the owner and with each other.
//!
//! Objects are lost only after their acknowledgement and before a sealer lists the log. A segment that is
//! lost while a sealer probes its position looks like a write that has not arrived, in any design.

use stateright::{Model, Property};

use crate::{CheckReport, check_model};

const SEGMENT_COUNT: usize = 3;
/// The last position can only hold a seal.
const POSITION_COUNT: usize = SEGMENT_COUNT + 1;
const SEALER_COUNT: usize = 2;

/// Each mutation removes one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    AcknowledgeWithoutCopy,
    AcknowledgeWithoutSegment,
    IgnoreCopies,
    /// A sealer takes a copy for the proof that its segment was stored, as it does a watermark.
    SkipInsteadOfRestoring,
    RestoreUnconditionally,
    /// A sealer continues above a seal that has refused its restoration.
    CountCopyAtSeal,
    IgnoreDurablePositionOfCopies,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    StartSegment,
    CreateSegment(usize),
    PutCopy(usize),
    Acknowledge,
    LoseSegment(usize),
    LoseCopy(usize),
    /// The next request of this sealer.
    Seal(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Slot {
    #[default]
    Free,
    Segment,
    Seal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Objects {
    slots: [Slot; POSITION_COUNT],
    copies: [bool; POSITION_COUNT],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Sealer {
    #[default]
    Idle,
    Restoring {
        listing: Objects,
        position: usize,
    },
    Probing {
        position: usize,
    },
    Ending {
        end: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    objects: Objects,
    /// The writes of the owner that have succeeded.
    written: Objects,
    /// The `durable_position` in each segment that the owner has started to write.
    durable_positions: [Option<usize>; POSITION_COUNT],
    acknowledged_count: usize,
    sealers: [Sealer; SEALER_COUNT],
    sealed_end: Option<usize>,
    /// The positions that have lost both their objects.
    is_destroyed: [bool; POSITION_COUNT],
    /// The provable end when sealing began, if a loss had left no evidence by then. A seal below the
    /// owner's position does not fence it.
    end_before_undetectable_loss: Option<usize>,
}

#[derive(Clone, Copy, Debug)]
pub struct SegmentCopyModel {
    pub mutation: Option<Mutation>,
}

impl State {
    /// Returns the number of segments that recovery replays, or `None` if it reports corruption.
    fn read_log(&self, end: usize) -> Option<usize> {
        self.objects.slots[..end].iter().all(|&slot| slot == Slot::Segment).then_some(end)
    }

    /// Returns the highest end that the remaining objects of acknowledged segments prove.
    fn compute_provable_end(&self) -> usize {
        let intact = (0..self.acknowledged_count).filter(|&position| !self.is_destroyed[position]);
        let prefix = (0..self.acknowledged_count).take_while(|&it| !self.is_destroyed[it]).count();
        intact.filter_map(|position| self.durable_positions[position]).fold(prefix, usize::max)
    }
}

impl SegmentCopyModel {
    /// Explores every state, or until the first violation.
    pub fn check(self, thread_count: usize) -> CheckReport<Action> {
        check_model(self, thread_count)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn restore_segment(&self, state: &mut State, listing: Objects, position: usize) -> Sealer {
        let next = Sealer::Restoring { listing, position: position + 1 };
        let has_copy = |it: usize| listing.copies[it] && !self.has_mutation(Mutation::IgnoreCopies);
        let slot = &mut state.objects.slots[position];
        match listing.slots[position] {
            Slot::Segment => return next,
            Slot::Free if has_copy(position) => {
                if self.has_mutation(Mutation::SkipInsteadOfRestoring) {
                    return next;
                }
                if *slot == Slot::Free || self.has_mutation(Mutation::RestoreUnconditionally) {
                    *slot = Slot::Segment;
                }
                if *slot == Slot::Segment || self.has_mutation(Mutation::CountCopyAtSeal) {
                    return next;
                }
            }
            Slot::Free | Slot::Seal => {}
        }
        let proofs = (position..POSITION_COUNT).filter(|&later| {
            listing.slots[later] == Slot::Segment
                || (has_copy(later) && !self.has_mutation(Mutation::IgnoreDurablePositionOfCopies))
        });
        let proven_ends = proofs.filter_map(|later| state.durable_positions[later]);
        Sealer::Probing { position: proven_ends.fold(position, usize::max) }
    }

    fn advance_sealer(&self, state: &mut State, sealer: Sealer) -> Sealer {
        match sealer {
            Sealer::Idle => Sealer::Restoring { listing: state.objects, position: 0 },
            Sealer::Restoring { listing, position } => {
                self.restore_segment(state, listing, position)
            }
            Sealer::Probing { position } if state.objects.slots[position] == Slot::Segment => {
                Sealer::Probing { position: position + 1 }
            }
            Sealer::Probing { position } => {
                state.objects.slots[position] = Slot::Seal;
                Sealer::Ending { end: position }
            }
            Sealer::Ending { end } => {
                state.sealed_end.get_or_insert(end);
                sealer
            }
        }
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require_condition = |condition: bool| condition.then_some(());
        match action {
            Action::StartSegment => {
                let mut segments = state.durable_positions[..SEGMENT_COUNT].iter_mut();
                *segments.find(|it| it.is_none())? = Some(state.acknowledged_count);
            }
            Action::CreateSegment(position) => {
                state.durable_positions[position]?;
                require_condition(state.written.slots[position] == Slot::Free)?;
                // An object with the same bytes counts as written.
                require_condition(state.objects.slots[position] != Slot::Seal)?;
                state.objects.slots[position] = Slot::Segment;
                state.written.slots[position] = Slot::Segment;
            }
            Action::PutCopy(position) => {
                state.durable_positions[position]?;
                require_condition(!state.written.copies[position])?;
                (state.objects.copies[position], state.written.copies[position]) = (true, true);
            }
            Action::Acknowledge => {
                let position = state.acknowledged_count;
                require_condition(
                    (state.written.slots[position] == Slot::Segment
                        || self.has_mutation(Mutation::AcknowledgeWithoutSegment))
                        && (state.written.copies[position]
                            || self.has_mutation(Mutation::AcknowledgeWithoutCopy)),
                )?;
                state.acknowledged_count += 1;
            }
            Action::LoseSegment(position) | Action::LoseCopy(position) => {
                require_condition(position < state.acknowledged_count)?;
                require_condition(state.sealers == [Sealer::Idle; SEALER_COUNT])?;
                let Objects { slots, copies } = &mut state.objects;
                match action {
                    Action::LoseSegment(_) => slots[position] = Slot::Free,
                    _ => copies[position] = false,
                }
                // A segment that was acknowledged without a copy has lost only one object.
                state.is_destroyed[position] = slots[position] == Slot::Free
                    && state.written.copies[position]
                    && !copies[position];
            }
            Action::Seal(index) => {
                if state.sealers == [Sealer::Idle; SEALER_COUNT] {
                    state.end_before_undetectable_loss = Some(state.compute_provable_end())
                        .filter(|&end| end < state.acknowledged_count);
                }
                let sealer = state.sealers[index];
                state.sealers[index] = self.advance_sealer(state, sealer);
            }
        }
        Some(())
    }
}

impl Model for SegmentCopyModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for create_action in [CreateSegment, PutCopy, LoseSegment, LoseCopy] {
            actions.extend((0..SEGMENT_COUNT).map(create_action));
        }
        actions.extend((0..SEALER_COUNT).map(Seal).chain([StartSegment, Acknowledge]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = *state;
        self.apply_action(&mut next_state, action)?;
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no provable acknowledgement is dropped", |_, state| {
                let count = state.sealed_end.and_then(|end| state.read_log(end));
                let min_count =
                    state.end_before_undetectable_loss.unwrap_or(state.compute_provable_end());
                count.is_none_or(|count| count >= min_count)
            }),
            Property::<Self>::always("one object of each segment suffices", |_, state| {
                state.is_destroyed.contains(&true)
                    || state.sealed_end.is_none_or(|end| state.read_log(end).is_some())
            }),
            Property::<Self>::sometimes("a segment exists only through its copy", |_, state| {
                state.sealed_end > Some(0) && state.written.slots[0] == Slot::Free
            }),
            Property::<Self>::sometimes("a copy lies at the seal", |_, state| {
                state.sealed_end.is_some_and(|end| state.objects.copies[end])
            }),
            Property::<Self>::sometimes("a loss is reported", |_, state| {
                state.sealed_end.is_some_and(|end| state.read_log(end).is_none())
            }),
        ]
    }
}
