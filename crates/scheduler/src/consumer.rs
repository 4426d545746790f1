//! To whom work is charged.

use pagestore_types::DatabaseId;

/// A full backlog multiplies the share of a class by this.
const MAX_BACKLOG_FACTOR: f64 = 8.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WorkClass {
    /// A client's read, including its wait for an LSN and its response.
    Read,
    /// A client's commit, and the replay and final flush that commits wait for.
    Commit,
    Flush,
    /// Compaction and the deletion of what it replaces.
    Compaction,
    /// Downloads that fill a cache.
    Prefetch,
}

impl WorkClass {
    pub const ALL: [Self; 5] =
        [Self::Read, Self::Commit, Self::Flush, Self::Compaction, Self::Prefetch];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Commit => "commit",
            Self::Flush => "flush",
            Self::Compaction => "compaction",
            Self::Prefetch => "prefetch",
        }
    }

    /// Returns the weight of this class at a `backlog` from 0 to 1. Background work yields to
    /// clients until it is so far behind that clients would wait for it.
    pub(crate) fn compute_share(self, backlog: f64) -> u64 {
        let base_share = match self {
            Self::Read | Self::Commit => 160.0,
            Self::Flush => 40.0,
            Self::Compaction => 20.0,
            Self::Prefetch => 10.0,
        };
        let backlog = if backlog.is_nan() { 0.0 } else { backlog.clamp(0.0, 1.0) };
        (base_share * (1.0 + (MAX_BACKLOG_FACTOR - 1.0) * backlog)) as u64
    }
}

/// One class of work of one database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Consumer {
    pub class: WorkClass,
    pub database_id: DatabaseId,
}

impl Consumer {
    pub(crate) const SERVER_ID: DatabaseId = DatabaseId(0);

    pub const fn new(class: WorkClass, database_id: DatabaseId) -> Self {
        Self { class, database_id }
    }

    /// Returns the consumer of the work that belongs to no database.
    pub const fn for_server(class: WorkClass) -> Self {
        Self::new(class, Self::SERVER_ID)
    }
}
