//! The disk work that no append waits for: it supplies, erases and removes journal files, and stores
//! the state.
//!
//! Invariant: a file that a state file lists as writable is never created or removed. Its absence is
//! thus evidence of damage, until a new state has recorded that.

use std::{
    io::ErrorKind,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use rustix::io::Errno;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    format::{Batch, DiskState, FileNumber, JOURNAL_FILE_BYTES, scan_journal_file},
    node::Node,
    replicas::FailureKind,
    sectors::BLANK_FILE,
    state_writer::StateWriter,
};

pub(crate) const MIN_SPARE_FILE_COUNT: usize = 2;
/// Further spare files are removed after this long, one per [`REMOVAL_INTERVAL`], because
/// discarding many blocks at once stalls a device.
const MAX_SPARE_IDLE_TIME: Duration = Duration::from_secs(35);
const REMOVAL_INTERVAL: Duration = Duration::from_millis(500);
const STATE_WRITE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct FileManager {
    node: Arc<Node>,
    state_writer: StateWriter,
    next_removal_time: Instant,
}

impl FileManager {
    /// Stores the state of a new incarnation, and prepares its first files.
    pub async fn start(node: Arc<Node>, state: DiskState) -> Self {
        let mut state_writer = StateWriter::new(state);
        state_writer.store_state(&node).await;
        let mut manager = Self { node, state_writer, next_removal_time: Instant::now() };
        manager.update_files().await;
        manager
    }

    /// Stores the state a last time after `stop` is cancelled.
    pub async fn run(mut self, stop: CancellationToken) {
        let (node, mut delay) = (self.node.clone(), STATE_WRITE_INTERVAL);
        while stop
            .run_until_cancelled(timeout(delay, node.file_manager_wakeup.notified()))
            .await
            .is_some()
        {
            self.update_files().await;
            // A backlog of erasures takes at most a fifth of the disk's time.
            let start_time = Instant::now();
            let has_erased =
                self.state_writer.is_current() && erase_next_file(&node).await.is_some();
            node.replicas.lock().files.finish_erasure();
            delay = if has_erased {
                (4 * start_time.elapsed()).min(STATE_WRITE_INTERVAL)
            } else {
                STATE_WRITE_INTERVAL
            };
        }
        self.state_writer.store_state(&node).await;
    }

    async fn update_files(&mut self) {
        let node = &*self.node;
        if self.state_writer.is_current() {
            supply_spare_files(node).await;
        }
        self.state_writer.store_state(node).await;
        if self.state_writer.is_current() && Instant::now() >= self.next_removal_time {
            remove_excess_file(node).await;
            self.next_removal_time = Instant::now() + REMOVAL_INTERVAL;
        }
    }
}

/// Recycles trimmed files, and creates new ones if too few are spare.
async fn supply_spare_files(node: &Node) {
    let cached_file_count = node.settings.cache_bytes as usize / JOURNAL_FILE_BYTES;
    loop {
        let evicted = node.replicas.lock().files.release_files(cached_file_count.saturating_sub(1));
        drop(evicted);
        let spare_count = node.replicas.lock().files.count_spare_files();
        if spare_count > 0 {
            node.replicas.lock().clear_failure(FailureKind::DiskFull);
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
    if let Err(error) = node.disk.write_file(&name, BLANK_FILE.clone()).await {
        let _ = node.disk.remove_file(&name).await;
        return Err(format!("cannot create {name}: {error}"));
    }
    node.replicas.lock().files.add_spare_file(number, None);
    Ok(())
}

/// Overwrites a file whose trimmed segments are due for erasure, or first moves its untrimmed ones
/// away. Returns `None` if it has made no progress.
async fn erase_next_file(node: &Node) -> Option<()> {
    let Some(number) = node.replicas.lock().files.take_file_to_erase() else {
        return copy_untrimmed_segments(node).await;
    };
    overwrite_file(node, number, BLANK_FILE.clone()).await?;
    node.replicas.lock().files.add_spare_file(number, None);
    Some(())
}

/// A log that cannot be trimmed must not retain the segments of others that share its files.
async fn copy_untrimmed_segments(node: &Node) -> Option<()> {
    let (source, ranges) = node.replicas.lock().files.find_file_to_copy()?;
    let content = node.disk.read_file(&source.get_name()).await.inspect_err(|error| {
        tracing::warn!(name = source.get_name(), %error, "cannot read a journal file");
    });
    let mut records = scan_journal_file(&content.ok()?, node.member.disk_id);
    records.retain(|record| {
        ranges
            .get(&record.log_id)
            .into_iter()
            .flatten()
            .any(|range| range.contains(&record.position))
    });
    let take_target = || node.replicas.lock().files.take_unreserved_file();
    let target = match take_target() {
        Some(target) => target,
        None => create_spare_file(node).await.ok().and_then(|()| take_target())?,
    };
    let batch = Batch { incarnation: node.member.incarnation, records };
    let mut content = batch.encode_for_disk(node.member.disk_id, target, 0);
    content.extend_from_slice(&BLANK_FILE[content.len()..]);
    overwrite_file(node, target, content.into()).await?;
    node.replicas.lock().files.replace_file(source, target, &ranges);
    Some(())
}

/// After a failure, the file is removed later.
async fn overwrite_file(node: &Node, number: FileNumber, content: Bytes) -> Option<()> {
    let result = node.disk.write_file(&number.get_name(), content).await;
    let result = result.inspect_err(|error| {
        tracing::warn!(name = number.get_name(), %error, "cannot overwrite a journal file");
        node.replicas.lock().files.add_unusable_file(number);
    });
    result.ok()
}

/// A removal leaves the content on the device, so it comes after the erasure.
async fn remove_excess_file(node: &Node) {
    let number = erase_unusable_file(node)
        .await
        .or_else(|| node.replicas.lock().files.take_removable_file(MAX_SPARE_IDLE_TIME));
    if let Some(name) = number.map(|number| number.get_name())
        && let Err(error) = node.disk.remove_file(&name).await
    {
        tracing::warn!(name, %error, "cannot remove a journal file");
    }
}

/// Returns a file that cannot be reused, once it is overwritten. A drain reports a lasting failure
/// instead of waiting for it.
async fn erase_unusable_file(node: &Node) -> Option<FileNumber> {
    let number = node.replicas.lock().files.take_unusable_file()?;
    let name = number.get_name();
    let result = node.disk.write_file(&name, BLANK_FILE.clone()).await;
    let mut replicas = node.replicas.lock();
    // Only the extension of a truncated file needs space.
    let Some(error) = result.err().filter(|error| error.kind() != ErrorKind::StorageFull) else {
        replicas.clear_failure(FailureKind::Erasure);
        return Some(number);
    };
    tracing::warn!(name, %error, "cannot erase a journal file before its removal");
    replicas.files.add_unusable_file(number);
    let is_shortage = matches!(
        Errno::from_io_error(&error),
        Some(Errno::MFILE | Errno::NFILE | Errno::AGAIN | Errno::NOMEM)
    );
    if node.is_draining.load(Relaxed) && !is_shortage {
        replicas.set_failure(FailureKind::Erasure, format!("cannot erase {name}: {error}"));
    } else {
        replicas.clear_failure(FailureKind::Erasure);
    }
    None
}
