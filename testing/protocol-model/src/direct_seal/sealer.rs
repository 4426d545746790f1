//! The steps of a sealer, and the copy of the tail that follows a seal.

use super::{
    Destination, DirectSealModel, Mutation, State,
    state::{Answer, Header, Sealer, TAIL_PACK},
};
use crate::require_condition;

/// Without an end, the sealer starts again.
fn reset_sealer(state: &mut State, index: usize, served_end: Option<u8>) {
    state.sealers[index] = Sealer { served_end, ..Sealer::default() };
}

impl DirectSealModel {
    pub(super) fn read_header(state: &mut State, index: usize) -> Option<()> {
        require_condition(state.sealers[index] == Sealer::default())?;
        match state.header.end {
            Some(end) => reset_sealer(state, index, Some(end)),
            None => state.sealers[index].header = Some(state.header),
        }
        Some(())
    }

    pub(super) fn fence_member(state: &mut State, sealer_index: usize, index: usize) -> Option<()> {
        let (sealer, member) = (&mut state.sealers[sealer_index], &mut state.members[index]);
        require_condition(sealer.header?.destination.list_members().contains(&index))?;
        require_condition(sealer.cas.is_none() && sealer.answers[index].is_none())?;
        member.is_fenced = true;
        sealer.answers[index] =
            Some(Answer { end: member.end, has_restarted: member.has_restarted });
        Some(())
    }

    pub(super) fn send_seal(&self, state: &mut State, index: usize) -> Option<()> {
        let Sealer { header: Some(base), answers, cas: None, .. } = state.sealers[index] else {
            return None;
        };
        let answers = answers.into_iter().flatten();
        let counts_restarts = self.has_mutation(Mutation::CountRestartedMember);
        let trusted_count =
            answers.clone().filter(|answer| !answer.has_restarted || counts_restarts).count();
        let min_count = if self.has_mutation(Mutation::FenceOneMember) { 1 } else { 2 };
        require_condition(trusted_count >= min_count || answers.clone().count() == 3)?;
        let ends = answers.map(|answer| answer.end);
        let tail_end =
            if self.has_mutation(Mutation::SelectShortestTail) { ends.min() } else { ends.max() };
        let end = base.trim_position.max(tail_end?);
        let proven_position =
            end.checked_sub(1).map_or(0, |last| state.durable_positions[last as usize]);
        let inline_position = match self.has_mutation(Mutation::OmitUnprovenSegments) {
            true => end,
            false => proven_position.max(base.trim_position),
        };
        // The sealer must read the segments that it puts into the header.
        require_condition((inline_position..end).all(|position| state.is_recoverable(position)))?;
        let cas = Header { version: base.version + 1, end: Some(end), inline_position, ..base };
        // The answers have no further effect, and would only multiply the states.
        state.sealers[index] = Sealer { header: Some(base), cas: Some(cas), ..Sealer::default() };
        Some(())
    }

    pub(super) fn finish_seal(&self, state: &mut State, index: usize) -> Option<()> {
        let (header, sealer) = (state.header, &mut state.sealers[index]);
        let (cas, is_current) = (sealer.cas?, sealer.header == Some(header));
        match self.mutation {
            Some(Mutation::ServeWithoutStore) => reset_sealer(state, index, cas.end),
            Some(Mutation::ReadHeaderInsteadOfCas) if is_current => {
                reset_sealer(state, index, cas.end)
            }
            _ if is_current => {
                state.header = cas;
                reset_sealer(state, index, cas.end);
            }
            Some(Mutation::KeepAnswersAfterConflict) if header.end.is_none() => {
                let Header { end, inline_position, .. } = cas;
                sealer.header = Some(header);
                sealer.cas =
                    Some(Header { version: header.version + 1, end, inline_position, ..header });
            }
            Some(Mutation::UseOwnEndAfterConflict) if header.end.is_some() => {
                reset_sealer(state, index, cas.end)
            }
            _ => reset_sealer(state, index, None),
        }
        Some(())
    }

    pub(super) fn seal_in_store(state: &mut State, index: usize) -> Option<()> {
        let (header, end) = (state.header, state.stored_count);
        require_condition(
            header.destination == Destination::Store && state.sealers[index].header == Some(header),
        )?;
        state.header =
            Header { version: header.version + 1, end: Some(end), inline_position: end, ..header };
        reset_sealer(state, index, Some(end));
        Some(())
    }

    pub(super) fn store_tail_pack(state: &mut State) -> Option<()> {
        let end = state.header.end.filter(|&end| state.header.trim_position < end)?;
        require_condition((0..end).all(|position| state.is_recoverable(position)))?;
        state.stored_packs |= 1 << TAIL_PACK;
        Some(())
    }

    pub(super) fn publish_tail_pack(&self, state: &mut State) -> Option<()> {
        if !self.bounds.has_pack_steps {
            Self::store_tail_pack(state)?;
        }
        let header = state.header;
        let end = header.end.filter(|&end| header.trim_position < end)?;
        require_condition(
            state.stored_packs & 1 << TAIL_PACK != 0
                || self.has_mutation(Mutation::PublishUnstoredPack),
        )?;
        let version = header.version + 1;
        state.header =
            Header { version, trim_position: end, inline_position: end, pack: TAIL_PACK, ..header };
        Some(())
    }
}
