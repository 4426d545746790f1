//! The global state: the store, the processes, and what clients have been told.

use crate::{
    log_owner::LogOwner,
    manifest_owner::{Attachment, ManifestCas},
    store::{History, Layer, Log, Manifest, Ownership},
    takeover::Takeover,
};

/// How often each operation may start, over all processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    /// Process 0 owns the database at the start.
    pub process_count: u8,
    pub inline_commit_count: u8,
    pub bulk_commit_count: u8,
    pub epoch_count: u8,
    pub checkpoint_count: u8,
    pub merge_count: u8,
    pub flush_count: u8,
    pub release_count: u8,
    pub attach_count: u8,
    /// Those of the attaches whose CAS precedes the seal and the replay.
    pub claim_count: u8,
    /// Those of the attaches that upload the replayed commits instead of inheriting their logs.
    pub upload_count: u8,
    pub delete_count: u8,
    pub sealed_trim_count: u8,
    /// Manifest writes that time out and may land later.
    pub manifest_timeout_count: u8,
    /// Hedged or retried segment writes that land after the segment was deleted.
    pub late_segment_count: u8,
    /// Seals that are created above a position that has not been probed yet.
    pub seal_ahead_count: u8,
}

/// Uses one of the `remaining_count` operations, or returns `None`.
pub(crate) fn consume_bound(remaining_count: &mut u8) -> Option<()> {
    *remaining_count = remaining_count.checked_sub(1)?;
    Some(())
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub log_owner: LogOwner,
    pub attachment: Option<Attachment>,
    pub takeover: Option<Takeover>,
}

/// What has been reported to clients. No process reads it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Observations {
    pub history: History,
    pub writer_epoch: u8,
    pub is_deleted: bool,
    pub has_diverged: bool,
    pub has_commit_after_deletion: bool,
    pub has_reported_corruption: bool,
}

impl Observations {
    pub fn record_durable_state(&mut self, history: &History, writer_epoch: u8) {
        self.has_diverged |= self.history.iter().zip(history).any(|(old, new)| old != new);
        if history.len() > self.history.len() {
            self.history.clone_from(history);
        }
        self.writer_epoch = self.writer_epoch.max(writer_epoch);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub manifest: Manifest,
    pub logs: Vec<Log>,
    /// A layer is uploaded before it is named, so only deletions are recorded.
    pub deleted_layers: Vec<Layer>,
    /// Requests that timed out, each with the index of its sender.
    pub late_manifest_writes: Vec<(usize, ManifestCas)>,
    pub processes: Vec<Process>,
    pub observations: Observations,
    pub remaining: Bounds,
}

impl State {
    pub fn new(bounds: Bounds) -> Self {
        let ownership = Ownership::Owned { log: 0 };
        let manifest = Manifest {
            generation: 1,
            ownership,
            inherited_logs: Vec::new(),
            writer_epoch: 0,
            layers: Vec::new(),
        };
        let mut processes: Vec<_> = (0..bounds.process_count.into())
            .map(|log| Process { log_owner: LogOwner::new(log), ..Process::default() })
            .collect();
        processes[0].attachment = Some(Attachment::new(manifest.clone(), &manifest));
        Self {
            manifest,
            logs: vec![Log::default(); processes.len()],
            deleted_layers: Vec::new(),
            late_manifest_writes: Vec::new(),
            processes,
            observations: Observations::default(),
            remaining: bounds,
        }
    }
}
