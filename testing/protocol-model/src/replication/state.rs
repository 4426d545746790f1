//! The state of the model, and the bounds that keep it finite.

use std::ops::Range;

pub(super) const MAX_LOG_SERVER_COUNT: usize = 4;
pub(super) const MAX_SEALER_COUNT: usize = 2;
pub(super) const MAX_INCARNATION_COUNT: usize = 3;

/// How often each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    /// At most 7.
    pub segment_count: u8,
    /// At most 2.
    pub sealer_count: u8,
    /// The owner's checkpoints, ensemble changes and closes together.
    pub header_write_count: u8,
    pub restart_count: u8,
    /// Restarts with a disk that the log server knows to be empty or damaged.
    pub empty_disk_count: u8,
    /// Restarts with an old disk that looks intact.
    pub old_disk_count: u8,
    pub has_spare: bool,
    pub has_store_fallback: bool,
}

impl Bounds {
    pub(super) fn count_log_servers(&self) -> usize {
        3 + usize::from(self.has_spare)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct PositionSet(pub u8);

impl PositionSet {
    pub fn contains(self, position: u8) -> bool {
        self.0 >> position & 1 == 1
    }

    pub fn insert(&mut self, position: u8) {
        self.0 |= 1 << position;
    }

    pub fn remove_range(&mut self, positions: Range<u8>) {
        positions.for_each(|position| self.0 &= !(1 << position));
    }

    pub fn find_first_gap(self, start: u8) -> u8 {
        start + (self.0 >> start).trailing_ones() as u8
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MemberName {
    pub(super) index: u8,
    pub(super) incarnation: u8,
}

/// Where the segments go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Destination {
    Ensemble([MemberName; 3]),
    Store,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    Open,
    Sealing,
    /// `tail` is an index into [`State::tails`].
    Sealed {
        end: u8,
        tail: Option<u8>,
    },
}

/// A checkpoint holds everything below `trim_position`. The other model checks that part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Header {
    pub version: u8,
    pub phase: Phase,
    pub trim_position: u8,
    pub destination: Destination,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Owner {
    /// The last header that the owner knows to be stored.
    pub header: Header,
    /// A CAS that has been sent.
    pub pending_header: Option<Header>,
    pub has_pending_landed: bool,
    pub acknowledged_end: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct LogServer {
    pub incarnation: u8,
    /// The first incarnation that used the current disk.
    pub disk_incarnation: u8,
    pub disk: PositionSet,
    pub is_fenced: bool,
    pub next_position: u8,
    pub unsynced_position: Option<u8>,
    /// The highest acknowledgement that each incarnation has sent.
    pub acknowledged_ends: [u8; MAX_INCARNATION_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Standing {
    Unchanged,
    Restarted,
    DataLost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Sealer {
    /// `segments` is the union of what the members have supplied.
    Fencing {
        answers: [Option<Standing>; 3],
        segments: PositionSet,
    },
    /// It is about to store this sealed header.
    Decided {
        end: u8,
        tail: Option<u8>,
    },
    Finished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) remaining: Bounds,
    pub(super) header: Header,
    pub(super) store_segments: PositionSet,
    pub(super) store_seal: Option<u8>,
    /// Whether the owner has ever sent a segment to the store, where it may arrive late.
    pub(super) has_store_writes: bool,
    /// The end of each uploaded tail.
    pub(super) tails: [Option<u8>; MAX_SEALER_COUNT],
    pub(super) owner: Owner,
    pub(super) log_servers: [LogServer; MAX_LOG_SERVER_COUNT],
    pub(super) sealers: [Sealer; MAX_SEALER_COUNT],
    /// The ends up to which successors have replayed the log before they accepted new commits.
    pub(super) replayed_ends: PositionSet,
}

impl State {
    pub(super) fn new(bounds: Bounds) -> Self {
        let members = [0, 1, 2].map(|index| MemberName { index, incarnation: 0 });
        let destination = Destination::Ensemble(members);
        let header = Header { version: 0, phase: Phase::Open, trim_position: 0, destination };
        let sealer = Sealer::Fencing { answers: [None; 3], segments: PositionSet::default() };
        Self {
            remaining: bounds,
            header,
            store_segments: PositionSet::default(),
            store_seal: None,
            has_store_writes: false,
            tails: [None; MAX_SEALER_COUNT],
            owner: Owner {
                header,
                pending_header: None,
                has_pending_landed: false,
                acknowledged_end: 0,
            },
            log_servers: Default::default(),
            sealers: [sealer; MAX_SEALER_COUNT],
            replayed_ends: PositionSet::default(),
        }
    }

    pub(super) fn get_log_server(&self, name: MemberName) -> &LogServer {
        &self.log_servers[usize::from(name.index)]
    }
}
