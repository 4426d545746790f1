//! The entries of a log, its seal, and their replay.

use super::{
    Mutation, Operation, StandbyModel,
    state::{Entry, History, Manifest, State, consume_bound},
};
use crate::{direct_seal, require_condition};

fn has_replicas(state: &State, index: usize) -> bool {
    index == 0 && state.replicas.is_some()
}

impl StandbyModel {
    /// A sealed log accepts no entry. One that it has ignored would have no effect.
    pub(super) fn append_entry(&self, state: &mut State, index: usize, entry: Entry) -> Option<()> {
        require_condition(
            !state.is_sealed(index) && state.logs[index].get_pending_entry().is_none(),
        )?;
        state.logs[index].entries.push(entry);
        if has_replicas(state, index) {
            let seal = self.seal.expect("the state has replicas");
            seal.apply_action(state.replicas.as_mut()?, direct_seal::Action::CreateSegment)?;
        }
        Some(())
    }

    fn get_writable_history(state: &State, index: usize) -> Option<(u8, History)> {
        let process = &state.processes[index];
        let operation =
            process.announcement.map(|it| it.0).or(process.cas.as_ref().map(|it| it.operation));
        require_condition(operation != Some(Operation::StreamCommit))?;
        process.attachment.as_ref().map(|attachment| (attachment.generation, attachment.history))
    }

    pub(super) fn append_commit(&self, state: &mut State, index: usize) -> Option<()> {
        let (generation, history) = Self::get_writable_history(state, index)?;
        consume_bound(&mut state.remaining.commit_count)?;
        state.last_commit_id += 1;
        let entry =
            Entry::Commit { generation, previous_lsn: history.length, id: state.last_commit_id };
        self.append_entry(state, index, entry)
    }

    pub(super) fn append_epoch(&self, state: &mut State, index: usize) -> Option<()> {
        let (generation, history) = Self::get_writable_history(state, index)?;
        consume_bound(&mut state.remaining.epoch_count)?;
        self.append_entry(state, index, Entry::WriterEpoch { generation, epoch: history.epoch + 1 })
    }

    pub(super) fn acknowledge_entry(state: &mut State, index: usize) -> Option<()> {
        let log = &state.logs[index];
        require_condition(
            !has_replicas(state, index) && log.end.is_none_or(|end| log.acknowledged_count < end),
        )?;
        Self::apply_pending_entry(state, index)
    }

    fn apply_pending_entry(state: &mut State, index: usize) -> Option<()> {
        let entry = state.logs[index].get_pending_entry()?;
        state.logs[index].acknowledged_count += 1;
        if let Some(attachment) = &mut state.processes[index].attachment
            && !matches!(entry, Entry::Barrier { .. })
        {
            attachment.history = attachment.history.apply_entry(entry);
            let history = attachment.history;
            state.acknowledge_history(history);
        }
        Some(())
    }

    pub(super) fn seal_log(
        state: &mut State,
        index: usize,
        includes_pending_entry: bool,
    ) -> Option<()> {
        let is_listed = state.manifest.list_streams().any(|stream| stream.log == index);
        require_condition(
            !has_replicas(state, index)
                && (is_listed || state.processes[index].attachment.is_some()),
        )?;
        let log = &mut state.logs[index];
        log.end.get_or_insert(log.acknowledged_count + u8::from(includes_pending_entry));
        Some(())
    }

    pub(super) fn apply_replica_action(
        &self,
        state: &mut State,
        action: direct_seal::Action,
    ) -> Option<()> {
        let replicas = state.replicas.as_mut()?;
        self.seal?.apply_action(replicas, action)?;
        state.logs[0].end = replicas.get_end();
        if replicas.acknowledged_count > state.logs[0].acknowledged_count {
            Self::apply_pending_entry(state, 0)?;
        }
        Some(())
    }

    /// Returns the end of `log` as the process `index` knows it.
    pub(super) fn get_known_end(state: &State, index: usize, log: usize) -> Option<u8> {
        match state.replicas {
            Some(replicas) if (index, log) == (1, 0) => replicas.get_served_end(0),
            _ => state.logs[log].end,
        }
    }

    /// A checkpoint keeps the entries for a replay, but not their positions, which a promotion needs.
    pub(super) fn trim_log(state: &mut State, index: usize) -> Option<()> {
        let log = &mut state.logs[index];
        require_condition(log.trim_position < log.acknowledged_count)?;
        log.trim_position = log.acknowledged_count;
        consume_bound(&mut state.remaining.trim_count)
    }

    pub(super) fn end_lease(state: &mut State, index: usize) -> Option<()> {
        require_condition(state.is_sealed(index))?;
        state.processes[index].has_lease_ended = true;
        Some(())
    }

    /// Replays the streams of `manifest`. The entries that the stored manifest covers count as deleted.
    pub(super) fn recover_history(
        &self,
        state: &State,
        manifest: &Manifest,
        includes_standby: bool,
    ) -> History {
        let (mut history, stored) = (manifest.flushed, &state.manifest);
        let keeps_standby_stream = !self.has_mutation(Mutation::CoverStandbyStream);
        for stream in
            manifest.streams.iter().copied().chain(manifest.standby.filter(|_| includes_standby))
        {
            let is_listed = stored.streams.contains(&stream)
                || stored.standby == Some(stream) && keeps_standby_stream;
            let is_uncovered = |entry: &&Entry| {
                is_listed
                    && match **entry {
                        Entry::Commit { generation, previous_lsn, .. } => {
                            generation == stream.generation && previous_lsn >= stored.flushed.length
                        }
                        Entry::WriterEpoch { generation, epoch } => {
                            generation == stream.generation && epoch > stored.flushed.epoch
                        }
                        Entry::Barrier { .. } => false,
                    }
            };
            let entries = state.logs[stream.log].list_durable_entries().iter().filter(is_uncovered);
            history = entries.copied().fold(history, History::apply_entry);
        }
        history
    }
}
