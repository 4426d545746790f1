//! The objects in the store.

use std::collections::{BTreeMap, BTreeSet};

/// The generation that wrote each commit, in LSN order. It stands for the content of the commits.
pub(crate) type History = Vec<u8>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub generation: u8,
    /// For an epoch entry, the LSN at which the epoch starts.
    pub lsn: u8,
    /// `None` for a commit.
    pub epoch: Option<u8>,
}

/// An entry that is in a segment, or is readable only while `pack` exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Run {
    pub entry: Entry,
    pub pack: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Slot {
    Segment(Run),
    Seal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum LogState {
    #[default]
    Open,
    Sealing,
    Sealed {
        end: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Header {
    pub version: u8,
    pub state: LogState,
    pub trim_position: u8,
    pub checkpoint: Option<u8>,
}

impl Header {
    pub fn is_sealed(&self) -> bool {
        matches!(self.state, LogState::Sealed { .. })
    }

    pub fn is_fully_trimmed(&self) -> bool {
        self.state == LogState::Sealed { end: self.trim_position } && self.checkpoint.is_none()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    pub header: Header,
    pub slots: BTreeMap<u8, Slot>,
    pub packs: BTreeSet<u8>,
    pub checkpoints: BTreeMap<u8, Vec<Run>>,
}

impl Log {
    pub fn update_header(&mut self, edit: impl FnOnce(&mut Header)) {
        self.header.version += 1;
        edit(&mut self.header);
    }

    /// Returns the entries that `header` includes, or `None` if an object is missing. A log that is
    /// not sealed ends where a seal would now end it.
    pub fn read_entries(&self, header: Header) -> Option<Vec<Entry>> {
        let mut runs = match header.checkpoint {
            Some(version) => self.checkpoints.get(&version)?.clone(),
            None => Vec::new(),
        };
        let end = if let LogState::Sealed { end } = header.state { end } else { u8::MAX };
        for position in header.trim_position..end {
            match self.slots.get(&position) {
                Some(Slot::Segment(run)) => runs.push(*run),
                _ if header.is_sealed() => return None,
                _ => break,
            }
        }
        self.read_runs(&runs)
    }

    pub fn read_runs(&self, runs: &[Run]) -> Option<Vec<Entry>> {
        let is_readable = |run: &Run| run.pack.is_none_or(|pack| self.packs.contains(&pack));
        runs.iter().map(|run| is_readable(run).then_some(run.entry)).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ownership {
    Owned { log: usize },
    Released,
    Deleted,
}

/// The entries of one generation, and the log that has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LogStream {
    pub log: usize,
    pub generation: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Layer {
    pub generation: u8,
    pub start_lsn: u8,
    pub commits: History,
}

/// Every write changes a field that never returns to an earlier value, so a CAS can compare whole
/// manifests in place of versions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Manifest {
    pub generation: u8,
    pub ownership: Ownership,
    /// The earlier generations whose entries still count, in ascending order.
    pub inherited_logs: Vec<LogStream>,
    pub writer_epoch: u8,
    pub layers: Vec<Layer>,
}

impl Manifest {
    pub fn get_history(&self) -> History {
        self.layers.iter().flat_map(|layer| layer.commits.iter().copied()).collect()
    }

    pub fn get_flushed_lsn(&self) -> u8 {
        self.layers.last().map_or(0, |layer| layer.start_lsn + layer.commits.len() as u8)
    }

    pub fn is_owned_in(&self, generation: u8) -> bool {
        self.generation == generation && matches!(self.ownership, Ownership::Owned { .. })
    }

    pub fn add_layer(&mut self, layer: &Layer) {
        if !layer.commits.is_empty() {
            self.layers.push(layer.clone());
        }
    }

    /// Returns the inherited streams, and then that of the owner.
    pub fn list_log_streams(&self) -> Vec<LogStream> {
        let Ownership::Owned { log } = self.ownership else { return Vec::new() };
        [&self.inherited_logs[..], &[LogStream { log, generation: self.generation }]].concat()
    }

    pub fn is_covering(&self, entry: Entry) -> bool {
        self.list_log_streams().iter().all(|stream| stream.generation != entry.generation)
            || self.has_flushed(entry)
    }

    fn has_flushed(&self, entry: Entry) -> bool {
        match entry.epoch {
            Some(epoch) => epoch <= self.writer_epoch,
            None => entry.lsn <= self.get_flushed_lsn(),
        }
    }

    /// Returns the manifest with `entries` flushed, or `None` if their LSN chain is broken.
    pub fn replay_entries(&self, entries: &[Entry]) -> Option<Self> {
        let (mut next, start_lsn) = (self.clone(), self.get_flushed_lsn());
        let mut layer = Layer { generation: self.generation + 1, start_lsn, commits: Vec::new() };
        for entry in entries.iter().filter(|entry| !self.has_flushed(**entry)) {
            match entry.epoch {
                Some(epoch) => next.writer_epoch = next.writer_epoch.max(epoch),
                None if entry.lsn == start_lsn + layer.commits.len() as u8 + 1 => {
                    layer.commits.push(entry.generation);
                }
                None => return None,
            }
        }
        next.add_layer(&layer);
        Some(next)
    }
}
