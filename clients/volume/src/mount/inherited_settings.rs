//! Keeps a copy of a PostgreSQL data directory from using the WAL archive and the replication slots of its
//! original, which its configuration and its subscriptions name.

use std::path::Path;

use super::settings_file::{
    CLUSTER_DIRECTORY, SETTINGS_FILE, read_file_prefix, read_settings, write_data_file,
    write_settings,
};
use crate::{
    file_system::{Outcome, Transaction, format::InodeNumber},
    storage::{RequestResult, Volume},
};

const OVERRIDES: &str = "
# pagestore: these keep this copy of a volume from using the WAL archive and the replication slots of its original.
archive_mode = off
archive_cleanup_command = ''
recovery_end_command = ''
max_logical_replication_workers = 0
primary_conninfo = ''
";
/// An option of the command can turn `archive_mode` on again. This library then replaces `archive_command`, and
/// its absence makes the archiver fail.
const ARCHIVER_OVERRIDE: &str = "archive_library = 'disabled-in-copy'\n";
const FIRST_VERSION_WITH_ARCHIVE_LIBRARY: u32 = 15;
/// `DROP SUBSCRIPTION` connects to the publisher and drops the slot, whatever the other settings are. It loads
/// [`RECEIVER_LIBRARY`] first, and finds an empty file in its working directory, which is the data directory.
const RECEIVER_OVERRIDE: &str = "dynamic_library_path = '$libdir:/proc/self/cwd'\n";
/// PostgreSQL searches the whole path for this name before it appends `.so`.
const RECEIVER_LIBRARY: &[u8] = b"libpqwalreceiver";
/// Has 8 bytes of header, and then the id and the file number of each shared catalog.
const CATALOG_MAP_FILE: &[u8] = b"pg_filenode.map";
/// That of `pg_subscription`.
const SUBSCRIPTION_CATALOG_ID: u32 = 6100;
pub const VERSION_FILE: &[u8] = b"PG_VERSION";

/// `path` is the absolute path of `data_directory`.
pub async fn override_settings(
    volume: &Volume,
    data_directory: InodeNumber,
    path: &Path,
) -> RequestResult<()> {
    if volume.execute(|it| append_overrides(it, data_directory)).await? {
        tracing::warn!(
            "{} turns off WAL archiving, subscriptions and streaming from a primary, because this volume \
             is a copy; if it replaces its original, remove those lines. If the original has had \
             subscriptions, they also replace dynamic_library_path, so add its own directories there",
            path.join(SETTINGS_FILE).display()
        );
    }
    Ok(())
}

fn read_major_version(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
) -> Outcome<Option<u32>> {
    let content = read_file_prefix(transaction, directory, VERSION_FILE)?;
    Ok(String::from_utf8_lossy(&content).trim().parse().ok())
}

/// A catalog's file gets a page before its first row is logged.
fn may_have_subscriptions(
    transaction: &mut Transaction<'_>,
    cluster_directory: InodeNumber,
) -> Outcome<bool> {
    let map = read_file_prefix(transaction, cluster_directory, CATALOG_MAP_FILE)?;
    let fields = Vec::from_iter(map.as_chunks().0.iter().map(|&it| u32::from_ne_bytes(it)));
    let mut entries = fields.as_chunks().0.iter().skip(1);
    let Some([_, file_number]) = entries.find(|[id, _]| *id == SUBSCRIPTION_CATALOG_ID) else {
        return Ok(false);
    };
    let name = file_number.to_string();
    Ok(!read_file_prefix(transaction, cluster_directory, name.as_bytes())?.is_empty())
}

/// Returns whether it has changed the file.
fn append_overrides(transaction: &mut Transaction<'_>, directory: InodeNumber) -> Outcome<bool> {
    let Some(cluster_directory) = transaction.find_entry(directory, CLUSTER_DIRECTORY)? else {
        return Ok(false);
    };
    let mut overrides = OVERRIDES.to_owned();
    if read_major_version(transaction, directory)? >= Some(FIRST_VERSION_WITH_ARCHIVE_LIBRARY) {
        overrides += ARCHIVER_OVERRIDE;
    }
    // Other copies keep their own library path.
    if may_have_subscriptions(transaction, cluster_directory)? {
        overrides += RECEIVER_OVERRIDE;
        if transaction.find_entry(directory, RECEIVER_LIBRARY)?.is_none() {
            write_data_file(transaction, directory, RECEIVER_LIBRARY, &[])?;
        }
    }
    let settings = read_settings(transaction, directory)?;
    if settings.ends_with(overrides.as_bytes()) {
        return Ok(false);
    }
    write_settings(transaction, directory, &[&settings, overrides.as_bytes()].concat())
        .map(|()| true)
}
