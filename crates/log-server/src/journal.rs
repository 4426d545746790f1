//! Group commit: the one task that writes the queued records of all logs.
//!
//! It shares a thread with the connections that append, and blocks that thread in `fdatasync`.
//! Appends that arrive meanwhile wait in their sockets and form the next batch. An append thus
//! needs no timer and no hand-over between threads.

use std::{convert::Infallible, sync::Arc, time::Duration};

use rustix::io::Errno;
use tokio::{
    task::yield_now,
    time::{Instant, sleep},
};

use crate::{format::Batch, node::Node, replicas::FailureKind};

const OPEN_RETRY_DELAY: Duration = Duration::from_millis(20);

pub(crate) async fn run_journal(node: Arc<Node>) {
    let Err(message) = write_batches(&node).await;
    let mut replicas = node.replicas.lock();
    replicas.set_failure(FailureKind::JournalWrite, message);
    // A part of the failed batch may be in the file.
    replicas.files.add_synced_batch(Vec::new(), 0, true);
    replicas.files.close_active_file();
}

async fn write_batches(node: &Node) -> Result<Infallible, String> {
    loop {
        let Some((number, offset, records)) = node.replicas.lock().take_batch() else {
            node.journal_wakeup.notified().await;
            continue;
        };
        if offset == 0 {
            node.file_manager_wakeup.notify_one();
        }
        let batch = Batch { incarnation: node.member.incarnation, records };
        let content = batch.encode_for_disk(node.member.disk_id, number, offset);
        let (file_name, start_time) = (number.get_name(), Instant::now());
        while let Err(error) = node.disk.write_batch(&file_name, offset, &content).await {
            // Only the opening of the file fails in this way, so nothing has been written.
            if !matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
                return Err(format!(
                    "cannot write or sync {file_name}: {error}; check the disk and restart"
                ));
            }
            sleep(OPEN_RETRY_DELAY).await;
        }
        node.metrics.observe_batch(batch.records.len(), content.len(), start_time.elapsed());
        node.replicas.lock().complete_batch(batch.records, content.len());
        // Lets the connections send their acknowledgements and read the next appends.
        yield_now().await;
    }
}
