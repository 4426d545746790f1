//! The disk work that no append waits for: the supply of spare files, and the state files.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::time::{Instant, timeout};

use crate::{
    format::{DiskState, JOURNAL_FILE_BYTES, STATE_FILE_NAMES},
    node::Node,
    replicas::FailureKind,
};

const MIN_SPARE_FILE_COUNT: usize = 2;
/// Further spare files are removed after this long, one per [`FILE_CHECK_INTERVAL`], because
/// discarding many blocks at once stalls a device.
const MAX_SPARE_IDLE_TIME: Duration = Duration::from_secs(60);
const FILE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn manage_files(node: Arc<Node>) {
    let mut removal_time = Instant::now();
    loop {
        let _ = timeout(FILE_CHECK_INTERVAL, node.file_manager_wakeup.notified()).await;
        supply_spare_files(&node).await;
        if removal_time.elapsed() >= FILE_CHECK_INTERVAL {
            remove_excess_file(&node).await;
            removal_time = Instant::now();
        }
    }
}

/// Recycles trimmed files, and creates new ones if too few are spare.
pub(crate) async fn supply_spare_files(node: &Node) {
    let cached_file_count = node.settings.cache_bytes as usize / JOURNAL_FILE_BYTES;
    loop {
        let evicted = node.replicas.lock().files.release_files(cached_file_count.saturating_sub(1));
        drop(evicted);
        let spare_count = node.replicas.lock().files.count_spare_files();
        if spare_count > 0 {
            node.replicas.lock().clear_failure(FailureKind::DiskFull);
            node.journal_wakeup.notify_one();
        }
        if spare_count >= MIN_SPARE_FILE_COUNT {
            return;
        }
        if let Err(message) = create_spare_file(node).await {
            if spare_count == 0 {
                node.replicas.lock().set_failure(FailureKind::DiskFull, message);
            }
            return;
        }
    }
}

/// Writes the whole file. After `fallocate` alone, every `fdatasync` would also write metadata.
async fn create_spare_file(node: &Node) -> Result<(), String> {
    let (number, file_count) = {
        let files = &node.replicas.lock().files;
        (files.find_unused_number(), files.count_used_files() + files.count_spare_files())
    };
    let limit = node.settings.disk_limit_bytes;
    if ((file_count + 1) * JOURNAL_FILE_BYTES) as u64 > limit {
        return Err(format!("untrimmed segments have reached disk_limit ({limit} bytes)"));
    }
    let name = number.get_name();
    if let Err(error) = node.disk.write_file(&name, vec![0; JOURNAL_FILE_BYTES].into()).await {
        let _ = node.disk.remove_file(&name).await;
        return Err(format!("cannot create {name}: {error}"));
    }
    node.replicas.lock().files.add_spare_file(number);
    Ok(())
}

async fn remove_excess_file(node: &Node) {
    let number =
        node.replicas.lock().files.take_removable_file(MIN_SPARE_FILE_COUNT, MAX_SPARE_IDLE_TIME);
    if let Some(name) = number.map(|number| number.get_name())
        && let Err(error) = node.disk.remove_file(&name).await
    {
        tracing::warn!(name, %error, "cannot remove a journal file");
    }
}

/// Keeps the state files up to date.
pub(crate) struct StateWriter {
    state: DiskState,
    /// How many of the files do not name this incarnation yet. Appends are refused until it is 0.
    outdated_file_count: usize,
    has_failed: bool,
}

impl StateWriter {
    pub fn new(state: DiskState) -> Self {
        Self { state, outdated_file_count: STATE_FILE_NAMES.len(), has_failed: false }
    }

    /// Stores the current state, unless it is stored already.
    pub async fn store_state(&mut self, node: &Node) {
        let mut state = DiskState {
            is_draining: node.is_draining.load(Relaxed),
            watermarks: node.replicas.lock().list_watermarks(),
            ..self.state.clone()
        };
        while state != self.state || self.outdated_file_count > 0 || self.has_failed {
            // A failed write is repeated in the same file, so the other one stays intact.
            state.version += 1;
            let name = STATE_FILE_NAMES[state.version as usize % STATE_FILE_NAMES.len()];
            let result = node.disk.write_file(name, state.encode_for_disk()).await;
            self.has_failed = result.is_err();
            if let Err(error) = result {
                let message = format!("cannot write or sync {name}: {error}");
                return node.replicas.lock().set_failure(FailureKind::StateWrite, message);
            }
            node.state_version.store(self.state.version, Relaxed);
            self.state = state.clone();
            self.outdated_file_count = self.outdated_file_count.saturating_sub(1);
        }
        node.replicas.lock().clear_failure(FailureKind::StateWrite);
    }
}
