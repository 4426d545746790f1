//! The owner: acknowledgements, confirmations and header writes.

use super::{
    Mutation::{self, *},
    ReplicationModel, require_condition,
    state::{Destination, Header, MemberName, Phase, State},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerAction {
    Acknowledge,
    /// The create-if-absent of a segment arrives at the store.
    StoreSegment(u8),
    /// With a checkpoint, the header also trims everything that is acknowledged.
    SendHeader {
        destination: Destination,
        has_checkpoint: bool,
    },
    /// Manifests cover everything, so the owner seals its log without fencing the members.
    SendClose,
    LandHeader,
    LearnHeader,
}

/// Returns whether the owner may know that `destination` durably holds `position`.
fn is_durable(state: &State, destination: Destination, position: u8) -> bool {
    match destination {
        Destination::Store => state.store_segments.contains(position),
        Destination::Ensemble(members) => has_quorum(members, |name| {
            state.get_log_server(name).acknowledged_ends[usize::from(name.incarnation)] > position
        }),
    }
}

fn has_quorum(members: [MemberName; 3], has_voted: impl Fn(MemberName) -> bool) -> bool {
    members.into_iter().filter(|&name| has_voted(name)).count() >= 2
}

impl ReplicationModel {
    pub(super) fn list_owner_actions(&self, state: &State) -> impl Iterator<Item = OwnerAction> {
        let name_ensemble = |indexes: [u8; 3]| {
            Destination::Ensemble(indexes.map(|index| MemberName {
                index,
                incarnation: state.log_servers[usize::from(index)].incarnation,
            }))
        };
        let destinations = [
            Some(state.owner.header.destination),
            Some(name_ensemble([0, 1, 2])),
            self.bounds.has_spare.then(|| name_ensemble([0, 1, 3])),
            self.bounds.has_store_fallback.then_some(Destination::Store),
        ];
        use OwnerAction::*;
        (destinations.into_iter().flatten())
            .flat_map(|destination| {
                [false, true].map(|has_checkpoint| SendHeader { destination, has_checkpoint })
            })
            .chain((0..self.bounds.segment_count).map(StoreSegment))
            .chain([Acknowledge, SendClose, LandHeader, LearnHeader])
    }

    pub(super) fn apply_owner_action(&self, state: &mut State, action: OwnerAction) -> Option<()> {
        let (header, end) = (state.owner.header, state.owner.acknowledged_end);
        let is_closed = state.owner.pending_header.unwrap_or(header).phase != Phase::Open;
        match action {
            OwnerAction::Acknowledge => {
                require_condition(!is_closed || self.has_mutation(AcknowledgeAfterClose))?;
                let mut mutations = [AcknowledgeWithNewQuorum, AcknowledgeWithOldQuorum];
                if self.has_mutation(AcknowledgeBeforeChangeLands) && state.header == header {
                    mutations[1] = AcknowledgeBeforeChangeLands;
                }
                require_condition(self.check_destinations(state, mutations, |destination| {
                    is_durable(state, destination, end)
                }))?;
                state.owner.acknowledged_end += 1;
            }
            OwnerAction::StoreSegment(position) => {
                require_condition(state.has_store_writes && state.store_seal != Some(position))?;
                state.store_segments.insert(position);
            }
            OwnerAction::SendHeader { destination, has_checkpoint } => {
                let trim_position = if has_checkpoint { end } else { header.trim_position };
                let is_copied =
                    (trim_position..end).all(|position| is_durable(state, destination, position));
                require_condition(is_copied || self.has_mutation(ChangeBeforeCopy))?;
                state.has_store_writes |= destination == Destination::Store;
                send_header(state, Header { trim_position, destination, ..header })?;
            }
            OwnerAction::SendClose => {
                let phase = Phase::Sealed { end, tail: None };
                send_header(state, Header { phase, trim_position: end, ..header })?;
            }
            OwnerAction::LandHeader => {
                require_condition(state.header == header)?;
                state.header = state.owner.pending_header?;
                state.owner.has_pending_landed = true;
            }
            OwnerAction::LearnHeader => {
                require_condition(std::mem::take(&mut state.owner.has_pending_landed))?;
                state.owner.header = state.owner.pending_header.take()?;
            }
        }
        Some(())
    }

    /// Returns whether a confirmation that starts now can succeed. A member that refuses once
    /// refuses forever, so answers that are spread over time cannot achieve more.
    pub(super) fn can_confirm(&self, state: &State) -> bool {
        let is_confirmed_by = |destination| match destination {
            Destination::Store => false,
            Destination::Ensemble(members) => has_quorum(members, |name| {
                let server = state.get_log_server(name);
                let is_named = server.incarnation == name.incarnation;
                !server.is_fenced && (is_named || self.has_mutation(ConfirmForEarlierIncarnation))
            }),
        };
        let mutations = [ConfirmWithNewQuorum, ConfirmWithOldQuorum];
        state.owner.pending_header.unwrap_or(state.owner.header).phase == Phase::Open
            && (state.header.phase == Phase::Open
                || self.check_destinations(state, mutations, is_confirmed_by))
    }

    /// Checks the stored and the pending destination. Each of `mutations` skips one of them.
    fn check_destinations(
        &self,
        state: &State,
        mutations: [Mutation; 2],
        is_satisfied: impl Fn(Destination) -> bool,
    ) -> bool {
        let headers = [Some(state.owner.header), state.owner.pending_header];
        headers.into_iter().zip(mutations).all(|(header, mutation)| {
            (self.has_mutation(mutation) && state.owner.pending_header.is_some())
                || header.is_none_or(|header| is_satisfied(header.destination))
        })
    }
}

/// The owner has at most one header write in flight.
fn send_header(state: &mut State, header: Header) -> Option<()> {
    let owner = &mut state.owner;
    require_condition(owner.pending_header.is_none() && owner.header.phase == Phase::Open)?;
    require_condition(header != owner.header)?;
    state.remaining.header_write_count = state.remaining.header_write_count.checked_sub(1)?;
    owner.pending_header = Some(Header { version: header.version + 1, ..header });
    Some(())
}
