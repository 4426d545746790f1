//! The owner of a log: the writer, the checkpointer and the merger.

use std::collections::{BTreeSet, btree_map::Entry::Vacant};

use crate::{
    Mutation, ProtocolModel,
    manifest_owner::Attachment,
    state::{State, consume_bound},
    store::{Entry, Log, Manifest, Run, Slot},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogAction {
    AppendInlineCommit,
    AppendBulkCommit,
    AppendEpoch,
    /// Stores the pack of a segment if that is missing, and otherwise the segment.
    Write {
        position: u8,
    },
    CompleteSegment,
    StartCheckpoint,
    ContinueCheckpoint,
    StartMerge,
    FinishMerge,
    DeleteSegment {
        position: u8,
    },
    DeletePacksAndCheckpoints,
    /// Only with [`Mutation::KeepAttachmentAfterFence`].
    SwitchToNewLog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum WriteStep {
    StorePack,
    StoreSegment,
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct SegmentWrite {
    run: Run,
    step: WriteStep,
    is_after_deletion: bool,
}

/// What a committed header allows its owner to delete, at any later time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Garbage {
    header_version: u8,
    trim_position: u8,
    packs: BTreeSet<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum CheckpointStep {
    StorePack(u8),
    StoreCheckpoint,
    UpdateHeader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Checkpoint {
    step: CheckpointStep,
    runs: Vec<Run>,
    garbage: Garbage,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Merge {
    pack: u8,
    sources: Vec<Run>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogOwner {
    pub log: usize,
    /// The durable runs that the owner does not know to be covered.
    pub ledger: Vec<Run>,
    /// Indexed by position.
    writes: Vec<SegmentWrite>,
    durable_position: u8,
    header_version: u8,
    next_pack: u8,
    pending_packs: BTreeSet<u8>,
    checkpoint: Option<Checkpoint>,
    merge: Option<Merge>,
    garbage: Garbage,
}

impl LogOwner {
    pub fn new(log: usize) -> Self {
        Self { log, ..Self::default() }
    }

    pub fn has_backlog(&self) -> bool {
        usize::from(self.durable_position) < self.writes.len()
    }

    fn allocate_pack(&mut self) -> u8 {
        self.pending_packs.insert(self.next_pack);
        self.next_pack += 1;
        self.next_pack - 1
    }

    fn store_rewritten_pack(&mut self, log: &mut Log, pack: u8, sources: &[Run]) {
        log.packs.insert(pack);
        self.pending_packs.remove(&pack);
        for run in self.ledger.iter_mut().filter(|run| sources.contains(run)) {
            run.pack = Some(pack);
        }
    }
}

impl ProtocolModel {
    /// Removes the runs that `manifest`, which has been committed, covers.
    pub(crate) fn mark_covered(&self, owner: &mut LogOwner, manifest: &Manifest) {
        owner.ledger.retain(|run| !self.is_covered(run.entry, manifest));
    }

    pub(crate) fn is_covered(&self, mut entry: Entry, manifest: &Manifest) -> bool {
        if self.has_mutation(Mutation::CoverEpochByLsn) {
            entry.epoch = None;
        }
        manifest.is_covering(entry)
            || self.has_mutation(Mutation::CoverInheritedGenerations)
                && entry.generation < manifest.generation
    }

    pub(crate) fn list_log_actions(
        &self,
        state: &State,
        index: usize,
        add: &mut impl FnMut(LogAction),
    ) {
        use LogAction::*;
        let (process, remaining) = (&state.processes[index], &state.remaining);
        let (owner, log) = (&process.log_owner, &state.logs[process.log_owner.log]);
        let is_active = process.attachment.as_ref().is_some_and(|attachment| attachment.is_active);
        let can_checkpoint = owner.checkpoint.is_none() && owner.durable_position > 0;
        let can_merge = owner.merge.is_none() && owner.ledger.iter().any(|run| run.pack.is_some());
        let next_slot = log.slots.get(&owner.durable_position);
        let is_fenced = owner.has_backlog() && next_slot == Some(&Slot::Seal);
        let actions = [
            (AppendInlineCommit, is_active && remaining.inline_commit_count > 0),
            (AppendBulkCommit, is_active && remaining.bulk_commit_count > 0),
            (AppendEpoch, is_active && remaining.epoch_count > 0),
            (CompleteSegment, owner.has_backlog()),
            (StartCheckpoint, can_checkpoint && remaining.checkpoint_count > 0),
            (ContinueCheckpoint, owner.checkpoint.is_some()),
            (StartMerge, can_merge && remaining.merge_count > 0),
            (FinishMerge, owner.merge.is_some()),
            (DeletePacksAndCheckpoints, owner.garbage.header_version > 0),
            (SwitchToNewLog, is_fenced && self.has_mutation(Mutation::KeepAttachmentAfterFence)),
        ];
        actions.into_iter().filter(|(_, is_enabled)| *is_enabled).for_each(|(next, _)| add(next));
        for (position, write) in (0..).zip(&owner.writes) {
            let is_free = !log.slots.contains_key(&position);
            if is_free || write.step == WriteStep::StorePack {
                add(Write { position });
            }
            if !is_free && position < owner.garbage.trim_position {
                add(DeleteSegment { position });
            }
        }
    }

    pub(crate) fn apply_log_action(
        &self,
        state: &mut State,
        index: usize,
        action: LogAction,
    ) -> Option<()> {
        let State { processes, logs, remaining, .. } = state;
        let process = &mut processes[index];
        let owner = &mut process.log_owner;
        let log = &mut logs[owner.log];
        match action {
            LogAction::AppendInlineCommit
            | LogAction::AppendBulkCommit
            | LogAction::AppendEpoch => {
                append_entry(state, index, action)?;
            }
            LogAction::Write { position } => {
                let write = &mut owner.writes[usize::from(position)];
                let is_pack_skipped = self.has_mutation(Mutation::ReferToUnstoredPack);
                if write.step == WriteStep::StorePack && !is_pack_skipped {
                    log.packs.extend(write.run.pack);
                    write.step = WriteStep::StoreSegment;
                } else if let Vacant(slot) = log.slots.entry(position) {
                    if std::mem::replace(&mut write.step, WriteStep::Done) == WriteStep::Done {
                        consume_bound(&mut remaining.late_segment_count)?;
                    }
                    slot.insert(Slot::Segment(write.run));
                }
            }
            LogAction::CompleteSegment => self.complete_segment(state, index)?,
            LogAction::StartCheckpoint => {
                consume_bound(&mut remaining.checkpoint_count)?;
                self.start_checkpoint(owner);
            }
            LogAction::ContinueCheckpoint => self.continue_checkpoint(owner, log)?,
            LogAction::StartMerge => {
                consume_bound(&mut remaining.merge_count)?;
                let sources = owner.ledger.iter().filter(|run| run.pack.is_some()).copied();
                owner.merge =
                    Some(Merge { sources: sources.collect(), pack: owner.allocate_pack() });
            }
            LogAction::FinishMerge => {
                let Merge { pack, sources } = owner.merge.take()?;
                log.read_runs(&sources)?;
                owner.store_rewritten_pack(log, pack, &sources);
                if self.has_mutation(Mutation::DeleteMergeSources) {
                    log.packs.retain(|&pack| sources.iter().all(|run| run.pack != Some(pack)));
                }
            }
            LogAction::DeleteSegment { position } => _ = log.slots.remove(&position),
            LogAction::DeletePacksAndCheckpoints => {
                log.packs.retain(|pack| !owner.garbage.packs.contains(pack));
                log.checkpoints.retain(|&version, _| version >= owner.garbage.header_version);
            }
            LogAction::SwitchToNewLog => {
                *owner = LogOwner::new(logs.len());
                logs.push(Log::default());
                let manifest = process.attachment.take()?.manifest;
                process.attachment = Some(Attachment::new(manifest.clone(), &manifest));
            }
        }
        Some(())
    }

    fn complete_segment(&self, state: &mut State, index: usize) -> Option<()> {
        let process = &mut state.processes[index];
        let owner = &mut process.log_owner;
        let backlog = &owner.writes[usize::from(owner.durable_position)..];
        // A later commit's acknowledgement reports all earlier commits as durable too.
        let considered_count =
            if self.has_mutation(Mutation::AcknowledgeOutOfOrder) { backlog.len() } else { 1 };
        backlog[..considered_count].iter().find(|write| write.step == WriteStep::Done)?;
        let SegmentWrite { run, is_after_deletion, .. } = backlog[0];
        owner.durable_position += 1;
        owner.ledger.push(run);
        owner.pending_packs.retain(|&pack| run.pack != Some(pack));

        if let Some(attachment) = &mut process.attachment
            && attachment.generation == run.entry.generation
            && (attachment.is_active || self.has_mutation(Mutation::AcknowledgeDisownedCommit))
        {
            match run.entry.epoch {
                Some(epoch) => attachment.writer_epoch = epoch,
                None => attachment.history.push(run.entry.generation),
            }
            state.observations.record_durable_state(&attachment.history, attachment.writer_epoch);
            state.observations.has_commit_after_deletion |= is_after_deletion;
        }
        Some(())
    }

    fn start_checkpoint(&self, owner: &mut LogOwner) {
        let runs = owner.ledger.clone();
        let is_retained = |pack: &u8| {
            runs.iter().any(|run| run.pack == Some(*pack))
                || (owner.pending_packs.contains(pack)
                    && !self.has_mutation(Mutation::DeletePendingPack))
        };
        let garbage = Garbage {
            header_version: owner.header_version + 1,
            trim_position: owner.durable_position,
            packs: (0..owner.next_pack).filter(|pack| !is_retained(pack)).collect(),
        };
        if self.has_mutation(Mutation::DeleteBeforeTrim) {
            owner.garbage = garbage.clone();
        }
        let step = match runs.iter().any(|run| run.pack.is_none()) {
            true => CheckpointStep::StorePack(owner.allocate_pack()),
            false if runs.is_empty() => CheckpointStep::UpdateHeader,
            false => CheckpointStep::StoreCheckpoint,
        };
        owner.checkpoint = Some(Checkpoint { step, runs, garbage });
    }

    fn continue_checkpoint(&self, owner: &mut LogOwner, log: &mut Log) -> Option<()> {
        let Checkpoint { step, mut runs, garbage } = owner.checkpoint.take()?;
        let version = garbage.header_version;
        let step = match step {
            CheckpointStep::StorePack(pack) => {
                let sources: Vec<_> =
                    runs.iter().filter(|run| run.pack.is_none()).copied().collect();
                owner.store_rewritten_pack(log, pack, &sources);
                runs.iter_mut().for_each(|run| run.pack = run.pack.or(Some(pack)));
                CheckpointStep::StoreCheckpoint
            }
            CheckpointStep::StoreCheckpoint => {
                if !self.has_mutation(Mutation::PublishUnstoredCheckpoint) {
                    log.checkpoints.insert(version, runs.clone());
                }
                CheckpointStep::UpdateHeader
            }
            // On a conflict the owner is fenced, which only removes behaviors.
            CheckpointStep::UpdateHeader if log.header.version != owner.header_version => {
                return None;
            }
            CheckpointStep::UpdateHeader => {
                log.update_header(|header| {
                    header.trim_position = garbage.trim_position;
                    header.checkpoint = (!runs.is_empty()).then_some(version);
                });
                (owner.header_version, owner.garbage) = (version, garbage);
                return Some(());
            }
        };
        owner.checkpoint = Some(Checkpoint { step, runs, garbage });
        Some(())
    }
}

fn append_entry(state: &mut State, index: usize, action: LogAction) -> Option<()> {
    let (process, remaining) = (&mut state.processes[index], &mut state.remaining);
    let (owner, attachment) = (&mut process.log_owner, process.attachment.as_mut()?);
    let (mut epoch, mut pack) = (None, None);
    if action == LogAction::AppendEpoch {
        consume_bound(&mut remaining.epoch_count)?;
        attachment.admitted_epoch += 1;
        epoch = Some(attachment.admitted_epoch);
    } else if action == LogAction::AppendBulkCommit {
        consume_bound(&mut remaining.bulk_commit_count)?;
        attachment.admitted_lsn += 1;
        pack = Some(owner.allocate_pack());
    } else {
        consume_bound(&mut remaining.inline_commit_count)?;
        attachment.admitted_lsn += 1;
    }
    let entry = Entry { generation: attachment.generation, lsn: attachment.admitted_lsn, epoch };
    owner.writes.push(SegmentWrite {
        run: Run { entry, pack },
        step: if pack.is_some() { WriteStep::StorePack } else { WriteStep::StoreSegment },
        is_after_deletion: state.observations.is_deleted,
    });
    Some(())
}
