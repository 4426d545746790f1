//! What any process may do to another's database and log: seal, attach, delete and trim.

use crate::{
    Mutation, ProtocolModel,
    manifest_owner::Attachment,
    state::{State, consume_bound},
    store::{Entry, Header, LogState, LogStream, Manifest, Ownership, Slot},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TakeoverAction {
    StartAttach,
    /// Sends the CAS of an attach that has only read the manifest.
    Claim,
    /// Sends the CAS of an attach, with the replayed commits in a layer.
    UploadReplayedCommits,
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
    /// Selects the next stream, or the final CAS.
    SelectStream,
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
    /// `manifest` is the result of this takeover's claim.
    is_claimed: bool,
    /// The number of listed streams that have been sealed and read, and their entries.
    stream_count: usize,
    entries: Vec<Entry>,
    step: Step,
}

impl Takeover {
    fn list_log_streams(&self) -> Vec<LogStream> {
        match self.is_claimed {
            true => self.manifest.inherited_logs.clone(),
            false => self.manifest.list_log_streams(),
        }
    }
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
        let attach = process.takeover.as_ref().filter(|takeover| !takeover.is_delete);
        let can_claim = attach.is_some_and(|it| !it.is_claimed && it.stream_count == 0)
            && matches!(step, Some(Step::FreezeHeader { .. }));
        let can_upload = attach.is_some() && matches!(step, Some(Step::WriteManifest { .. }));
        let actions = [
            (Claim, can_claim && remaining.claim_count > 0),
            (UploadReplayedCommits, can_upload && remaining.upload_count > 0),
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
            TakeoverAction::Claim => {
                consume_bound(&mut state.remaining.claim_count)?;
                let takeover = state.processes[index].takeover.take()?;
                if state.manifest == takeover.manifest {
                    state.manifest = self.inherit_logs(state, index);
                    let manifest = state.manifest.clone();
                    state.processes[index].takeover =
                        Some(Takeover { manifest, is_claimed: true, ..takeover });
                } else {
                    self.read_manifest(state, index, false);
                }
            }
            TakeoverAction::UploadReplayedCommits => {
                consume_bound(&mut state.remaining.upload_count)?;
                let takeover = state.processes[index].takeover.take()?;
                self.write_manifest(state, index, takeover, true)?;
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
                entries
                    .into_iter()
                    .all(|entry| self.is_covered(entry, &state.manifest))
                    .then_some(())?;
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
        let manifest = state.manifest.clone();
        if manifest.ownership != Ownership::Deleted
            || self.has_mutation(Mutation::AttachDeletedDatabase)
        {
            let (entries, step) = (Vec::new(), Step::SelectStream);
            let takeover =
                Takeover { is_delete, manifest, is_claimed: false, stream_count: 0, entries, step };
            self.select_stream(state, index, takeover);
        }
    }

    fn select_stream(&self, state: &mut State, index: usize, takeover: Takeover) {
        let is_inherited = takeover.stream_count < takeover.manifest.inherited_logs.len();
        let skips_seal = self.has_mutation(Mutation::AttachWithoutSeal)
            || is_inherited
                && self.has_mutation(match takeover.is_delete {
                    true => Mutation::DeleteWithUnsealedInheritedLog,
                    false => Mutation::ReplayUnsealedInheritedLog,
                });
        let own_log = state.processes[index].log_owner.log;
        let step = match takeover.list_log_streams().get(takeover.stream_count).map(|it| it.log) {
            Some(log) if takeover.is_delete && (log == own_log || skips_seal) => {
                return self.finish_stream(state, index, takeover, Some(Vec::new()), true);
            }
            Some(log) if log == own_log => Step::ReplayOwnLog,
            Some(log) if skips_seal => Step::Replay { log, header: state.logs[log].header },
            Some(log) => Step::FreezeHeader { log },
            None => match takeover.manifest.replay_entries(&takeover.entries) {
                Some(replayed) => {
                    if self.has_mutation(Mutation::ServeBeforeCas) && !takeover.is_delete {
                        state
                            .observations
                            .record_durable_state(&replayed.get_history(), replayed.writer_epoch);
                    }
                    Step::WriteManifest { replayed }
                }
                None => return self.handle_gap(state, index, &takeover, true),
            },
        };
        state.processes[index].takeover = Some(Takeover { step, ..takeover });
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
                    (true, true) => {
                        self.finish_stream(state, index, takeover, Some(Vec::new()), true);
                        return Some(());
                    }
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
                self.finish_stream(state, index, takeover, entries, is_header_unchanged);
                return Some(());
            }
            Step::ReplayOwnLog => {
                let owner = &state.processes[index].log_owner;
                (!owner.has_backlog() || self.has_mutation(Mutation::ReplayBeforeOwnAppends))
                    .then_some(())?;
                let log = &state.logs[owner.log];
                let (entries, is_open) =
                    (log.read_runs(&owner.ledger), log.header.state == LogState::Open);
                self.finish_stream(state, index, takeover, entries, is_open);
                return Some(());
            }
            Step::WriteManifest { .. } => {
                return self.write_manifest(state, index, takeover, false);
            }
            Step::SelectStream => return None,
        };
        state.processes[index].takeover = Some(Takeover { step, ..takeover });
        Some(())
    }

    /// `entries` are those of the whole log, or `None` if an object is missing.
    fn finish_stream(
        &self,
        state: &mut State,
        index: usize,
        mut takeover: Takeover,
        entries: Option<Vec<Entry>>,
        is_header_unchanged: bool,
    ) {
        let Some(mut entries) = entries else {
            return self.handle_gap(state, index, &takeover, is_header_unchanged);
        };
        if self.has_mutation(Mutation::IgnoreEpochsInReplay) {
            entries.retain(|entry| entry.epoch.is_none());
        }
        if !self.has_mutation(Mutation::ReplayUnlistedGenerations) {
            let stream = takeover.list_log_streams()[takeover.stream_count];
            entries.retain(|entry| entry.generation == stream.generation);
        }
        takeover.entries.extend(entries);
        takeover.stream_count += 1;
        self.select_stream(state, index, takeover);
    }

    fn handle_gap(
        &self,
        state: &mut State,
        index: usize,
        takeover: &Takeover,
        is_header_unchanged: bool,
    ) {
        let is_manifest_unchanged = state.manifest == takeover.manifest
            || self.has_mutation(Mutation::ReportGapOfOutdatedManifest);
        if is_header_unchanged && is_manifest_unchanged {
            state.observations.has_reported_corruption = true;
        } else {
            self.read_manifest(state, index, takeover.is_delete);
        }
    }

    /// Returns the stored manifest with process `index` as the owner of the next generation.
    fn inherit_logs(&self, state: &State, index: usize) -> Manifest {
        let (manifest, log) = (state.manifest.clone(), state.processes[index].log_owner.log);
        let mut inherited_logs = manifest.list_log_streams();
        if self.has_mutation(Mutation::DropInheritedLogs) {
            inherited_logs.retain(|stream| stream.generation == manifest.generation);
        }
        if self.has_mutation(Mutation::OmitOwnLog) {
            inherited_logs.retain(|stream| stream.log != log);
        }
        let (generation, ownership) = (manifest.generation + 1, Ownership::Owned { log });
        Manifest { generation, ownership, inherited_logs, ..manifest }
    }

    fn write_manifest(
        &self,
        state: &mut State,
        index: usize,
        takeover: Takeover,
        has_upload: bool,
    ) -> Option<()> {
        let Takeover {
            is_delete,
            manifest,
            is_claimed,
            entries,
            step: Step::WriteManifest { replayed },
            ..
        } = takeover
        else {
            return None;
        };
        let ignores_conflict = is_delete && self.has_mutation(Mutation::DeleteWithoutRestart);
        let manifest = if is_claimed && !has_upload {
            manifest
        } else if state.manifest != manifest && !ignores_conflict {
            self.read_manifest(state, index, is_delete);
            return Some(());
        } else if is_delete {
            state.manifest.ownership = Ownership::Deleted;
            state.observations.is_deleted = true;
            return Some(());
        } else {
            let mut next =
                if is_claimed { manifest.clone() } else { self.inherit_logs(state, index) };
            if has_upload || entries.iter().all(|&entry| manifest.is_covering(entry)) {
                next.inherited_logs.clear();
                (next.layers, next.writer_epoch) = (replayed.layers.clone(), replayed.writer_epoch);
            }
            state.manifest = next.clone();
            next
        };
        let process = &mut state.processes[index];
        self.mark_covered(&mut process.log_owner, &manifest);
        let attachment = process.attachment.insert(Attachment::new(manifest, &replayed));
        state.observations.record_durable_state(&attachment.history, attachment.writer_epoch);
        Some(())
    }
}
