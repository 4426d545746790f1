//! The steps of the log's owner, which never learns of a fence or a seal.

use super::{
    Destination, DirectSealModel, Mutation, State,
    state::{Header, Member, TAIL_PACK},
};
use crate::require_condition;

fn has_quorum(state: &State, destination: Destination, condition: impl Fn(Member) -> bool) -> bool {
    destination.list_members().iter().filter(|&&index| condition(state.members[index])).count() >= 2
}

impl DirectSealModel {
    /// Returns the destinations that the stored header may name, as far as the owner knows.
    fn list_required_destinations(&self, state: &State) -> [Destination; 2] {
        let current = state.owner_header.destination;
        let next = state.owner_cas.map_or(current, |cas| cas.destination);
        match self.mutation {
            Some(Mutation::RequireOnlyNextDestination) => [next; 2],
            Some(Mutation::RequireOnlyCurrentDestination) => [current; 2],
            _ => [current, next],
        }
    }

    pub(super) fn can_members_confirm(&self, state: &State) -> bool {
        (self.list_required_destinations(state).into_iter())
            .all(|destination| has_quorum(state, destination, |member| self.accepts_owner(member)))
    }

    pub(super) fn create_segment(&self, state: &mut State) -> Option<()> {
        require_condition(state.created_count < self.bounds.segment_count)?;
        state.durable_positions[state.created_count as usize] = state.acknowledged_count;
        state.created_count += 1;
        Some(())
    }

    pub(super) fn store_segment(state: &mut State) -> Option<()> {
        let has_seal = state.header.destination == Destination::Store && state.header.end.is_some();
        require_condition(
            state.owner_cas.unwrap_or(state.owner_header).destination == Destination::Store,
        )?;
        require_condition(state.stored_count < state.created_count && !has_seal)?;
        state.stored_count += 1;
        Some(())
    }

    pub(super) fn acknowledge_segment(&self, state: &mut State) -> Option<()> {
        let position = state.acknowledged_count;
        require_condition(self.list_required_destinations(state).into_iter().all(|destination| {
            match destination {
                Destination::Store => state.stored_count > position,
                _ => has_quorum(state, destination, |member| member.acknowledged_end > position),
            }
        }))?;
        state.acknowledged_count += 1;
        Some(())
    }

    /// Stores a pack with every acknowledged segment, and sends the header that names it and `destination`.
    pub(super) fn send_checkpoint(
        &self,
        state: &mut State,
        destination: Destination,
    ) -> Option<()> {
        let (known, trim_position) = (state.owner_header, state.acknowledged_count);
        require_condition(
            state.owner_cas.is_none() && known.version < self.bounds.checkpoint_count,
        )?;
        require_condition(known.destination == Destination::FirstEnsemble)?;
        match destination {
            Destination::FirstEnsemble => require_condition(trim_position > known.trim_position)?,
            Destination::SecondEnsemble => {
                let member = &mut state.members[3];
                (member.start, member.end, member.acknowledged_end) =
                    (trim_position, trim_position, trim_position);
            }
            Destination::Store => state.stored_count = trim_position,
        }
        let version = known.version + 1;
        state.stored_packs |= 1 << version;
        state.owner_cas =
            Some(Header { version, destination, trim_position, pack: version, ..known });
        Some(())
    }

    pub(super) fn land_checkpoint(state: &mut State) -> Option<()> {
        require_condition(state.header == state.owner_header)?;
        state.header = state.owner_cas.take()?;
        state.owner_header = state.header;
        Some(())
    }

    pub(super) fn delete_packs(&self, state: &mut State) -> Option<()> {
        let mut kept_packs = 1 << state.owner_cas.unwrap_or(state.owner_header).pack;
        if !self.has_mutation(Mutation::DeletePackBeforeCas) {
            kept_packs |= 1 << state.owner_header.pack;
        }
        if !self.has_mutation(Mutation::DeletePackOfSealer) {
            kept_packs |= 1 << TAIL_PACK;
        }
        state.stored_packs &= kept_packs;
        Some(())
    }
}
