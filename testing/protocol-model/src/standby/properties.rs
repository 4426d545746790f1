//! What must hold in every state, and the situations that a check must reach to mean anything.

use stateright::Property;

use super::{
    Bounds, StandbyModel,
    state::{Attachment, Entry, State},
};

type StandbyProperty = Property<StandbyModel>;

/// Returns the attachments with an open log, which can confirm a status and acknowledge a commit.
fn iter_confirmed_attachments(state: &State) -> impl Iterator<Item = &Attachment> {
    let processes = state.processes.iter().zip(&state.logs);
    processes
        .filter(|(_, log)| log.end.is_none())
        .filter_map(|(process, _)| process.attachment.as_ref())
}

fn has_promotion(state: &State, condition: impl Fn(&Attachment) -> bool) -> bool {
    iter_confirmed_attachments(state)
        .any(|attachment| !attachment.is_stored_owner() && condition(attachment))
}

fn has_call_returned(state: &State) -> bool {
    state.awaited_leases.is_some_and(|leases| {
        leases
            .into_iter()
            .zip(&state.processes)
            .all(|(is_awaited, process)| !is_awaited || process.has_lease_ended)
    })
}

pub(super) fn list_invariants() -> Vec<StandbyProperty> {
    vec![
        StandbyProperty::always("acknowledged histories agree", |_, state| {
            !state.has_conflicting_commit
        }),
        StandbyProperty::always("no server confirms a deleted database", |_, state| {
            !state.manifest.is_deleted || iter_confirmed_attachments(state).next().is_none()
        }),
        StandbyProperty::always(
            "a confirmed status has every acknowledged commit and epoch",
            |_, state| {
                iter_confirmed_attachments(state)
                    .all(|it| it.history.has_prefix(state.acknowledged))
            },
        ),
        StandbyProperty::always("no server confirms a revoked token", |_, state| {
            iter_confirmed_attachments(state)
                .all(|it| it.manifest.token_generation >= state.manifest.token_generation)
        }),
        StandbyProperty::always("everything acknowledged is recoverable", |model, state| {
            state.manifest.is_deleted
                || model
                    .recover_history(state, &state.manifest, true)
                    .has_prefix(state.acknowledged)
        }),
        // A layer with a later LSN than the copy and its logs exposes a rollback too. An epoch leaves no layer.
        StandbyProperty::always(
            "a rollback of the manifest loses no commit without evidence",
            |model, state| {
                let mut history = model.recover_history(state, &state.copy, true);
                history.epoch = state.acknowledged.epoch;
                state.manifest.is_deleted
                    || history.has_prefix(state.acknowledged)
                    || state.manifest.flushed.length > history.length
            },
        ),
        StandbyProperty::always("the layers of the manifest and of a branch exist", |_, state| {
            let own_layer = (!state.manifest.is_deleted).then_some(state.manifest.layer);
            own_layer
                .iter()
                .chain(&state.branch_layer)
                .all(|layer| state.stored_layers.contains(layer))
        }),
        StandbyProperty::always("an intact database is not reported as corrupt", |_, state| {
            !state.has_reported_corruption
        }),
        StandbyProperty::always("no lease outlasts a deletion or a revocation", |model, state| {
            let readers = state.processes.iter().filter(|process| !process.has_lease_ended);
            let is_outdated = |it: &Attachment| it.manifest.token_generation == 0;
            let has_outdated_reader =
                readers.filter_map(|it| it.attachment.as_ref()).any(is_outdated);
            !(model.bounds.has_leases && has_call_returned(state) && has_outdated_reader)
        }),
    ]
}

pub(super) fn list_situations(bounds: Bounds) -> Vec<StandbyProperty> {
    let situations = [
        (
            true,
            StandbyProperty::sometimes("a standby is promoted", |_, state| {
                has_promotion(state, |_| true)
            }),
        ),
        (
            bounds.commit_count > 0,
            StandbyProperty::sometimes("a standby commits before its first CAS", |_, state| {
                has_promotion(state, |_| state.logs[1].acknowledged_count > 0)
            }),
        ),
        (
            bounds.commit_count > 0,
            StandbyProperty::sometimes(
                "a promotion includes an unacknowledged commit",
                |_, state| has_promotion(state, |it| it.history.length > state.acknowledged.length),
            ),
        ),
        (
            bounds.epoch_count > 0,
            StandbyProperty::sometimes(
                "a promotion includes an epoch of the former owner",
                |_, state| {
                    has_promotion(state, |it| {
                        it.history.epoch > 0 && state.logs[1].entries.is_empty()
                    })
                },
            ),
        ),
        (
            bounds.flush_count > 0,
            StandbyProperty::sometimes("a late flush outdates a promoted standby", |_, state| {
                has_promotion(state, |it| it.manifest != state.manifest)
            }),
        ),
        (
            bounds.operation_count > 0,
            StandbyProperty::sometimes(
                "a standby is promoted after a completed barrier",
                |_, state| {
                    has_promotion(state, |_| {
                        state.logs[0]
                            .list_durable_entries()
                            .iter()
                            .any(|it| matches!(it, Entry::Barrier { .. }))
                    })
                },
            ),
        ),
        (
            bounds.attach_count > 0,
            StandbyProperty::sometimes(
                "a third process inherits the standby's stream",
                |_, state| state.manifest.streams.iter().map(|stream| stream.log).eq([0, 1, 2]),
            ),
        ),
        (
            bounds.standby_change_count > 0,
            StandbyProperty::sometimes("a new standby is promoted", |_, state| {
                has_promotion(state, |it| it.manifest.has_standby(2))
            }),
        ),
        (
            bounds.has_layers,
            StandbyProperty::sometimes(
                "a former owner deletes a layer of the standby",
                |_, state| {
                    has_promotion(state, |it| !state.stored_layers.contains(&it.manifest.layer))
                },
            ),
        ),
        (
            bounds.has_leases,
            StandbyProperty::sometimes(
                "a call returns while a former owner is attached",
                |_, state| {
                    has_call_returned(state)
                        && state.processes[0]
                            .attachment
                            .as_ref()
                            .is_some_and(|it| it.manifest.token_generation == 0)
                },
            ),
        ),
    ];
    situations
        .into_iter()
        .filter_map(|(is_possible, situation)| is_possible.then_some(situation))
        .collect()
}
