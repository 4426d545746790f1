//! Claims the directory of the local cache.

use std::{fs::DirEntry, io, path::Path, str::FromStr};

use pagestore_node::{claim_directory, list_directory_entries};
use pagestore_types::{DatabaseId, LogId};

pub(super) fn claim_cache_directory(directory: &Path) -> io::Result<()> {
    claim_directory(directory, "server", has_unmarked_layout)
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
