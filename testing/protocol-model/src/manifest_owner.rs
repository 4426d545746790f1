//! An attachment's writes of the manifest: flush and release.

use crate::{
    Mutation, ProtocolModel,
    state::{State, consume_bound},
    store::{History, Layer, Manifest, Ownership},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ManifestAction {
    /// Freezes the applied commits and uploads them as a layer.
    StartFlush,
    /// Disowns the pending commits, and starts the final flush.
    StartRelease,
    SendCas,
    /// The CAS is sent and times out. It may land at any later time, or never.
    SendCasWithTimeout,
    ReadManifestAgain,
    /// The final flush misses its deadline, and the attachment ends without a release.
    AbandonRelease,
    LandLateCas {
        write_index: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ManifestCas {
    expected: Manifest,
    next: Manifest,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Flush {
    layer: Layer,
    writer_epoch: u8,
    /// The last CAS timed out or met a conflict.
    must_read_again: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Attachment {
    pub generation: u8,
    /// False after the final freeze.
    pub is_active: bool,
    /// The last version that the attachment has read or written.
    pub manifest: Manifest,
    /// The durable and applied commits.
    pub history: History,
    pub writer_epoch: u8,
    pub admitted_lsn: u8,
    pub admitted_epoch: u8,
    flush: Option<Flush>,
}

impl Attachment {
    /// `replayed` is `manifest` with the entries of its inherited logs.
    pub fn new(manifest: Manifest, replayed: &Manifest) -> Self {
        Self {
            generation: manifest.generation,
            is_active: true,
            history: replayed.get_history(),
            writer_epoch: replayed.writer_epoch,
            admitted_lsn: replayed.get_flushed_lsn(),
            admitted_epoch: replayed.writer_epoch,
            flush: None,
            manifest,
        }
    }

    pub fn has_shut_down(&self) -> bool {
        !self.is_active && self.flush.is_none()
    }

    fn start_flush(&mut self) {
        let start_lsn = self.manifest.get_flushed_lsn();
        let commits = self.history.iter().skip(start_lsn.into()).copied().collect();
        let layer = Layer { generation: self.generation, start_lsn, commits };
        self.flush = Some(Flush { layer, writer_epoch: self.writer_epoch, must_read_again: false });
    }
}

impl ProtocolModel {
    pub(crate) fn list_manifest_actions(
        &self,
        state: &State,
        index: usize,
        add: &mut impl FnMut(ManifestAction),
    ) {
        use ManifestAction::*;
        for (write_index, (sender, write)) in state.late_manifest_writes.iter().enumerate() {
            if *sender == index && write.expected == state.manifest {
                add(LandLateCas { write_index });
            }
        }
        let Some(attachment) = &state.processes[index].attachment else { return };
        let (is_active, remaining) = (attachment.is_active, &state.remaining);
        let must_read_again = attachment.flush.as_ref().map(|flush| flush.must_read_again);
        let has_unflushed_commits =
            attachment.history.len() > attachment.manifest.get_flushed_lsn().into();
        let can_flush = is_active && must_read_again.is_none() && has_unflushed_commits;
        let can_send = must_read_again == Some(false);
        let actions = [
            (StartFlush, can_flush && remaining.flush_count > 0),
            (StartRelease, is_active && remaining.release_count > 0),
            (SendCas, can_send),
            (SendCasWithTimeout, can_send && remaining.manifest_timeout_count > 0),
            (ReadManifestAgain, must_read_again == Some(true)),
            (AbandonRelease, !is_active && must_read_again.is_some()),
        ];
        actions.into_iter().filter(|(_, is_enabled)| *is_enabled).for_each(|(next, _)| add(next));
    }

    pub(crate) fn apply_manifest_action(
        &self,
        state: &mut State,
        index: usize,
        action: ManifestAction,
    ) -> Option<()> {
        let process = &mut state.processes[index];
        let attachment = process.attachment.as_mut()?;
        match action {
            ManifestAction::StartFlush => {
                consume_bound(&mut state.remaining.flush_count)?;
                attachment.start_flush();
            }
            // It takes over from a flush in progress, whose CAS may be among the late writes.
            ManifestAction::StartRelease => {
                consume_bound(&mut state.remaining.release_count)?;
                attachment.is_active = false;
                attachment.start_flush();
            }
            ManifestAction::SendCas => {
                let ManifestCas { expected, next } = self.create_cas(attachment)?;
                if state.manifest == expected {
                    self.mark_covered(&mut process.log_owner, &next);
                    (attachment.manifest, attachment.flush) = (next.clone(), None);
                    state.manifest = next;
                } else {
                    attachment.flush.as_mut()?.must_read_again = true;
                }
            }
            ManifestAction::SendCasWithTimeout => {
                consume_bound(&mut state.remaining.manifest_timeout_count)?;
                state.late_manifest_writes.push((index, self.create_cas(attachment)?));
                attachment.flush.as_mut()?.must_read_again = true;
            }
            ManifestAction::ReadManifestAgain => self.read_manifest_again(state, index)?,
            ManifestAction::AbandonRelease => attachment.flush = None,
            ManifestAction::LandLateCas { write_index } => {
                state.manifest = state.late_manifest_writes.remove(write_index).1.next;
            }
        }
        Some(())
    }

    fn create_cas(&self, attachment: &Attachment) -> Option<ManifestCas> {
        let (flush, mut next) = (attachment.flush.as_ref()?, attachment.manifest.clone());
        next.add_layer(&flush.layer);
        next.writer_epoch = next.writer_epoch.max(flush.writer_epoch);
        next.inherited_logs.clear();
        if !attachment.is_active {
            next.ownership = Ownership::Released;
        }
        Some(ManifestCas { expected: attachment.manifest.clone(), next })
    }

    fn read_manifest_again(&self, state: &mut State, index: usize) -> Option<()> {
        let attachment = state.processes[index].attachment.as_mut()?;
        let flush = attachment.flush.take()?;
        attachment.manifest = state.manifest.clone();
        if !state.manifest.is_owned_in(attachment.generation)
            && !self.has_mutation(Mutation::FlushAfterLosingOwnership)
        {
            attachment.is_active = false;
            let owner = &mut state.processes[index].log_owner;
            match self.has_mutation(Mutation::CoverAfterLosingOwnership) {
                true => owner.ledger.clear(),
                false => self.mark_covered(owner, &state.manifest),
            }
        } else if self.has_mutation(Mutation::DeleteLayerAfterTimeout) {
            if !state.manifest.layers.contains(&flush.layer) {
                state.deleted_layers.push(flush.layer);
            }
        } else if flush.layer.start_lsn == state.manifest.get_flushed_lsn()
            || self.has_mutation(Mutation::AddLayerTwice)
        {
            attachment.flush = Some(Flush { must_read_again: false, ..flush });
        } else if !attachment.is_active {
            // A late CAS added a layer, so the final layer must be written again from there.
            attachment.start_flush();
        }
        Some(())
    }
}
