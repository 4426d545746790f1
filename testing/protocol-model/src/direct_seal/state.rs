//! The state of the model, and its bounds.

pub(super) const MEMBER_COUNT: usize = 4;
pub(super) const MAX_SEALER_COUNT: usize = 2;
const MAX_SEGMENT_COUNT: usize = 4;
/// The id of the pack into which the tail is copied. An owner's pack has the version of its header.
pub(super) const TAIL_PACK: u8 = 7;

#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    pub segment_count: u8,
    pub sealer_count: usize,
    /// The header writes of the owner. A change of the destination is one of them.
    pub checkpoint_count: u8,
    pub may_fall_back: bool,
    pub may_change_ensemble: bool,
    /// One of the restarts may lose the member's disk, without evidence.
    pub restart_count: usize,
    /// Without it, no pack is deleted, and one step copies the tail.
    pub has_pack_steps: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Destination {
    #[default]
    FirstEnsemble,
    SecondEnsemble,
    Store,
}

impl Destination {
    pub(super) fn list_members(self) -> &'static [usize] {
        match self {
            Self::FirstEnsemble => &[0, 1, 2],
            Self::SecondEnsemble => &[0, 1, 3],
            Self::Store => &[],
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Header {
    pub version: u8,
    pub destination: Destination,
    pub trim_position: u8,
    /// The pack that has the segments below `trim_position`.
    pub pack: u8,
    pub end: Option<u8>,
    /// A sealed header itself has the segments from this position to `end`.
    pub inline_position: u8,
}

/// A log server that has the segments from `start` to `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Member {
    pub start: u8,
    pub end: u8,
    /// The end that it has reported to the owner.
    pub acknowledged_end: u8,
    /// A fence is only in memory.
    pub is_fenced: bool,
    pub has_restarted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Answer {
    pub end: u8,
    pub has_restarted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Sealer {
    pub header: Option<Header>,
    pub answers: [Option<Answer>; MEMBER_COUNT],
    pub cas: Option<Header>,
    /// The end up to which it serves the log.
    pub served_end: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) header: Header,
    pub(super) members: [Member; MEMBER_COUNT],
    pub(super) sealers: [Sealer; MAX_SEALER_COUNT],
    /// The last header that the owner knows to have stored.
    pub(super) owner_header: Header,
    pub(super) owner_cas: Option<Header>,
    pub(super) created_count: u8,
    pub(crate) acknowledged_count: u8,
    /// The acknowledged count that each segment states.
    pub(super) durable_positions: [u8; MAX_SEGMENT_COUNT],
    /// Object storage has the segments from the fallback's `trim_position` to this position.
    pub(super) stored_count: u8,
    /// One bit for each pack id.
    pub(super) stored_packs: u8,
    pub(super) has_lost_disk: bool,
}

impl State {
    /// Returns the end in the stored header.
    pub(crate) fn get_end(&self) -> Option<u8> {
        self.header.end
    }

    pub(crate) fn get_served_end(&self, sealer_index: usize) -> Option<u8> {
        self.sealers[sealer_index].served_end
    }

    /// Returns whether a reader of the stored header finds the segment at `position`.
    pub(super) fn is_recoverable(&self, position: u8) -> bool {
        let header = self.header;
        if position < header.trim_position {
            return self.stored_packs & 1 << header.pack != 0;
        }
        let has_segment = |&index: &usize| {
            let Member { start, end, .. } = self.members[index];
            (start..end).contains(&position)
        };
        header.destination == Destination::Store && position < self.stored_count
            || header.end.is_some_and(|end| (header.inline_position..end).contains(&position))
            || header.destination.list_members().iter().any(has_segment)
    }
}
