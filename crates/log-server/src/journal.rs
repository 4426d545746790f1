//! Group commit: the one task that writes the queued records of all logs.
//!
//! It shares a thread with the connections that append, and blocks that thread in `fdatasync`.
//! Appends that arrive meanwhile wait in their sockets and form the next batch. An append thus
//! needs no timer and no hand-over between threads.

use std::{convert::Infallible, sync::Arc};

use tokio::{task::yield_now, time::Instant};

use crate::{
    format::{BATCH_OVERHEAD_BYTES, BLOCK_BYTES, Batch, JOURNAL_FILE_BYTES},
    node::Node,
    replicas::FailureKind,
};

pub(crate) async fn run_journal(node: Arc<Node>) {
    let Err(message) = write_batches(&node).await;
    node.replicas.lock().set_failure(FailureKind::JournalWrite, message);
}

async fn write_batches(node: &Node) -> Result<Infallible, String> {
    let (mut file_name, mut offset) = (String::new(), JOURNAL_FILE_BYTES);
    loop {
        let free_bytes = JOURNAL_FILE_BYTES.saturating_sub(offset + BATCH_OVERHEAD_BYTES);
        let Some(records) = node.replicas.lock().take_batch(free_bytes) else {
            node.journal_wakeup.notified().await;
            continue;
        };
        if records.is_empty() {
            (file_name, offset) = (wait_for_next_file(node).await, 0);
            continue;
        }
        let batch = Batch { incarnation: node.member.incarnation, records };
        let content = batch.encode_for_disk(node.member.disk_id);
        let start_time = Instant::now();
        node.disk.write_batch(&file_name, offset, &content).await.map_err(|error| {
            format!("cannot write or sync {file_name}: {error}; check the disk and restart")
        })?;
        let written_bytes = content.len().next_multiple_of(BLOCK_BYTES);
        offset += written_bytes;
        node.metrics.observe_batch(batch.records.len(), written_bytes, start_time.elapsed());
        node.replicas.lock().complete_batch(batch.records);
        // Lets the connections send their acknowledgements and read the next appends.
        yield_now().await;
    }
}

async fn wait_for_next_file(node: &Node) -> String {
    loop {
        let number = node.replicas.lock().files.switch_active_file();
        node.file_manager_wakeup.notify_one();
        match number {
            Some(number) => return number.get_name(),
            None => node.journal_wakeup.notified().await,
        }
    }
}
