//! What any process may do to another's database and log: seal, attach, delete and trim.

use crate::{
    Mutation, ProtocolModel,
    manifest_owner::Attachment,
    state::{State, consume_bound},
    store::{Entry, Header, LogState, Manifest, Ownership, Slot},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TakeoverAction {
    StartAttach,
    StartDelete,
    /// Sends the next request of the attach or delete.
    Continue,
    CreateSealAhead,
    /// The rest are performed by anyone, on the log with the index of this process.
    TrimSealedLog,
    DeleteSealedSlot {
        position: u8,
    },
    DeleteSealedPacksAndCheckpoints,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Step {
    /// Reads the header, and changes an open one to `sealing`.
    FreezeHeader {
        log: usize,
    },
    /// Every position from `trim_position` up to `position` held a segment.
    Probe {
        log: usize,
        header: Header,
        position: u8,
    },
    RecordEnd {
        log: usize,
        header: Header,
        end: u8,
    },
    Replay {
        log: usize,
        header: Header,
    },
    ReplayOwnLog,
    WriteManifest {
        replayed: Manifest,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Takeover {
    is_delete: bool,
    /// The version that the final CAS expects.
    manifest: Manifest,
    step: Step,
}

impl ProtocolModel {
    pub(crate) fn list_takeover_actions(
        &self,
        state: &State,
        index: usize,
        add: &mut impl FnMut(TakeoverAction),
    ) {
        use TakeoverAction::*;
        let (process, log, remaining) =
            (&state.processes[index], &state.logs[index], state.remaining);
        let step = process.takeover.as_ref().map(|takeover| &takeover.step);
        let can_start =
            step.is_none() && process.attachment.as_ref().is_none_or(Attachment::has_shut_down);
        // A log with no entries is fully trimmed at once. Its other seals may be deleted too.
        let (is_sealed, is_trimmed) = (log.header.is_sealed(), log.header.is_fully_trimmed());
        let actions = [
            (StartAttach, can_start && remaining.attach_count > 0),
            (StartDelete, can_start && remaining.delete_count > 0),
            (Continue, step.is_some()),
            (
                CreateSealAhead,
                matches!(step, Some(Step::Probe { .. })) && remaining.seal_ahead_count > 0,
            ),
            (TrimSealedLog, is_sealed && !is_trimmed && remaining.sealed_trim_count > 0),
            (DeleteSealedPacksAndCheckpoints, is_trimmed),
        ];
        actions.into_iter().filter(|(_, is_enabled)| *is_enabled).for_each(|(next, _)| add(next));
        for &position in log.slots.keys().filter(|_| is_trimmed) {
            if position != log.header.trim_position || self.has_mutation(Mutation::DeleteFinalSeal)
            {
                add(DeleteSealedSlot { position });
            }
        }
    }

    pub(crate) fn apply_takeover_action(
        &self,
        state: &mut State,
        index: usize,
        action: TakeoverAction,
    ) -> Option<()> {
        let log = &mut state.logs[index];
        match action {
            TakeoverAction::StartAttach => {
                consume_bound(&mut state.remaining.attach_count)?;
                self.read_manifest(state, index, false);
            }
            TakeoverAction::StartDelete => {
                consume_bound(&mut state.remaining.delete_count)?;
                self.read_manifest(state, index, true);
            }
            TakeoverAction::Continue => self.continue_takeover(state, index)?,
            TakeoverAction::CreateSealAhead => {
                consume_bound(&mut state.remaining.seal_ahead_count)?;
                let step = &mut state.processes[index].takeover.as_mut()?.step;
                let Step::Probe { log, header, position } = *step else { return None };
                let slot = *state.logs[log].slots.entry(position + 1).or_insert(Slot::Seal);
                if slot == Slot::Seal && self.has_mutation(Mutation::EndAtAnySeal) {
                    *step = Step::RecordEnd { log, header, end: position + 1 };
                }
            }
            // One action suffices, because an entry that is covered stays covered.
            TakeoverAction::TrimSealedLog => {
                consume_bound(&mut state.remaining.sealed_trim_count)?;
                let LogState::Sealed { end } = log.header.state else { return None };
                let entries = log.read_entries(log.header)?;
                entries.into_iter().all(|entry| state.manifest.is_covering(entry)).then_some(())?;
                log.update_header(|header| (header.trim_position, header.checkpoint) = (end, None));
            }
            TakeoverAction::DeleteSealedSlot { position } => _ = log.slots.remove(&position),
            TakeoverAction::DeleteSealedPacksAndCheckpoints => {
                log.packs.clear();
                log.checkpoints.clear();
            }
        }
        Some(())
    }

    /// Starts or restarts a takeover.
    fn read_manifest(&self, state: &mut State, index: usize, is_delete: bool) {
        let (process, manifest) = (&mut state.processes[index], state.manifest.clone());
        let step = match manifest.ownership {
            Ownership::Deleted if !self.has_mutation(Mutation::AttachDeletedDatabase) => return,
            Ownership::Owned { log } if log == process.log_owner.log && !is_delete => {
                Step::ReplayOwnLog
            }
            Ownership::Owned { log } if log == process.log_owner.log => {
                Step::WriteManifest { replayed: manifest.clone() }
            }
            Ownership::Owned { log } if self.has_mutation(Mutation::AttachWithoutSeal) => {
                Step::Replay { log, header: state.logs[log].header }
            }
            Ownership::Owned { log } => Step::FreezeHeader { log },
            Ownership::Released | Ownership::Deleted => {
                Step::WriteManifest { replayed: manifest.clone() }
            }
        };
        process.takeover = Some(Takeover { is_delete, manifest, step });
    }

    fn continue_takeover(&self, state: &mut State, index: usize) -> Option<()> {
        let takeover = state.processes[index].takeover.take()?;
        let is_trim_frozen = !self.has_mutation(Mutation::SealWithoutFreezingTrim);
        let step = match takeover.step {
            Step::FreezeHeader { log } => {
                if state.logs[log].header.state == LogState::Open && is_trim_frozen {
                    state.logs[log].update_header(|header| header.state = LogState::Sealing);
                }
                let header = state.logs[log].header;
                match (header.is_sealed(), takeover.is_delete) {
                    (true, true) => Step::WriteManifest { replayed: takeover.manifest.clone() },
                    (true, false) => Step::Replay { log, header },
                    (false, _) => Step::Probe { log, header, position: header.trim_position },
                }
            }
            Step::Probe { log, header, position } => {
                match state.logs[log].slots.entry(position).or_insert(Slot::Seal) {
                    Slot::Seal => Step::RecordEnd { log, header, end: position },
                    Slot::Segment(_) => Step::Probe { log, header, position: position + 1 },
                }
            }
            Step::RecordEnd { log, header, end } => {
                let current = state.logs[log].header;
                if current == header || (!is_trim_frozen && !current.is_sealed()) {
                    state.logs[log].update_header(|header| header.state = LogState::Sealed { end });
                }
                Step::FreezeHeader { log }
            }
            Step::Replay { log, header } => {
                let entries = state.logs[log].read_entries(header);
                let is_header_unchanged = state.logs[log].header == header;
                return self.replay_entries(state, index, takeover, entries, is_header_unchanged);
            }
            Step::ReplayOwnLog => {
                let owner = &state.processes[index].log_owner;
                (!owner.has_backlog()).then_some(())?;
                let log = &state.logs[owner.log];
                let (entries, is_open) =
                    (log.read_runs(&owner.ledger), log.header.state == LogState::Open);
                return self.replay_entries(state, index, takeover, entries, is_open);
            }
            Step::WriteManifest { .. } => return self.write_manifest(state, index, takeover),
        };
        state.processes[index].takeover = Some(Takeover { step, ..takeover });
        Some(())
    }

    fn replay_entries(
        &self,
        state: &mut State,
        index: usize,
        takeover: Takeover,
        mut entries: Option<Vec<Entry>>,
        is_header_unchanged: bool,
    ) -> Option<()> {
        if self.has_mutation(Mutation::IgnoreEpochsInReplay) {
            entries.as_mut()?.retain(|entry| entry.epoch.is_none());
        }
        if let Some(replayed) = entries.and_then(|next| takeover.manifest.replay_entries(&next)) {
            let step = Step::WriteManifest { replayed };
            state.processes[index].takeover = Some(Takeover { step, ..takeover });
        } else if is_header_unchanged && state.manifest == takeover.manifest {
            state.observations.has_reported_corruption = true;
        } else {
            self.read_manifest(state, index, takeover.is_delete);
        }
        Some(())
    }

    fn write_manifest(&self, state: &mut State, index: usize, takeover: Takeover) -> Option<()> {
        let Takeover { is_delete, manifest, step: Step::WriteManifest { replayed } } = takeover
        else {
            return None;
        };
        let ignores_conflict = is_delete && self.has_mutation(Mutation::DeleteWithoutRestart);
        let process = &mut state.processes[index];
        if state.manifest != manifest && !ignores_conflict {
            self.read_manifest(state, index, is_delete);
        } else if is_delete {
            state.manifest.ownership = Ownership::Deleted;
            state.observations.is_deleted = true;
        } else {
            let ownership = Ownership::Owned { log: process.log_owner.log };
            state.manifest =
                Manifest { generation: manifest.generation + 1, ownership, ..replayed };
            self.mark_covered(&mut process.log_owner, &state.manifest);
            let attachment = process.attachment.insert(Attachment::new(state.manifest.clone()));
            state.observations.record_durable_state(&attachment.history, attachment.writer_epoch);
        }
        Some(())
    }
}
