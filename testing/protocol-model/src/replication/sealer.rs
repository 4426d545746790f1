//! A sealer, and the successor that replays the sealed log.
//!
//! `trim_position` and `destination` never change once the header has left `open`, so a sealer
//! needs no copy of them.

use super::{
    Mutation::*,
    ReplicationModel, require_condition,
    state::{Destination, Phase, Sealer, Standing, State},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealerAction {
    StoreSealing,
    /// Fences and reads the member with this index in the ensemble.
    FenceMember(usize),
    /// Uploads the tail, or creates the seal of a log in the store.
    DecideEnd,
    StoreSealed,
    /// Any process deletes this sealer's tail as garbage.
    DeleteTail,
    ReplayLog,
}

impl SealerAction {
    pub(super) const ALL: [Self; 8] = [
        Self::StoreSealing,
        Self::FenceMember(0),
        Self::FenceMember(1),
        Self::FenceMember(2),
        Self::DecideEnd,
        Self::StoreSealed,
        Self::DeleteTail,
        Self::ReplayLog,
    ];
}

impl ReplicationModel {
    pub(super) fn apply_sealer_action(
        &self,
        state: &mut State,
        index: usize,
        action: SealerAction,
    ) -> Option<()> {
        let phase = state.header.phase;
        require_condition((phase == Phase::Open) == (action == SealerAction::StoreSealing))?;
        match action {
            SealerAction::StoreSealing => state.header.phase = Phase::Sealing,
            SealerAction::FenceMember(member_index) => {
                self.fence_member(state, index, member_index)?
            }
            SealerAction::DecideEnd => self.decide_end(state, index)?,
            SealerAction::StoreSealed => {
                let Sealer::Decided { end, tail } = state.sealers[index] else { return None };
                if phase == Phase::Sealing || self.has_mutation(ReplaceSealedHeader) {
                    state.header.phase = Phase::Sealed { end, tail };
                }
                state.sealers[index] = Sealer::Finished;
            }
            SealerAction::DeleteTail => {
                require_condition(match phase {
                    Phase::Sealed { tail, .. } => tail != Some(index as u8),
                    _ => self.has_mutation(DeleteTailBeforeSealed),
                })?;
                state.tails[index] = None;
            }
            SealerAction::ReplayLog => {
                state.replayed_ends.insert(match (phase, state.sealers[index]) {
                    (Phase::Sealed { end, tail: Some(_) }, _)
                        if self.has_mutation(ExtendTailFromStore) =>
                    {
                        state.store_segments.find_first_gap(end)
                    }
                    (Phase::Sealed { end, .. }, _) => end,
                    (_, Sealer::Decided { end, .. }) if self.has_mutation(ReplayBeforeSealed) => {
                        end
                    }
                    _ => return None,
                })
            }
        }
        Some(())
    }

    fn fence_member(&self, state: &mut State, index: usize, member_index: usize) -> Option<()> {
        let (Phase::Sealing, Destination::Ensemble(members), Sealer::Fencing { answers, segments }) =
            (state.header.phase, state.header.destination, &mut state.sealers[index])
        else {
            return None;
        };
        require_condition(answers[member_index].is_none())?;
        let name = members[member_index];
        let server = &mut state.log_servers[usize::from(name.index)];
        let skips_fence = self.has_mutation(ReadWithoutFence)
            || (self.has_mutation(ForgetFenceOfUnknownLog) && server.next_position == 0);
        server.is_fenced |= !skips_fence;
        segments.0 |= server.disk.0;
        answers[member_index] = Some(if server.incarnation == name.incarnation {
            Standing::Unchanged
        } else if server.disk_incarnation > name.incarnation {
            Standing::DataLost
        } else if self.has_mutation(TrustRestartedMember) {
            Standing::Unchanged
        } else {
            Standing::Restarted
        });
        Some(())
    }

    fn decide_end(&self, state: &mut State, index: usize) -> Option<()> {
        let Sealer::Fencing { answers, segments } = state.sealers[index] else { return None };
        let trim_position = state.header.trim_position;
        state.sealers[index] = if state.header.destination == Destination::Store {
            let end = state.store_segments.find_first_gap(trim_position);
            state.store_seal = Some(end).filter(|_| !self.has_mutation(SkipStoreSeal));
            Sealer::Decided { end, tail: None }
        } else {
            require_condition(self.are_answers_sufficient(answers))?;
            let end = segments.find_first_gap(trim_position);
            let tail_index = if self.has_mutation(ShareTailName) { 0 } else { index };
            state.tails[tail_index] = Some(end);
            Sealer::Decided { end, tail: Some(tail_index as u8) }
        };
        Some(())
    }

    fn are_answers_sufficient(&self, answers: [Option<Standing>; 3]) -> bool {
        let silence = self.has_mutation(CountSilenceAsAnswer).then_some(Standing::DataLost);
        let count_answers =
            |expected| answers.iter().filter(|answer| answer.or(silence) == expected).count();
        let max_lost_count = if self.has_mutation(AcceptTwoLostDisks) { 2 } else { 1 };
        count_answers(Some(Standing::Unchanged)) >= 2
            || (count_answers(None) == 0
                && count_answers(Some(Standing::DataLost)) <= max_lost_count)
    }
}
