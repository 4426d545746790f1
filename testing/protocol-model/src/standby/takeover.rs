//! The three ways in which an owner is replaced: a promotion, an attach and a deletion by the controller.

use super::{
    Mutation, Operation, StandbyModel,
    owner::find_barrier_version,
    state::{Attachment, Cas, Entry, History, Manifest, State, Stream, consume_bound},
};
use crate::require_condition;

impl StandbyModel {
    /// It sends no request to the store other than those of the seal.
    pub(super) fn promote_follower(&self, state: &mut State, index: usize) -> Option<()> {
        require_condition(state.processes[index].is_idle())?;
        let follower = state.processes[index].follower.take()?;
        let (standby, log) = (follower.manifest.standby?, &state.logs[follower.owner_log]);
        require_condition(
            standby.log == index || self.has_mutation(Mutation::PromoteUnnamedFollower),
        )?;
        let early_end =
            self.has_mutation(Mutation::PromoteBeforeSeal).then_some(log.acknowledged_count);
        let end = Self::get_known_end(state, index, follower.owner_log).or(early_end)?;
        require_condition(
            follower.position >= log.trim_position
                || self.has_mutation(Mutation::PromoteAfterTrimmedGap),
        )?;
        let tail =
            &log.entries[follower.position.max(log.trim_position).min(end) as usize..end as usize];
        let is_applied = |entry: &Entry| {
            !self.has_mutation(match entry {
                Entry::Commit { .. } => Mutation::SkipCommitsInTail,
                Entry::WriterEpoch { .. } => Mutation::SkipEpochsInTail,
                Entry::Barrier { .. } => Mutation::IgnoreBarrierInTail,
            })
        };
        let tail = Vec::from_iter(tail.iter().copied().filter(is_applied));
        let version = follower.manifest.version;
        require_condition(find_barrier_version(&tail) <= version)?;
        require_condition(
            follower.barrier_version <= version || self.has_mutation(Mutation::IgnoreBarrierInFeed),
        )?;
        let history = tail.into_iter().fold(follower.history, History::apply_entry);
        let process = &mut state.processes[index];
        process.sealed_logs[follower.owner_log] = true;
        process.attachment = Some(Attachment {
            manifest: follower.manifest,
            generation: standby.generation,
            history,
        });
        Some(())
    }

    pub(super) fn attach_database(&self, state: &mut State, index: usize) -> Option<()> {
        consume_bound(&mut state.remaining.attach_count)?;
        let stored = &state.manifest;
        require_condition(state.processes[index].is_idle() && !stored.is_deleted)?;
        require_condition(
            state.is_sealed(index) || state.logs[index].get_pending_entry().is_none(),
        )?;
        let is_final = |stream: &Stream| state.is_sealed(stream.log) || stream.log == index;
        require_condition(stored.streams.iter().all(is_final))?;
        let is_own = stored.streams.last().is_some_and(|stream| stream.log == index);
        let may_skip_barrier = is_own && !self.needs_barrier(stored, Operation::Attach, index);
        if stored.standby.iter().all(is_final)
            || may_skip_barrier
            || self.has_mutation(Mutation::AttachIgnoresStandbyLog)
        {
            self.send_attach_cas(state, index);
            return Some(());
        }
        // An owner that attaches again stops its standby by a barrier, and leaves that log open.
        require_condition(is_own)?;
        self.announce_operation(state, index, Operation::Attach, stored.version + 1)
    }

    pub(super) fn send_attach_cas(&self, state: &mut State, index: usize) {
        let stored = state.manifest.clone();
        let includes_standby = !self.has_mutation(Mutation::AttachOmitsStandbyStream);
        let history = self.recover_history(state, &stored, includes_standby);
        let generation = stored.generation + 1;
        let mut next =
            Manifest { version: stored.version + 1, generation, standby: None, ..stored.clone() };
        // A standby that a barrier has stopped has no entries, and its open log is not inherited.
        let standby = stored.standby.filter(|it| it.log == index || state.is_sealed(it.log));
        next.streams.extend(standby.filter(|_| includes_standby));
        next.streams.push(Stream { generation, log: index });
        let owner = stored
            .streams
            .last()
            .copied()
            .filter(|_| !self.has_mutation(Mutation::AttachOmitsFormerOwner));
        for stream in owner
            .into_iter()
            .chain(standby.filter(|_| !self.has_mutation(Mutation::AttachOmitsStandbyLease)))
        {
            next.former_owners[stream.log] |= self.bounds.has_leases && stream.log != index;
        }
        for stream in stored.list_streams() {
            state.processes[index].sealed_logs[stream.log] |= state.is_sealed(stream.log);
        }
        let process = &mut state.processes[index];
        process.follower.take_if(|_| !self.has_mutation(Mutation::KeepFollowerAfterAttach));
        process.cas = Some(Cas { operation: Operation::Attach, expected: stored, next, history });
    }

    pub(super) fn delete_by_controller(&self, state: &mut State) -> Option<()> {
        consume_bound(&mut state.remaining.operation_count)?;
        let stored = &state.manifest;
        let is_sealed = |stream: &Stream| state.is_sealed(stream.log);
        require_condition(!stored.is_deleted && stored.streams.iter().all(is_sealed))?;
        require_condition(
            stored.standby.iter().all(is_sealed)
                || self.has_mutation(Mutation::DeleteIgnoresStandbyLog),
        )?;
        let mut former_owners = stored.former_owners;
        let standby =
            stored.standby.filter(|_| !self.has_mutation(Mutation::DeleteOmitsStandbyLease));
        for stream in stored.streams.last().copied().into_iter().chain(standby) {
            former_owners[stream.log] |= self.bounds.has_leases;
        }
        state.manifest = Manifest {
            version: stored.version + 1,
            is_deleted: true,
            former_owners,
            ..Manifest::default()
        };
        state.awaited_leases.get_or_insert(former_owners);
        Some(())
    }
}
