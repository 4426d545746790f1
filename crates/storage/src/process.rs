//! The runtimes, the clock and the ids of this process.

use std::sync::atomic::{AtomicU64, Ordering};

use pagestore_manifest::LayerId;
use pagestore_platform::Environment;
use pagestore_scheduler::WorkClass;
use pagestore_types::LogId;
use tokio::runtime::Handle;

/// Selects a runtime with its connection pool, and the class that is charged for the work. All but
/// the first run in the background.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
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

pub(crate) struct Process {
    pub environment: Environment,
    pub log_id: LogId,
    foreground: Handle,
    background: Handle,
    next_sequence: AtomicU64,
}

impl Process {
    pub fn new(
        environment: Environment,
        log_id: LogId,
        foreground: Handle,
        background: Handle,
    ) -> Self {
        Self { environment, log_id, foreground, background, next_sequence: AtomicU64::new(0) }
    }

    pub fn get_runtime(&self, priority: Priority) -> &Handle {
        if priority == Priority::Foreground { &self.foreground } else { &self.background }
    }

    /// Returns an id that no other layer, file or directory in the cluster has.
    pub fn allocate_id(&self) -> LayerId {
        LayerId {
            log_id: self.log_id,
            sequence: self.next_sequence.fetch_add(1, Ordering::Relaxed),
        }
    }
}
