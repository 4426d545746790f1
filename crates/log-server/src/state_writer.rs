//! Keeps the two state files up to date.

use std::sync::atomic::Ordering::Relaxed;

use crate::{
    format::{DiskState, STATE_FILE_NAMES},
    maintenance::MIN_SPARE_FILE_COUNT,
    node::Node,
    replicas::FailureKind,
};

pub(crate) struct StateWriter {
    state: DiskState,
    /// How many of the files lack this incarnation or the current set of writable files.
    outdated_file_count: usize,
}

impl StateWriter {
    pub fn new(state: DiskState) -> Self {
        Self { state, outdated_file_count: STATE_FILE_NAMES.len() }
    }

    /// Returns whether the last call of [`Self::store_state`] has succeeded.
    pub fn is_current(&self) -> bool {
        self.outdated_file_count == 0
    }

    /// Stores the current state, unless it is stored already, and releases spare files to the journal.
    pub async fn store_state(&mut self, node: &Node) {
        let mut state = {
            let mut replicas = node.replicas.lock();
            DiskState {
                is_draining: node.is_draining.load(Relaxed),
                watermarks: replicas.list_watermarks(),
                writable_files: replicas.files.reserve_writable_files(MIN_SPARE_FILE_COUNT),
                ..self.state.clone()
            }
        };
        node.stored_drain_state.lock().take_if(|it| *it != state.is_draining);
        if state.writable_files.keys().ne(self.state.writable_files.keys()) {
            self.outdated_file_count = STATE_FILE_NAMES.len();
        } else if state != self.state || node.stored_drain_state.lock().is_none() {
            self.outdated_file_count = self.outdated_file_count.max(1);
        }
        while !self.is_current() {
            // A failed write is repeated in the same file, so the other one stays intact.
            state.version += 1;
            let name = STATE_FILE_NAMES[state.version as usize % STATE_FILE_NAMES.len()];
            if let Err(error) = node.disk.write_file(name, state.encode_for_disk()).await {
                let message = format!("cannot write or sync {name}: {error}");
                return node.replicas.lock().set_failure(FailureKind::StateWrite, message);
            }
            node.state_version.store(self.state.version, Relaxed);
            self.state = state.clone();
            self.outdated_file_count -= 1;
        }
        *node.stored_drain_state.lock() = Some(state.is_draining);
        let mut replicas = node.replicas.lock();
        replicas.files.confirm_reservations();
        replicas.clear_failure(FailureKind::StateWrite);
        node.journal_wakeup.notify_one();
    }
}
