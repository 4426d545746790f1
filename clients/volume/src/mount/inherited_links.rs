//! Keeps a copy of a PostgreSQL data directory, as in a branch or a past version, from using the files of its
//! original.
//!
//! The WAL directory and the tablespaces can be absolute symbolic links, which a copy inherits. One that
//! leads into the original's mount is redirected to the copy's own directory. Any other one that leaves the
//! mount gets a suffix, so that it leads nowhere. The same applies to the paths in `tablespace_map`, from which
//! PostgreSQL creates such links.

use std::{
    ffi::OsStr,
    fs,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use nix::{
    errno::Errno,
    libc::{PATH_MAX, S_IFDIR, S_IFLNK, S_IFREG},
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
/// Its entries, such as `pgsql_tmp`, can be links too.
const DATABASE_DIRECTORY: &str = "base";
/// The depth of `pg_tblspc/OID/PG_15_CATALOG/pgsql_tmp`.
const TABLESPACE_DEPTH: usize = 3;
/// The limit of Linux on the links in one path.
const MAX_LINK_COUNT: usize = 40;
pub const TABLESPACE_MAP: &[u8] = b"tablespace_map";
/// One transaction rewrites it.
const MAX_TABLESPACE_MAP_SIZE: u64 = 128 << 10;
const DISABLED_SUFFIX: &str = ".disabled-in-copy";

/// `path` leads from the root directory to `data_directory`.
pub async fn isolate_links(
    volume: &Volume,
    mount_point: &Path,
    data_directory: InodeNumber,
    path: &Path,
) -> RequestResult<()> {
    for entry in volume.list_entries(data_directory).await? {
        let name = OsStr::from_bytes(&entry.name);
        if name == TABLESPACE_DIRECTORY || name == DATABASE_DIRECTORY {
            isolate_link(volume, mount_point, (data_directory, path), &entry).await?;
            let depth = if name == TABLESPACE_DIRECTORY { TABLESPACE_DEPTH } else { 1 };
            isolate_links_below(volume, mount_point, path.join(name), depth).await?;
        } else if entry.name == TABLESPACE_MAP && entry.file_type == S_IFREG {
            let path = path.join(TABLESPACE_DIRECTORY);
            isolate_tablespace_map(volume, mount_point, &path, entry.inode).await?;
        // Configuration files and certificates, which the server only reads, have an extension.
        } else if !entry.name.contains(&b'.') {
            isolate_link(volume, mount_point, (data_directory, path), &entry).await?;
        }
    }
    Ok(())
}

/// Isolates the links of `depth` levels below `path`, which can itself lead through links.
async fn isolate_links_below(
    volume: &Volume,
    mount_point: &Path,
    path: PathBuf,
    depth: usize,
) -> RequestResult<()> {
    let mut pending_paths = vec![(path, depth)];
    while let Some((path, depth)) = pending_paths.pop() {
        let Some((directory, path)) = find_directory(volume, mount_point, &path).await? else {
            continue;
        };
        for entry in volume.list_entries(directory).await? {
            // The location of a tablespace can have other programs' files too.
            if depth == TABLESPACE_DEPTH - 1 && !entry.name.starts_with(b"PG_") {
                continue;
            }
            isolate_link(volume, mount_point, (directory, &path), &entry).await?;
            let is_child = !matches!(&entry.name[..], b"." | b"..");
            if depth > 1 && is_child && [S_IFDIR, S_IFLNK].contains(&entry.file_type) {
                pending_paths.push((path.join(OsStr::from_bytes(&entry.name)), depth - 1));
            }
        }
    }
    Ok(())
}

/// Returns the directory of this volume that `path` leads to, and its path without links.
async fn find_directory(
    volume: &Volume,
    mount_point: &Path,
    path: &Path,
) -> RequestResult<Option<(InodeNumber, PathBuf)>> {
    let mut target = mount_point.join(path);
    for _ in 0..MAX_LINK_COUNT {
        let Ok(path) = normalize_path(&target).strip_prefix(mount_point).map(Path::to_owned) else {
            break;
        };
        match volume.execute(|it| resolve_path(it, &path)).await? {
            Resolution::Link(next_target) => target = mount_point.join(next_target),
            Resolution::Missing => break,
            Resolution::Found(number) => {
                let inode = volume.execute(|it| it.read_inode(number)).await?;
                return Ok(inode.is_directory().then_some((number, path)));
            }
        }
    }
    Ok(None)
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
    let location = (directory_path, &link.name[..]);
    let Some(new_target) = select_new_target(volume, mount_point, location, &content).await? else {
        return Ok(());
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

/// Each line of the file `number` has the name of a link in `directory_path`, a space and its target.
async fn isolate_tablespace_map(
    volume: &Volume,
    mount_point: &Path,
    directory_path: &Path,
    number: InodeNumber,
) -> RequestResult<()> {
    let content = volume.execute(|it| it.read_file(number, 0..MAX_TABLESPACE_MAP_SIZE)).await?;
    let (content, mut lines) = (content.list_slices().collect::<Vec<_>>().concat(), Vec::new());
    if content.len() as u64 == MAX_TABLESPACE_MAP_SIZE {
        return Err(Errno::EFBIG);
    }
    for line in content.split(|&byte| byte == b'\n') {
        let mut new_line = line.to_owned();
        if let Some(index) = line.iter().position(|&byte| byte == b' ')
            && let location = (directory_path, &line[..index])
            && let Some(target) =
                select_new_target(volume, mount_point, location, &line[index + 1..]).await?
        {
            new_line = [&line[..=index], target.as_os_str().as_bytes()].concat();
        }
        lines.push(new_line);
    }
    let new_content = lines.join(&b'\n');
    let replace_content = |transaction: &mut Transaction<'_>| {
        transaction.write_file(number, 0, &new_content)?;
        transaction.resize_file(number, new_content.len() as u64)
    };
    if new_content == content { Ok(()) } else { volume.execute(replace_content).await }
}

/// Returns `None` if the link `name` in `directory_path` may keep its target, `content`.
async fn select_new_target(
    volume: &Volume,
    mount_point: &Path,
    (directory_path, name): (&Path, &[u8]),
    content: &[u8],
) -> RequestResult<Option<PathBuf>> {
    let mut target = mount_point.join(directory_path).join(OsStr::from_bytes(content));
    let mut has_left_mount = false;
    for _ in 0..MAX_LINK_COUNT {
        target = normalize_path(&target);
        let path = match target.strip_prefix(mount_point) {
            Ok(path) => path.to_owned(),
            Err(_) => {
                let Some((root, path)) = block_in_place(|| split_at_volume(&target)) else { break };
                has_left_mount |= root != mount_point;
                path
            }
        };
        match volume.execute(|it| resolve_path(it, &path)).await? {
            Resolution::Link(next_target) => target = mount_point.join(next_target),
            _ if !has_left_mount => return Ok(None),
            Resolution::Missing => break,
            Resolution::Found(_) => {
                let parents = directory_path.iter().map(|_| Component::ParentDir);
                let components = [Component::CurDir].into_iter().chain(parents);
                return Ok(Some(components.chain(path.components()).collect()));
            }
        }
    }
    if content.ends_with(DISABLED_SUFFIX.as_bytes()) {
        return Ok(None);
    }
    tracing::warn!(
        "the link {} is disabled, because its target {} belongs to the original of this volume; \
         replace the link if PostgreSQL needs it",
        mount_point.join(directory_path).join(OsStr::from_bytes(name)).display(),
        target.display()
    );
    target.as_mut_os_string().push(DISABLED_SUFFIX);
    Ok(Some(target))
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

enum Resolution {
    Found(InodeNumber),
    Missing,
    /// The path with its first link replaced. It is absolute, or starts at the root directory.
    Link(PathBuf),
}

/// `path` starts at the root directory.
fn resolve_path(transaction: &mut Transaction<'_>, path: &Path) -> Outcome<Resolution> {
    let (mut number, mut prefix, mut names) = (ROOT_INODE, PathBuf::new(), path.iter());
    while let Some(name) = names.next() {
        let is_directory = transaction.read_inode(number)?.is_directory();
        match is_directory.then(|| transaction.find_entry(number, name.as_bytes())).transpose()? {
            Some(Some(child)) => number = child,
            _ => return Ok(Resolution::Missing),
        }
        if transaction.read_inode(number)?.get_file_type() == S_IFLNK {
            let content = transaction.read_file(number, 0..PATH_MAX as u64)?;
            prefix.push(OsStr::from_bytes(&content.list_slices().collect::<Vec<_>>().concat()));
            return Ok(Resolution::Link(prefix.join(names.as_path())));
        }
        prefix.push(name);
    }
    Ok(Resolution::Found(number))
}
