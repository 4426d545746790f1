//! Adapts the data directories of PostgreSQL and MariaDB to the instance that starts.
//!
//! PostgreSQL refuses to start if the process id in its lock file exists, but that id belongs to
//! another machine or container. The writer epoch provides the mutual exclusion instead.

use std::{
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use futures::{StreamExt, TryStreamExt, stream};
use nix::{errno::Errno, libc::S_IFDIR};
use pagestore_client::volume_instance::hash_database_id;

use super::{
    family_mounts::FamilyMounts,
    inherited_links::{DirectoryKind, MAX_CONCURRENT_DIRECTORY_COUNT, isolate_links},
    inherited_settings::{VERSION_FILE, override_settings},
    inherited_tables::REDO_LOG_FILE,
};
use crate::{
    file_system::{
        Outcome, Transaction,
        format::{InodeNumber, InstanceRecord, ROOT_INODE},
    },
    storage::{RequestResult, Volume},
};

/// The files by which a data directory is recognized. That of each database of PostgreSQL counts as one too.
const MARKERS: [(&[u8], DirectoryKind); 4] = [
    (VERSION_FILE, DirectoryKind::PostgresqlData),
    (b"aria_log_control", DirectoryKind::MariadbData),
    (b"ibdata1", DirectoryKind::MariadbData),
    (REDO_LOG_FILE, DirectoryKind::InnodbLog),
];
const LOCK_FILE: &[u8] = b"postmaster.pid";
/// Covers layouts such as `postgresql/15/main`. The first start of a copy searches without a limit.
const MAX_DEPTH: usize = 3;

/// `record` is that of the starting instance, or `None` for a past version. Returns whether this is the first
/// start of a copy.
pub async fn prepare_directories(
    volume: &Volume,
    mount_point: &Path,
    record: Option<InstanceRecord>,
) -> RequestResult<bool> {
    // A full copy must start, so that its command can delete files. No step changes anything twice.
    loop {
        let result = adapt_directories(volume, mount_point, record).await;
        if result != Err(Errno::ENOSPC) || volume.allow_extra_extent().await.is_err() {
            return result;
        }
    }
}

async fn adapt_directories(
    volume: &Volume,
    mount_point: &Path,
    record: Option<InstanceRecord>,
) -> RequestResult<bool> {
    let previous_hash = volume.execute(|it| it.read_instance_record()).await?.database_hash;
    let is_copy = record.is_none_or(|record| record.database_hash != previous_hash)
        && volume.backend.former_ids.iter().all(|&id| hash_database_id(id) != previous_hash);
    let data_directories =
        find_data_directories(volume, if is_copy { usize::MAX } else { MAX_DEPTH }).await?;
    for (directory, path, _) in
        data_directories.iter().filter(|it| it.2 == DirectoryKind::PostgresqlData)
    {
        match volume.execute(|it| it.remove_file(*directory, LOCK_FILE, false)).await {
            Err(Errno::ENOENT | Errno::EISDIR) => {}
            result => result?,
        }
        if is_copy {
            override_settings(volume, *directory, &mount_point.join(path)).await?;
        }
    }
    if is_copy {
        let family_id = volume.execute(|it| Ok(it.get_family_id())).await?;
        isolate_links(volume, &FamilyMounts::new(mount_point, family_id), data_directories).await?;
    }
    Ok(is_copy)
}

fn classify_directory(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
) -> Outcome<Option<DirectoryKind>> {
    for (name, kind) in MARKERS {
        if transaction.find_entry(directory, name)?.is_some() {
            return Ok(Some(kind));
        }
    }
    Ok(None)
}

/// Returns each with its path from the root directory. One can lie within another.
async fn find_data_directories(
    volume: &Volume,
    max_depth: usize,
) -> RequestResult<Vec<(InodeNumber, PathBuf, DirectoryKind)>> {
    let (mut level, mut data_directories) = (vec![(ROOT_INODE, PathBuf::new())], Vec::new());
    for depth in 0.. {
        if level.is_empty() {
            break;
        }
        let inspect_directory = async |(directory, path): (InodeNumber, PathBuf)| {
            let kind = volume.execute(|it| classify_directory(it, directory)).await?;
            // Each subdirectory adds a link.
            let has_children = volume.execute(|it| it.read_inode(directory)).await?.link_count > 2;
            let needs_entries = has_children && depth < max_depth;
            let entries =
                if needs_entries { volume.list_entries(directory).await? } else { Vec::new() };
            Ok::<_, Errno>((directory, path, kind, entries))
        };
        let mut results = stream::iter(std::mem::take(&mut level))
            .map(inspect_directory)
            .buffer_unordered(MAX_CONCURRENT_DIRECTORY_COUNT);
        while let Some((directory, path, kind, entries)) = results.try_next().await? {
            let children = entries.iter().filter(|entry| entry.file_type == S_IFDIR);
            level.extend(children.map(|it| (it.inode, path.join(OsStr::from_bytes(&it.name)))));
            data_directories.extend(kind.map(|kind| (directory, path, kind)));
        }
    }
    Ok(data_directories)
}
