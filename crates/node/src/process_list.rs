//! One object of bounded size that stands in for the markers of controllers and log servers.
//!
//! Nothing shows that such a process has ended, and clients present a controller's id long afterwards.
//! A listed id proves as much as a marker, so moving one here is safe whether or not its process runs.
//! A running process whose id has dropped out stores its marker again when it needs it.

use pagestore_bucket::{Bucket, BucketError, ObjectVersion, WriteOutcome};
use pagestore_types::ProcessId;

use crate::process_marker::get_marker_key;

const PROCESS_LIST_KEY: &str = "process-list";
const MAX_LISTED_COUNT: usize = 1024;

/// Returns the ids, oldest first, and the version of the object. It has one id per line.
async fn read_process_list(
    store: &Bucket,
) -> Result<(Vec<ProcessId>, Option<ObjectVersion>), BucketError> {
    let Some(object) = store.get(PROCESS_LIST_KEY).await? else { return Ok((Vec::new(), None)) };
    let text = String::from_utf8_lossy(&object.content);
    Ok((text.lines().filter_map(|line| line.parse().ok()).collect(), Some(object.version)))
}

/// Returns whether `store` has the marker of `process_id`, or lists it.
pub async fn has_process(store: &Bucket, process_id: ProcessId) -> Result<bool, BucketError> {
    // A marker is deleted after its id is listed, so these reads cannot both miss it.
    Ok(store.get(&get_marker_key(process_id)).await?.is_some()
        || read_process_list(store).await?.0.contains(&process_id))
}

/// Replaces the markers of `process_ids` by entries of the list. After a conflict they stay.
pub async fn move_markers_to_list(
    store: &Bucket,
    process_ids: &[ProcessId],
) -> Result<(), BucketError> {
    if process_ids.is_empty() {
        return Ok(());
    }
    let (mut ids, version) = read_process_list(store).await?;
    ids.retain(|id| !process_ids.contains(id));
    ids.extend(process_ids);
    ids.drain(..ids.len().saturating_sub(MAX_LISTED_COUNT));
    let content = String::from_iter(ids.iter().map(|id| format!("{id}\n"))).into_bytes();
    let outcome = match version {
        Some(version) => store.replace(PROCESS_LIST_KEY, &version, content).await?,
        None => store.create(PROCESS_LIST_KEY, content).await?,
    };
    if let WriteOutcome::Written(_) = outcome {
        store.delete(&Vec::from_iter(process_ids.iter().copied().map(get_marker_key))).await?;
    }
    Ok(())
}
