//! The silent write failures that the simulated disk and object store can inject.

/// A write that reports success but does not store its content at its target. Unlike a flipped bit,
/// it leaves only content with valid checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFault {
    /// The target keeps its previous state.
    Lost,
    /// The target keeps its previous state, and the content replaces that of another target.
    Misdirected,
    /// The target gets the content of an earlier write to another target, as a reused file has.
    Stale,
}

impl WriteFault {
    pub const ALL: &[Self] = &[Self::Lost, Self::Misdirected, Self::Stale];
}
