//! What must hold in every state, and the situations that show that a check is not vacuous.

use stateright::Property;

use crate::{
    Bounds, Mutation, ProtocolModel,
    state::State,
    store::{LogState, LogStream, Ownership},
};

pub(crate) fn list_invariants() -> Vec<Property<ProtocolModel>> {
    vec![
        Property::always("acknowledged entries are recoverable", |_, state| is_recoverable(state)),
        Property::always("acknowledged histories agree", |_, state: &State| {
            !state.observations.has_diverged
        }),
        Property::always("layers exist and are contiguous", |_, state| are_layers_valid(state)),
        Property::always("a confirmed status is current", is_confirmed_status_current),
        Property::always("deletion is final", |_, State { observations, manifest, .. }| {
            !observations.has_commit_after_deletion
                && (!observations.is_deleted || manifest.ownership == Ownership::Deleted)
        }),
        Property::always("no intact log is reported as corrupt", |_, state: &State| {
            !state.observations.has_reported_corruption
        }),
    ]
}

pub(crate) fn list_situations(bounds: &Bounds) -> Vec<Property<ProtocolModel>> {
    let situations = [
        (
            bounds.attach_count,
            Property::sometimes("a later generation has a commit", |_, state: &State| {
                state.observations.history.iter().any(|&generation| generation > 1)
            }),
        ),
        (
            bounds.checkpoint_count.min(bounds.attach_count),
            Property::sometimes("an attach replays a checkpoint", |_, state: &State| {
                let header = state.logs[0].header;
                let is_replayed =
                    state.manifest.generation > 1 && !state.observations.history.is_empty();
                header.is_sealed() && header.checkpoint.is_some() && is_replayed
            }),
        ),
        (
            bounds.claim_count,
            Property::sometimes("an inherited log is open", |_, state: &State| {
                let mut streams = state.manifest.inherited_logs.iter();
                streams.any(|stream| state.logs[stream.log].header.state == LogState::Open)
            }),
        ),
        (
            bounds.attach_count.saturating_sub(1),
            Property::sometimes("two logs are inherited", |_, state: &State| {
                state.manifest.inherited_logs.len() > 1
            }),
        ),
        (
            bounds.sealed_trim_count,
            Property::sometimes("only the final seal remains", |_, state: &State| {
                let log = &state.logs[0];
                log.header.is_fully_trimmed()
                    && log.header.trim_position > 0
                    && log.slots.len() == 1
            }),
        ),
        (
            bounds.release_count,
            Property::sometimes("the database is released", |_, state: &State| {
                state.manifest.ownership == Ownership::Released
            }),
        ),
        (
            bounds.delete_count,
            Property::sometimes("the database is deleted", |_, state: &State| {
                state.observations.is_deleted
            }),
        ),
    ];
    situations.into_iter().filter(|(count, _)| *count > 0).map(|(_, property)| property).collect()
}

/// Returns whether an attach that started now would find everything that was acknowledged.
fn is_recoverable(State { manifest, logs, observations, .. }: &State) -> bool {
    if manifest.ownership == Ownership::Deleted {
        return true;
    }
    let read_stream = |LogStream { log, generation }| {
        let mut entries = logs[log].read_entries(logs[log].header)?;
        entries.retain(|entry| entry.generation == generation);
        Some(entries)
    };
    let streams: Option<Vec<_>> =
        manifest.list_log_streams().into_iter().map(read_stream).collect();
    streams.and_then(|streams| manifest.replay_entries(&streams.concat())).is_some_and(
        |recovered| {
            recovered.get_history().starts_with(&observations.history)
                && recovered.writer_epoch >= observations.writer_epoch
        },
    )
}

fn are_layers_valid(state: &State) -> bool {
    let mut end_lsn = 0;
    state.manifest.layers.iter().all(|layer| {
        let is_contiguous = usize::from(layer.start_lsn) == end_lsn;
        end_lsn += layer.commits.len();
        is_contiguous && !state.deleted_layers.contains(layer)
    })
}

/// A status request may arrive directly before the header read, so it must reflect all reports.
fn is_confirmed_status_current(model: &ProtocolModel, state: &State) -> bool {
    state.processes.iter().all(|process| {
        let is_confirmed = state.logs[process.log_owner.log].header.state == LogState::Open
            || model.has_mutation(Mutation::SkipConfirmation);
        process.attachment.as_ref().filter(|next| next.is_active && is_confirmed).is_none_or(
            |next| {
                next.history.len() >= state.observations.history.len()
                    && next.writer_epoch >= state.observations.writer_epoch
            },
        )
    })
}
