//! The runtimes, the clock and the ids of this process.

use std::sync::atomic::{AtomicU64, Ordering};

use pagestore_layers::PageHashState;
use pagestore_lifecycle::Spawner;
use pagestore_manifest::LayerId;
use pagestore_platform::{Environment, Executor, PriorityBoost};
use pagestore_scheduler::{Consumer, WorkClass};
use pagestore_types::{DatabaseId, LogId};

/// Selects a runtime with its connection pool, and the class that is charged for the work. All but
/// the first run in the background.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A client is waiting, and the work is short.
    Foreground,
    /// An attach or a release that is long, or one of many.
    Handover,
    Flush,
    Compaction,
    Prefetch,
}

impl Priority {
    pub fn get_class(self) -> WorkClass {
        match self {
            Self::Foreground => WorkClass::Read,
            Self::Handover => WorkClass::Commit,
            Self::Flush => WorkClass::Flush,
            Self::Compaction => WorkClass::Compaction,
            Self::Prefetch => WorkClass::Prefetch,
        }
    }
}

pub struct Process {
    pub environment: Environment,
    pub log_id: LogId,
    pub page_hash_state: PageHashState,
    foreground: Executor,
    background: Executor,
    next_sequence: AtomicU64,
}

impl Process {
    pub fn new(
        environment: Environment,
        log_id: LogId,
        foreground: Executor,
        background: Executor,
    ) -> Self {
        let page_hash_state = PageHashState::new([(); 4].map(|()| environment.generate_u64()));
        Self {
            environment,
            log_id,
            page_hash_state,
            foreground,
            background,
            next_sequence: AtomicU64::new(0),
        }
    }

    /// Returns a spawner whose tasks are charged to `database_id`.
    pub fn create_spawner(&self, priority: Priority, database_id: DatabaseId) -> impl Spawner {
        let executor =
            if priority == Priority::Foreground { &self.foreground } else { &self.background };
        executor.create_spawner(Consumer::new(priority.get_class(), database_id))
    }

    /// See [`Executor::boost_tasks`].
    pub(crate) fn boost_tasks(&self, database_id: DatabaseId) -> Option<PriorityBoost> {
        self.background.boost_tasks(database_id)
    }

    /// Returns an id that no other layer, file or directory in the cluster has.
    pub fn allocate_id(&self) -> LayerId {
        LayerId {
            log_id: self.log_id,
            sequence: self.next_sequence.fetch_add(1, Ordering::Relaxed),
        }
    }
}
