//! What must hold in every state, and the situations that show that the bounds are not too tight.

use stateright::Property;

use super::{
    Bounds, ReplicationModel,
    state::{Destination, Phase, PositionSet, State},
};

type ModelProperty = Property<ReplicationModel>;

pub(super) fn list_properties(bounds: &Bounds) -> Vec<ModelProperty> {
    let mut properties = vec![
        ModelProperty::always("acknowledged segments are recoverable", |model, state| {
            let is_sealed = matches!(state.header.phase, Phase::Sealed { .. });
            // With two lost disks the log may be unrecoverable, but must then stay unsealed.
            find_recoverable_end(state) >= state.owner.acknowledged_end
                || (!is_sealed && count_lost_disks(model, state) > 1)
        }),
        ModelProperty::always("a sealed header names its own tail", |_, state| {
            !matches!(state.header.phase, Phase::Sealed { end, tail: Some(index) }
                if state.tails[usize::from(index)] != Some(end))
        }),
        ModelProperty::always("all successors replay the same log", |_, state| {
            state.replayed_ends.0.count_ones() <= 1
        }),
        ModelProperty::always("nothing is confirmed after a replay", |model, state| {
            state.replayed_ends.0 == 0 || !model.can_confirm(state)
        }),
        ModelProperty::sometimes(
            "a tail is replayed after every allowed restart",
            |model, state| {
                matches!(state.header.phase, Phase::Sealed { tail: Some(_), .. })
                    && state.owner.acknowledged_end == model.bounds.segment_count
                    && state.owner.header.version == model.bounds.header_write_count
                    && state.remaining.restart_count == 0
                    && state.replayed_ends.0 != 0
            },
        ),
    ];
    if bounds.sealer_count > 1 {
        properties.push(ModelProperty::sometimes(
            "two tails differ",
            |_, state| matches!(state.tails, [Some(first), Some(second)] if first != second),
        ));
    }
    if bounds.has_store_fallback {
        properties.push(ModelProperty::sometimes("a seal follows a stored segment", |_, state| {
            state.store_seal > Some(state.header.trim_position)
        }));
    }
    properties
}

fn count_lost_disks(model: &ReplicationModel, state: &State) -> u8 {
    let count_disks = |bounds: &Bounds| bounds.empty_disk_count + bounds.old_disk_count;
    count_disks(&model.bounds) - count_disks(&state.remaining)
}

fn find_recoverable_end(state: &State) -> u8 {
    let segments = match (state.header.phase, state.header.destination) {
        (Phase::Sealed { end, .. }, _) => return end,
        (_, Destination::Store) => state.store_segments,
        (_, Destination::Ensemble(members)) => PositionSet(
            members.into_iter().fold(0, |union, name| union | state.get_log_server(name).disk.0),
        ),
    };
    segments.find_first_gap(state.header.trim_position)
}
