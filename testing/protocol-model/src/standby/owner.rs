//! The steps of a process that has an attachment: its manifest writes, its feed and its layers.

use super::{
    Mutation, Operation, StandbyModel,
    state::{
        Attachment, Cas, Entry, Follower, History, Layer, Manifest, Process, State, Stream,
        consume_bound,
    },
};
use crate::require_condition;

impl Process {
    pub(super) fn is_idle(&self) -> bool {
        self.cas.is_none() && self.announcement.is_none()
    }
}

impl StandbyModel {
    pub(super) fn needs_barrier(
        &self,
        manifest: &Manifest,
        operation: Operation,
        index: usize,
    ) -> bool {
        let mutation = match operation {
            Operation::Flush => return false,
            Operation::NameStandby(_) => Some(Mutation::ReplaceStandbyWithoutBarrier),
            Operation::Release => Some(Mutation::ReleaseWithoutBarrier),
            Operation::Delete => Some(Mutation::DeleteWithoutBarrier),
            Operation::StreamCommit => Some(Mutation::StreamWithoutBarrier),
            Operation::Revoke => Some(Mutation::RevokeWithoutBarrier),
            Operation::Attach => Some(Mutation::ReattachWithoutBarrier),
            // Its barrier only spares the standby a conflict, because the standby's own CAS precedes a deletion.
            Operation::Branch => None,
        };
        manifest.standby.is_some_and(|standby| standby.log != index)
            && mutation.is_none_or(|it| !self.has_mutation(it))
    }

    pub(super) fn announce_operation(
        &self,
        state: &mut State,
        index: usize,
        operation: Operation,
        version: u8,
    ) -> Option<()> {
        state.processes[index].announcement = Some((operation, version));
        self.append_entry(state, index, Entry::Barrier { version })
    }

    pub(super) fn begin_operation(
        &self,
        state: &mut State,
        index: usize,
        operation: Operation,
    ) -> Option<()> {
        let (process, remaining) = (&state.processes[index], &mut state.remaining);
        let may_overtake =
            operation == Operation::Flush && self.has_mutation(Mutation::ReuseBarrierAfterFlush);
        require_condition(process.is_idle() || may_overtake && process.cas.is_none())?;
        consume_bound(match operation {
            Operation::Flush => &mut remaining.flush_count,
            Operation::NameStandby(_) => &mut remaining.standby_change_count,
            Operation::Branch => &mut remaining.branch_count,
            _ => &mut remaining.operation_count,
        })?;
        let attachment = process.attachment.as_ref()?;
        if operation == Operation::Branch
            && !attachment.is_stored_owner()
            && self.has_mutation(Mutation::BranchBeforeFirstWrite)
        {
            require_condition(state.stored_layers.contains(&attachment.manifest.layer))?;
            state.branch_layer = Some(attachment.manifest.layer);
            Some(())
        } else if self.needs_barrier(&attachment.manifest, operation, index) {
            self.announce_operation(state, index, operation, attachment.manifest.version + 1)
        } else {
            self.send_owner_cas(state, index, operation)
        }
    }

    pub(super) fn send_announced_cas(&self, state: &mut State, index: usize) -> Option<()> {
        let has_pending_barrier =
            matches!(state.logs[index].get_pending_entry(), Some(Entry::Barrier { .. }));
        require_condition(
            !has_pending_barrier || self.has_mutation(Mutation::SendCasBeforeBarrierIsDurable),
        )?;
        let process = &mut state.processes[index];
        require_condition(process.cas.is_none())?;
        match process.announcement.take()? {
            (Operation::Attach, version) => {
                if version == state.manifest.version + 1 && !state.manifest.is_deleted {
                    self.send_attach_cas(state, index);
                }
                Some(())
            }
            (operation, _) => self.send_owner_cas(state, index, operation),
        }
    }

    fn send_owner_cas(&self, state: &mut State, index: usize, operation: Operation) -> Option<()> {
        let Attachment { manifest, generation, mut history } =
            state.processes[index].attachment.clone()?;
        if matches!(operation, Operation::Release | Operation::Delete | Operation::StreamCommit) {
            require_condition(matches!(
                state.logs[index].get_pending_entry(),
                None | Some(Entry::Barrier { .. })
            ))?;
        }
        let own_stream = Stream { generation, log: index };
        let mut next = Manifest { version: manifest.version + 1, ..manifest.clone() };
        // The first write of a promoted standby records it as the owner.
        if next.standby.take_if(|standby| *standby == own_stream).is_some() {
            let former_owner = next.streams.last()?.log;
            next.former_owners[former_owner] |=
                self.bounds.has_leases && !self.has_mutation(Mutation::PromotionOmitsFormerOwner);
            next.streams.push(own_stream);
        }
        match operation {
            Operation::Flush => {
                (next.flushed, next.streams) = (history, vec![own_stream]);
                if self.bounds.has_layers {
                    next.layer = Layer { generation, version: next.version };
                    state.stored_layers.push(next.layer);
                    state.stored_layers.sort_unstable();
                }
            }
            Operation::NameStandby(log) => {
                next.generation += 1;
                next.standby = Some(Stream { generation: next.generation, log });
            }
            Operation::Release => {
                (next.flushed, next.streams, next.standby) = (history, Vec::new(), None)
            }
            Operation::Delete => {
                (next.is_deleted, next.streams, next.standby) = (true, Vec::new(), None)
            }
            Operation::StreamCommit => {
                state.last_commit_id += 1;
                history = history.append_commit(state.last_commit_id);
                (next.flushed, next.streams) = (history, vec![own_stream]);
            }
            Operation::Revoke => next.token_generation += 1,
            Operation::Branch => next.branch_layer = Some(next.layer),
            Operation::Attach => unreachable!("an attach has no attachment"),
        }
        let process = &mut state.processes[index];
        process.attachment.take_if(|_| matches!(operation, Operation::Release | Operation::Delete));
        process.cas = Some(Cas { operation, expected: manifest, next, history });
        Some(())
    }

    /// A conflict ends the attachment. An ordinary attach can follow.
    pub(super) fn finish_cas(state: &mut State, index: usize) -> Option<()> {
        let process = &mut state.processes[index];
        let Cas { operation, expected, next, history } = process.cas.take()?;
        if expected != state.manifest {
            (process.attachment, process.announcement) = (None, None);
            return Some(());
        }
        if let Some(attachment) = &mut process.attachment {
            attachment.manifest = next.clone();
        }
        // The existing protocol stores these copies before it acknowledges anything.
        if matches!(operation, Operation::Attach | Operation::StreamCommit) {
            state.copy = next.clone();
        }
        match operation {
            Operation::Attach => {
                process.attachment = Some(Attachment {
                    manifest: next.clone(),
                    generation: next.generation,
                    history,
                });
            }
            Operation::StreamCommit => {
                process.attachment.as_mut()?.history = history;
                state.acknowledge_history(history);
            }
            Operation::Branch => state.branch_layer = next.branch_layer,
            Operation::Revoke | Operation::Delete => {
                _ = state.awaited_leases.get_or_insert(next.former_owners)
            }
            Operation::Flush | Operation::NameStandby(_) | Operation::Release => {}
        }
        state.manifest = next;
        Some(())
    }

    pub(super) fn abandon_attachment(state: &mut State, index: usize) -> Option<()> {
        require_condition(state.processes[index].is_idle())?;
        state.processes[index].attachment.take()?;
        consume_bound(&mut state.remaining.abandon_count)
    }

    pub(super) fn store_copy(state: &mut State, index: usize) -> Option<()> {
        let attachment =
            state.processes[index].attachment.as_ref().filter(|it| it.is_stored_owner())?;
        require_condition(state.copy.generation < attachment.manifest.standby?.generation)?;
        state.copy = attachment.manifest.clone();
        Some(())
    }

    /// The feed has an entry before that is durable.
    pub(super) fn send_feed(
        &self,
        state: &mut State,
        index: usize,
        follower_index: usize,
    ) -> Option<()> {
        let attachment =
            state.processes[index].attachment.as_ref().filter(|it| it.is_stored_owner())?;
        let (standby, receiver, log) =
            (attachment.manifest.standby?, &state.processes[follower_index], &state.logs[index]);
        require_condition(
            follower_index == standby.log || self.has_mutation(Mutation::PromoteUnnamedFollower),
        )?;
        require_condition(
            state.copy.generation >= standby.generation
                || self.has_mutation(Mutation::FeedBeforeCopy),
        )?;
        require_condition(
            !receiver.sealed_logs[index] || self.has_mutation(Mutation::AcceptFeedAfterSeal),
        )?;
        require_condition(receiver.attachment.is_none())?;
        let keeps_pending_entry = self.has_mutation(Mutation::KeepFedEntryAboveEnd);
        let history = (log.get_pending_entry().filter(|_| keeps_pending_entry).into_iter())
            .fold(attachment.history, History::apply_entry);
        let position = log.acknowledged_count;
        let barrier_version = find_barrier_version(&log.entries[..position as usize]);
        let follower = Follower {
            manifest: attachment.manifest.clone(),
            history,
            owner_log: index,
            position,
            barrier_version,
        };
        state.processes[follower_index].follower = Some(follower);
        Some(())
    }

    /// A missing layer is corruption only if the manifest is current. Otherwise an ordinary attach follows.
    pub(super) fn read_layer(&self, state: &mut State, index: usize) -> Option<()> {
        let process = &mut state.processes[index];
        let manifest = &process.attachment.as_ref()?.manifest;
        require_condition(!state.stored_layers.contains(&manifest.layer) && process.is_idle())?;
        let is_promoted = process.attachment.as_ref().is_some_and(|it| !it.is_stored_owner());
        if *manifest == state.manifest
            || is_promoted && self.has_mutation(Mutation::ReportMissingLayerWithoutReload)
        {
            state.has_reported_corruption = true;
        }
        process.attachment = None;
        Some(())
    }

    /// Deletes the layers of this generation and earlier ones that neither the manifest nor a branch lists.
    pub(super) fn delete_unlisted_layers(&self, state: &mut State, index: usize) -> Option<()> {
        let process = &state.processes[index];
        let attachment @ Attachment { manifest, generation, .. } = process.attachment.as_ref()?;
        require_condition(process.cas.is_none())?;
        require_condition(
            attachment.is_stored_owner() || self.has_mutation(Mutation::SweepBeforeFirstWrite),
        )?;
        state.stored_layers.retain(|&layer| {
            layer.generation > *generation
                || layer == manifest.layer
                || Some(layer) == manifest.branch_layer
        });
        Some(())
    }
}

/// Returns the highest version that a barrier among `entries` names, or 0.
pub(super) fn find_barrier_version(entries: &[Entry]) -> u8 {
    let get_version = |entry: &Entry| match *entry {
        Entry::Barrier { version } => version,
        _ => 0,
    };
    entries.iter().map(get_version).max().unwrap_or(0)
}
