//! Keeps a copy of a PostgreSQL data directory, as in a branch or a past version, from using the files of its
//! original.
//!
//! The WAL directory and the tablespaces can be absolute symbolic links, which a copy inherits. One that
//! leads into the original's mount is redirected to the copy's own directory. Any other one that leaves the
//! mount gets a suffix, so that it leads nowhere.

use std::{
    ffi::OsStr,
    fs,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use nix::{
    libc::{PATH_MAX, S_IFDIR, S_IFLNK},
    sys::stat::{major, minor},
};
use tokio::task::block_in_place;

use super::mount_point::identify_file;
use crate::{
    file_system::{
        DirectoryEntry, NewFile, Outcome, Transaction,
        format::{InodeNumber, ROOT_INODE},
    },
    storage::{RequestResult, Volume},
};

const TABLESPACE_DIRECTORY: &str = "pg_tblspc";
const DISABLED_SUFFIX: &str = ".disabled-in-copy";

/// `path` leads from the root directory to `data_directory`.
pub async fn isolate_links(
    volume: &Volume,
    mount_point: &Path,
    data_directory: InodeNumber,
    path: &Path,
) -> RequestResult<()> {
    for entry in volume.list_entries(data_directory).await? {
        if entry.name == TABLESPACE_DIRECTORY.as_bytes() && entry.file_type == S_IFDIR {
            let path = path.join(TABLESPACE_DIRECTORY);
            for link in volume.list_entries(entry.inode).await? {
                isolate_link(volume, mount_point, (entry.inode, &path), &link).await?;
            }
        // Configuration files and certificates, which the server only reads, have an extension.
        } else if !entry.name.contains(&b'.') {
            isolate_link(volume, mount_point, (data_directory, path), &entry).await?;
        }
    }
    Ok(())
}

async fn isolate_link(
    volume: &Volume,
    mount_point: &Path,
    (directory, directory_path): (InodeNumber, &Path),
    link: &DirectoryEntry,
) -> RequestResult<()> {
    if link.file_type != S_IFLNK {
        return Ok(());
    }
    let content = volume.execute(|it| it.read_file(link.inode, 0..PATH_MAX as u64)).await?;
    let content = content.list_slices().collect::<Vec<_>>().concat();
    let target =
        normalize_path(&mount_point.join(directory_path).join(OsStr::from_bytes(&content)));
    let location = match target.strip_prefix(mount_point) {
        Ok(path) => Some((mount_point.to_owned(), path.to_owned())),
        Err(_) => block_in_place(|| split_at_volume(&target)),
    };
    let is_own = location.as_ref().is_some_and(|it| it.0 == mount_point);
    if is_own || content.ends_with(DISABLED_SUFFIX.as_bytes()) {
        return Ok(());
    }
    let new_target = match location {
        Some((_, path)) if volume.execute(|it| contains_path(it, &path)).await? => {
            let parents = directory_path.iter().map(|_| Component::ParentDir);
            [Component::CurDir]
                .into_iter()
                .chain(parents)
                .chain(path.components())
                .collect::<PathBuf>()
        }
        _ => {
            let mut new_target = target.clone().into_os_string();
            new_target.push(DISABLED_SUFFIX);
            let path = mount_point.join(directory_path).join(OsStr::from_bytes(&link.name));
            tracing::warn!(
                "the link {} is disabled, because its target {} belongs to the original of this volume; \
                 replace the link if PostgreSQL needs it",
                path.display(),
                target.display()
            );
            new_target.into()
        }
    };
    let replace_link = |transaction: &mut Transaction<'_>| {
        let inode = transaction.read_inode(link.inode)?;
        let file = NewFile { mode: inode.mode, user_id: inode.user_id, group_id: inode.group_id };
        transaction.remove_file(directory, &link.name, false)?;
        let number = transaction.create_file(directory, &link.name, file)?;
        transaction.write_file(number, 0, new_target.as_os_str().as_bytes())
    };
    volume.execute(replace_link).await
}

/// Follows `path` until it enters the mount of a volume, and returns that mount point and the remainder. It
/// accesses no volume, which might not answer.
fn split_at_volume(path: &Path) -> Option<(PathBuf, PathBuf)> {
    let mount_table = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let mount_table = String::from_utf8_lossy(&mount_table);
    let volume_devices: Vec<&str> = (mount_table.lines())
        .filter(|line| {
            line.contains(" - fuse.pagestore ") || line.contains(" - fuseblk.pagestore ")
        })
        .filter_map(|line| line.split(' ').nth(2))
        .collect();
    let (mut prefix, mut remainder) = (PathBuf::new(), path.to_owned());
    for _ in 0..PATH_MAX {
        let mut components = remainder.components();
        match components.next()? {
            Component::ParentDir => _ = prefix.pop(),
            component => prefix.push(component),
        }
        remainder = components.as_path().to_owned();
        if let Ok(target) = prefix.read_link() {
            prefix.pop();
            remainder = target.join(remainder);
            continue;
        }
        let (device_id, _) = identify_file(&prefix).ok()?;
        if volume_devices.contains(&&*format!("{}:{}", major(device_id), minor(device_id))) {
            return Some((prefix, remainder));
        }
    }
    None
}

/// Removes each `..` and the name before it.
fn normalize_path(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut result, component| {
        match component {
            Component::ParentDir => _ = result.pop(),
            component => result.push(component),
        }
        result
    })
}

fn contains_path(transaction: &mut Transaction<'_>, path: &Path) -> Outcome<bool> {
    let mut number = ROOT_INODE;
    for name in path {
        let is_directory = transaction.read_inode(number)?.is_directory();
        match is_directory.then(|| transaction.find_entry(number, name.as_bytes())).transpose()? {
            Some(Some(child)) => number = child,
            _ => return Ok(false),
        }
    }
    Ok(true)
}
