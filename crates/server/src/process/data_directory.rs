//! Claims the directory of the local cache.

use std::{
    fs::{DirEntry, File},
    io,
    path::Path,
    str::FromStr,
};

use pagestore_node::{claim_directory, list_directory_entries};
use pagestore_types::{ClusterId, DatabaseId, LogId};

/// Followed by a cluster id, it is the name of an empty file, whose creation is atomic.
const CLUSTER_FILE_PREFIX: &str = "cluster-";

pub(super) fn claim_cache_directory(directory: &Path) -> io::Result<()> {
    claim_directory(directory, "server", has_unmarked_layout)
}

/// Records that `directory` is used with `cluster_id`, and fails if it was used with another cluster.
/// If all nodes restart on a store that has lost its data, nothing else remembers the cluster.
pub(super) fn bind_to_cluster(directory: &Path, cluster_id: ClusterId) -> io::Result<()> {
    let parse_id = |entry: &DirEntry| {
        entry.file_name().to_str()?.strip_prefix(CLUSTER_FILE_PREFIX)?.parse::<ClusterId>().ok()
    };
    match list_directory_entries(directory)?.iter().flatten().find_map(parse_id) {
        Some(recorded_id) if recorded_id != cluster_id => {
            return Err(io::Error::other(format!(
                "it was last used with cluster {recorded_id}, but the object store has cluster \
                 {cluster_id}; check s3_endpoints and s3_bucket, and that the store's disk is \
                 mounted, or empty data_dir to join the other cluster"
            )));
        }
        Some(_) => {}
        None => {
            let path = directory.join(format!("{CLUSTER_FILE_PREFIX}{cluster_id}"));
            // A full cache disk must not stop the server.
            if let Err(error) = File::create(path).and_then(|_| File::open(directory)?.sync_all()) {
                tracing::warn!(%error, "cannot record the cluster id in data_dir");
            }
        }
    }
    Ok(())
}

/// Recognizes the layout of release 0.1.0:
/// `attachments/{database_id}-{log_id}-{number}/{generation}-{log_id}-{number}.{extensions}`.
fn has_unmarked_layout(directory: &Path) -> io::Result<bool> {
    let Some(attachments) = list_directory_entries(&directory.join("attachments"))? else {
        return Ok(false);
    };
    for attachment in attachments {
        let has_only_layers = list_directory_entries(&attachment.path())?
            .is_some_and(|files| files.iter().all(has_generated_name::<u64>));
        if !has_generated_name::<DatabaseId>(&attachment) || !has_only_layers {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns whether the name of `entry`, without extensions, is `{Prefix}-{log_id}-{number}`.
fn has_generated_name<Prefix: FromStr>(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    let stem = name.to_str().and_then(|name| name.split('.').next()).unwrap_or_default();
    let [prefix, log_id, number] = stem.split('-').collect::<Vec<_>>()[..] else { return false };
    prefix.parse::<Prefix>().is_ok()
        && log_id.parse::<LogId>().is_ok()
        && number.parse::<u64>().is_ok()
}
