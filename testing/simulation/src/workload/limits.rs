//! Gives a database a fixed size limit and changing rate limits, and checks them and its usage.

use pagestore_client::LimitsUpdate;

use super::{TrackedDatabase, create_client};
use crate::{
    model::Existence,
    report::{Violation, ensure},
};

/// A streamed commit has at most 8 parts here, and each counts as at least 64 bytes.
const MAX_STREAM_PADDING_BYTES: usize = 8 * 64;

/// Retries until the limit is acknowledged. No writer runs yet.
pub(super) async fn set_size_limit(
    database: &TrackedDatabase,
    max_size_bytes: u64,
) -> Result<(), Violation> {
    let update = LimitsUpdate { max_size_bytes: Some(Some(max_size_bytes)), ..Default::default() };
    let handle = database.open_handle();
    while let Err(error) = handle.update_limits(update).await {
        database.check_error("update_limits", &error)?;
    }
    Ok(())
}

pub(super) async fn run_limit_operator(database: &TrackedDatabase) -> Result<(), Violation> {
    let (context, handle) = (&database.context, database.open_handle());
    let (client, random) = (create_client(context), &context.random);
    while database.get_knowledge().existence != Existence::Deleted {
        random.sleep_for(50..=context.scenario.max_operation_interval_ms).await;
        let update = LimitsUpdate {
            max_size_bytes: None,
            max_reads_per_s: random.choose_one(&[None, Some(None), Some(Some(30))]),
            max_ingest_bytes_per_s: random.choose_one(&[None, Some(None), Some(Some(100_000))]),
            follower_count: None,
        };
        match handle.update_limits(update).await {
            Ok(_) => database.record_event("limit change", format_args!("{update:?}")),
            Err(error) => database.check_error("update_limits", &error)?,
        }
        match handle.get_status().await {
            Ok(status) => ensure!(
                status.limits.max_size_bytes == context.scenario.max_size_bytes
                    && Some(status.page_count * u64::from(status.page_size))
                        <= status.limits.max_size_bytes,
                "the size limit is lost or exceeded: {status:?}"
            ),
            Err(error) => database.check_error("get_status", &error)?,
        }
        match client.list_all_usage().await {
            Ok(entries) => {
                let entry = entries.iter().find(|entry| entry.id == database.info.id);
                if let Some(usage) = entry.and_then(|entry| entry.usage) {
                    let max_bytes = sum_submitted_bytes(database);
                    ensure!(
                        usage.ingested_bytes <= max_bytes,
                        "{usage:?} exceeds the {max_bytes} bytes of the log"
                    );
                    database.record_event("usage verified", format_args!("{usage:?}"));
                }
            }
            Err(error) => database.check_error("list_usage", &error)?,
        }
    }
    Ok(())
}

fn sum_submitted_bytes(database: &TrackedDatabase) -> u64 {
    let padding_bytes =
        MAX_STREAM_PADDING_BYTES * usize::from(database.context.scenario.has_streamed_commits);
    let model = database.get_model();
    let commit_sizes = model.history.get_commits().iter().map(|commit| {
        let batches = pagestore_reference::encode_records(&commit.records);
        padding_bytes + batches.iter().map(|batch| batch.0.len()).sum::<usize>()
    });
    commit_sizes.sum::<usize>() as u64
}
