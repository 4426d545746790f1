//! The state of the model, and its bounds.

use crate::direct_seal;

pub(super) const PROCESS_COUNT: usize = 3;

/// How often each step may happen. A state has the counts that remain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub commit_count: u8,
    pub epoch_count: u8,
    pub flush_count: u8,
    pub standby_change_count: u8,
    pub attach_count: u8,
    /// Releases, deletions, streamed commits and revocations.
    pub operation_count: u8,
    pub branch_count: u8,
    /// Shutdowns of an attachment that leave the manifest as it is.
    pub abandon_count: u8,
    pub trim_count: u8,
    /// Each flush replaces the only layer, and processes read and delete layers.
    pub has_layers: bool,
    /// The lease of a sealed log's owner can end, and deletions and revocations wait for that.
    pub has_leases: bool,
}

/// A sequence of commit ids, whose length is the LSN, and the latest writer epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct History {
    /// Four bits for each commit.
    ids: u32,
    pub length: u8,
    pub epoch: u8,
}

impl History {
    pub fn append_commit(self, id: u8) -> Self {
        Self { ids: self.ids | u32::from(id) << (4 * self.length), length: self.length + 1, ..self }
    }

    /// Ignores a commit that does not continue the history.
    pub fn apply_entry(self, entry: Entry) -> Self {
        match entry {
            Entry::Commit { previous_lsn, id, .. } if previous_lsn == self.length => {
                self.append_commit(id)
            }
            Entry::WriterEpoch { epoch, .. } => Self { epoch: self.epoch.max(epoch), ..self },
            _ => self,
        }
    }

    pub fn has_prefix(self, prefix: Self) -> bool {
        self.length >= prefix.length
            && self.ids & ((1 << (4 * prefix.length)) - 1) == prefix.ids
            && self.epoch >= prefix.epoch
    }
}

/// `log` is the index of the process that has the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Stream {
    pub generation: u8,
    pub log: usize,
}

/// No two layers have the same generation and manifest version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Layer {
    pub generation: u8,
    pub version: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Manifest {
    pub version: u8,
    /// The highest generation that an owner or a standby has been given.
    pub generation: u8,
    pub is_deleted: bool,
    /// The inherited streams, and then the owner's. It is empty if the database is released.
    pub streams: Vec<Stream>,
    pub standby: Option<Stream>,
    pub flushed: History,
    pub layer: Layer,
    /// The layer that a registered branch lists.
    pub branch_layer: Option<Layer>,
    pub token_generation: u8,
    /// The processes that were replaced without a release.
    pub former_owners: [bool; PROCESS_COUNT],
}

impl Manifest {
    pub fn list_streams(&self) -> impl Iterator<Item = Stream> + '_ {
        self.streams.iter().copied().chain(self.standby)
    }

    pub fn has_standby(&self, index: usize) -> bool {
        self.standby.is_some_and(|standby| standby.log == index)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Entry {
    Commit {
        generation: u8,
        previous_lsn: u8,
        id: u8,
    },
    WriterEpoch {
        generation: u8,
        epoch: u8,
    },
    /// Announces the manifest write that will have this version.
    Barrier {
        version: u8,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Log {
    /// At most the last one is not acknowledged.
    pub entries: Vec<Entry>,
    pub acknowledged_count: u8,
    pub trim_position: u8,
    /// Present once the log is sealed. It may include the entry that is not acknowledged.
    pub end: Option<u8>,
}

impl Log {
    pub fn get_pending_entry(&self) -> Option<Entry> {
        self.entries.get(self.acknowledged_count as usize).copied()
    }

    pub fn list_durable_entries(&self) -> &[Entry] {
        &self.entries[..self.end.unwrap_or(self.acknowledged_count) as usize]
    }
}

/// A write of the manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Flush,
    NameStandby(usize),
    Release,
    Delete,
    StreamCommit,
    /// It also stands for a change of holds, limits or the retention, and for an expiry: each must apply to
    /// the requests that follow it.
    Revoke,
    Branch,
    Attach,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Attachment {
    pub manifest: Manifest,
    pub generation: u8,
    /// The durable entries.
    pub history: History,
}

impl Attachment {
    /// Returns false for a promoted standby that has not written the manifest.
    pub fn is_stored_owner(&self) -> bool {
        self.manifest.standby.is_none_or(|standby| standby.generation != self.generation)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Follower {
    pub manifest: Manifest,
    /// The entries below `position` of the owner's log.
    pub history: History,
    pub owner_log: usize,
    pub position: u8,
    pub barrier_version: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Cas {
    pub operation: Operation,
    pub expected: Manifest,
    pub next: Manifest,
    pub history: History,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Process {
    pub attachment: Option<Attachment>,
    pub follower: Option<Follower>,
    /// The operation whose barrier is in the log, and the version that the barrier names.
    pub announcement: Option<(Operation, u8)>,
    pub cas: Option<Cas>,
    /// The logs that this process has seen sealed.
    pub sealed_logs: [bool; PROCESS_COUNT],
    pub has_lease_ended: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) manifest: Manifest,
    /// The newest copy. A store that returns an earlier manifest than this is detected.
    pub(super) copy: Manifest,
    pub(super) logs: [Log; PROCESS_COUNT],
    /// The log servers, header and sealers of log 0, if the model includes the seal.
    pub(super) replicas: Option<direct_seal::State>,
    pub(super) processes: [Process; PROCESS_COUNT],
    /// Sorted.
    pub(super) stored_layers: Vec<Layer>,
    /// The layer of a branch that exists.
    pub(super) branch_layer: Option<Layer>,
    pub(super) acknowledged: History,
    pub(super) last_commit_id: u8,
    /// The first revocation or deletion returns once the leases of these processes have ended.
    pub(super) awaited_leases: Option<[bool; PROCESS_COUNT]>,
    pub(super) remaining: Bounds,
    pub(super) has_conflicting_commit: bool,
    pub(super) has_reported_corruption: bool,
}

impl State {
    /// Process 0 owns the database, and the manifest names process 1 as the standby.
    pub(super) fn new(bounds: Bounds, has_replicas: bool) -> Self {
        let manifest = Manifest {
            version: 1,
            generation: 2,
            streams: vec![Stream { generation: 1, log: 0 }],
            standby: Some(Stream { generation: 2, log: 1 }),
            ..Manifest::default()
        };
        let mut state = Self {
            manifest: manifest.clone(),
            copy: manifest.clone(),
            replicas: has_replicas.then(Default::default),
            stored_layers: vec![manifest.layer],
            remaining: bounds,
            ..Self::default()
        };
        state.processes[0].attachment =
            Some(Attachment { manifest, generation: 1, history: History::default() });
        state
    }

    pub(super) fn is_sealed(&self, log: usize) -> bool {
        self.logs[log].end.is_some()
    }

    /// An acknowledgement can follow those of a later owner.
    pub(super) fn acknowledge_history(&mut self, history: History) {
        if history.has_prefix(self.acknowledged) {
            self.acknowledged = history;
        } else {
            self.has_conflicting_commit |= !self.acknowledged.has_prefix(history);
        }
    }
}

/// Takes one from the `count` of a bound.
pub(super) fn consume_bound(count: &mut u8) -> Option<()> {
    *count = count.checked_sub(1)?;
    Some(())
}
