//! Lets throttled writers take turns, so that their commits cross the network only once.
//!
//! A writer gets credit when its earlier commits have been admitted, its database has room for the next
//! ones, and the credit of all writers fits into a part of the connections' buffers. The credit ends when
//! those commits are admitted, or after `CREDIT_DURATION`. It is only advice: no admission depends on it.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use pagestore_lifecycle::Spawner;
use pagestore_protocol::control::{CommitCredit, CreditRequest};
use pagestore_scheduler::{Consumer, Resource, WorkClass};
use pagestore_storage::Attachment;
use pagestore_types::{ApiError, DatabaseId, Lsn};
use tokio::time::{sleep, timeout};

use crate::{ServerSettings, state::ServerState};

/// The rest of the buffers is for reads, and for writers that have not been throttled.
const BUFFER_MEMORY_DIVISOR: usize = 3;
/// A smaller grant counts as this much, which bounds the number of tasks that end grants.
const MIN_CREDIT_BYTES: u64 = 32 << 10;
const CREDIT_DURATION: Duration = Duration::from_secs(2);
/// A request that is repeated loses its turn, so it waits longer for that than for its database.
const MAX_TURN_WAIT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) fn create_credit_resource(settings: &ServerSettings) -> Resource {
    let capacity = settings.buffer_memory_bytes / BUFFER_MEMORY_DIVISOR;
    Resource::new("commit_credit_bytes", capacity as u64).with_fifo_order()
}

/// Gives up after `CREDIT_DURATION`, because the commit may have been refused, or never sent.
async fn wait_until_admitted(attachment: &Attachment, lsn: Lsn) {
    let wait = async {
        while attachment.is_active() && attachment.writer.get_admitted_lsn() < lsn {
            sleep(POLL_INTERVAL).await;
        }
    };
    _ = timeout(CREDIT_DURATION, wait).await;
}

/// Returns whether it has had to wait.
async fn wait_for_room(attachment: &Attachment, byte_count: u64) -> Result<bool, ApiError> {
    let wait = || async {
        attachment.backpressure.wait_for_ingest_rate().await;
        attachment.backpressure.wait_for_ingest_capacity(byte_count).await;
    };
    if wait().now_or_never().is_some() {
        return Ok(false);
    }
    let duration = CreditRequest::MIN_WAIT;
    timeout(duration, wait()).await.map(|()| true).map_err(|_| {
        ApiError::throttled(format!(
            "the database has had no room for {byte_count} bytes for {duration:?}"
        ))
    })
}

pub(crate) async fn grant_credit(
    server: &ServerState,
    database_id: DatabaseId,
    attachment: Arc<Attachment>,
    CreditRequest { previous_lsn, lsn, byte_count }: CreditRequest,
) -> Result<CommitCredit, ApiError> {
    wait_until_admitted(&attachment, previous_lsn).await;
    // Such a commit is a resend, a conflict or too large, and is answered without being stored.
    if attachment.writer.get_admitted_lsn() > previous_lsn
        || byte_count > server.limits.max_commit_bytes as u64
    {
        return Ok(CommitCredit { has_waited: false });
    }
    // A database that waits for its own limit must not hold what the others wait for.
    let mut has_waited = wait_for_room(&attachment, byte_count).await?;
    let (resource, consumer) =
        (&server.commit_credit, Consumer::new(WorkClass::Commit, database_id));
    let cost = byte_count.max(MIN_CREDIT_BYTES).min(resource.get_capacity() / 3);
    let permit = match resource.try_acquire(consumer, cost) {
        Some(permit) => permit,
        None => {
            has_waited = true;
            let permit = resource.acquire_within(consumer, cost, MAX_TURN_WAIT).await?;
            wait_for_room(&attachment, byte_count).await?;
            permit
        }
    };
    server.foreground.create_spawner(consumer).spawn_detached(async move {
        wait_until_admitted(&attachment, lsn).await;
        drop(permit);
    });
    Ok(CommitCredit { has_waited })
}
