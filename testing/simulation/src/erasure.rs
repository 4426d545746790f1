//! Checks that purged and expired content leaves every object and journal in time.
//!
//! The first bytes of a record's random data are its *marker*, which is unique.

use std::time::Duration;

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use bytes::Bytes;
use pagestore_reference::{Commit, Operation};
use tokio::time::{Instant, sleep};

use crate::{
    cluster::Cluster,
    context::Context,
    faults::{Fault, MAX_UPLOAD_DELAY_MS},
    report::Violation,
};

/// The log of a crashed server takes longest.
const LOG_TIMEOUT: Duration = Duration::from_secs(45);
/// An upload of a former owner stays until the second pass of a purge, or else until the first sweep.
pub(crate) const PURGED_LAYER_TIMEOUT: Duration = Duration::from_secs(45);
pub(crate) const EXPIRED_LAYER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) type Marker = [u8; 8];

pub(crate) fn iter_markers(commit: &Commit) -> impl Iterator<Item = Marker> {
    commit.records.iter().filter_map(|record| match &record.operation {
        Operation::Image { data } | Operation::Write { data, .. } => data.first_chunk().copied(),
        _ => None,
    })
}

/// Waits until nothing has any of `markers`, each of which comes with the description of its origin.
pub(crate) async fn wait_for_erasure(
    context: &Context,
    cluster: &Cluster,
    markers: &[(Marker, String)],
    layer_timeout: Duration,
) -> Result<(), Violation> {
    let mut builder = AhoCorasick::builder();
    let searcher = builder.kind(Some(AhoCorasickKind::ContiguousNFA));
    let searcher = searcher.build(markers.iter().map(|it| it.0)).map_err(|it| it.to_string())?;
    let log_deadline = Instant::now() + LOG_TIMEOUT;
    // Sweeps become rarer with the time since an upload has failed.
    let has_late_uploads = context.scenario.faults.contains(&Fault::LateUploads);
    let sweep_interval_ms = if has_late_uploads { 4 * MAX_UPLOAD_DELAY_MS } else { 0 };
    let layer_deadline =
        Instant::now() + layer_timeout + Duration::from_millis(sweep_interval_ms.into());
    context.recorder.add_to_count("markers searched", markers.len() as u64);
    loop {
        let mut has_marker = false;
        for (location, is_layer, content) in list_contents(context, cluster) {
            let Some(found) = searcher.find(&content) else { continue };
            has_marker = true;
            if Instant::now() >= if is_layer { layer_deadline } else { log_deadline } {
                return Err(format!("{location} has {}", markers[found.pattern().as_usize()].1));
            }
        }
        if !has_marker {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether an object or a journal that the search for erased data covers has `marker`.
pub(crate) fn is_marker_stored(context: &Context, cluster: &Cluster, marker: Marker) -> bool {
    let has_marker = |content: &Bytes| content.windows(marker.len()).any(|it| it == marker);
    list_contents(context, cluster).iter().any(|(_, _, content)| has_marker(content))
}

/// Returns the location and the content of all stored data, and whether that is a layer.
fn list_contents(context: &Context, cluster: &Cluster) -> Vec<(String, bool, Bytes)> {
    let mut contents = Vec::new();
    for key in context.store.list_keys("") {
        let is_layer = key.starts_with("databases/") || key.starts_with("backups/");
        contents.extend(context.store.get_object(&key).map(|content| (key, is_layer, content)));
    }
    for host in &cluster.log_servers {
        for (name, block) in host.get_process().journal.list_blocks() {
            contents.push((format!("the journal file {name} of {}", host.name), false, block));
        }
    }
    // Branches and backups keep the layers that they share. `leaks` checks that they keep no others.
    contents.retain(|&(_, is_layer, _)| !(is_layer && context.scenario.has_branches));
    contents
}
