//! Keeps a copy of an engine's data directory, as in a branch or a past version, from using the files of its
//! original.
//!
//! Any file or directory that the engine writes can be a symbolic link, which a copy inherits. One that
//! leads into the original's mount is redirected to the copy's own directory. Any other one that leaves the
//! mount gets a suffix, so that it leads nowhere. The same applies to the paths in `tablespace_map`, from which
//! PostgreSQL creates such links. The copy thus starts with its own files where it can, and reads none of its
//! original. That it writes to none does not depend on this module, but on `confinement`.

use std::{
    ffi::OsStr,
    fs,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use futures::{StreamExt, TryStreamExt, stream};
use nix::{
    errno::Errno,
    libc::{PATH_MAX, S_IFDIR, S_IFLNK, S_IFREG},
    sys::stat::{major, minor},
};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::block_in_place;

use super::mount_point::{SUBTYPE_PREFIX, format_subtype, identify_file};
use crate::{
    file_system::{
        NewFile, Outcome, Transaction,
        format::{InodeNumber, ROOT_INODE},
    },
    storage::{RequestResult, Volume},
};

const TABLESPACE_DIRECTORY: &str = "pg_tblspc";
/// Those of the files of MyISAM, Aria and InnoDB.
const TABLE_EXTENSIONS: [&str; 5] = [".MYD", ".MYI", ".MAD", ".MAI", ".ibd"];
pub const REDO_LOG_FILE: &[u8] = b"ib_logfile0";
pub const MAX_CONCURRENT_DIRECTORY_COUNT: usize = 64;
/// The limit of Linux on the links in one path.
const MAX_LINK_COUNT: usize = 40;
pub const TABLESPACE_MAP: &[u8] = b"tablespace_map";
/// One transaction rewrites it.
const MAX_TABLESPACE_MAP_SIZE: u64 = 128 << 10;
const DISABLED_SUFFIX: &str = ".disabled-in-copy";

/// The mount of the copy.
pub struct OwnMount<'a> {
    pub path: &'a Path,
    pub family_id: u32,
}

/// Selects the entries of a directory that an engine writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DirectoryKind {
    PostgresqlData,
    MariadbData,
    MariadbDatabase,
    /// It has the redo log, and can have other programs' files too.
    InnodbLog,
    /// `pg_tblspc`
    TablespaceLinks,
    /// The location of a tablespace, which can have other programs' files too.
    Tablespace,
    /// It has only the engine's files.
    Internal,
}

impl DirectoryKind {
    /// Returns whether the engine writes the entry `name`, and the kind of a directory with that name
    /// unless the engine has no files in it.
    fn classify_entry(self, name: &[u8]) -> (bool, Option<Self>) {
        match self {
            Self::MariadbData | Self::MariadbDatabase
                if TABLE_EXTENSIONS.iter().any(|it| name.ends_with(it.as_bytes())) =>
            {
                (true, None)
            }
            Self::MariadbDatabase => (false, None),
            Self::InnodbLog => (name == REDO_LOG_FILE, None),
            // Configuration files and certificates, which the server only reads, have an extension.
            Self::PostgresqlData | Self::MariadbData if name.contains(&b'.') => (false, None),
            Self::MariadbData => (true, Some(Self::MariadbDatabase)),
            Self::PostgresqlData => match name {
                _ if name == TABLESPACE_DIRECTORY.as_bytes() => (true, Some(Self::TablespaceLinks)),
                b"base" | b"global" | [b'p', b'g', b'_', ..] => (true, Some(Self::Internal)),
                b"log" | TABLESPACE_MAP => (true, None),
                _ => (false, None),
            },
            Self::TablespaceLinks => (true, Some(Self::Tablespace)),
            Self::Tablespace if !name.starts_with(b"PG_") => (false, None),
            Self::Tablespace | Self::Internal => (true, Some(Self::Internal)),
        }
    }
}

/// Isolates each link that an engine can write through, at any depth and behind other links. Each of
/// `data_directories` has a path from the root directory.
pub async fn isolate_links(
    volume: &Volume,
    mount: &OwnMount<'_>,
    data_directories: Vec<(InodeNumber, PathBuf, DirectoryKind)>,
) -> RequestResult<()> {
    let (mut level, mut visited_directories) = (data_directories, FxHashSet::default());
    while !level.is_empty() {
        level.retain(|&(directory, _, kind)| visited_directories.insert((directory, kind)));
        let list_directory =
            async |(directory, path, kind): (InodeNumber, PathBuf, DirectoryKind)| {
                Ok::<_, Errno>((directory, path, kind, volume.list_entries(directory).await?))
            };
        let listings: Vec<_> = stream::iter(std::mem::take(&mut level))
            .map(list_directory)
            .buffer_unordered(MAX_CONCURRENT_DIRECTORY_COUNT)
            .map_ok(|(directory, path, kind, mut entries)| {
                entries.retain(|it| it.file_type != S_IFREG || it.name == TABLESPACE_MAP);
                (directory, path, kind, entries)
            })
            .try_collect()
            .await?;
        for (directory, path, kind, entries) in listings {
            for entry in entries {
                let (is_written, child_kind) = kind.classify_entry(&entry.name);
                let child_path = path.join(OsStr::from_bytes(&entry.name));
                match entry.file_type {
                    S_IFDIR => level.extend(child_kind.map(|it| (entry.inode, child_path, it))),
                    S_IFLNK if is_written => {
                        isolate_link(volume, mount, (directory, &path), &entry.name).await?;
                        let child = find_directory(volume, mount, &child_path).await?;
                        level.extend(child.zip(child_kind).map(|(it, kind)| (it.0, it.1, kind)));
                    }
                    S_IFREG if kind == DirectoryKind::PostgresqlData => {
                        let path = path.join(TABLESPACE_DIRECTORY);
                        isolate_tablespace_map(volume, mount, &path, entry.inode).await?;
                    }
                    _ => {}
                }
            }
        }
    }
    Ok(())
}

/// Returns the directory of this volume that `path` leads to, and its path without links.
async fn find_directory(
    volume: &Volume,
    mount: &OwnMount<'_>,
    path: &Path,
) -> RequestResult<Option<(InodeNumber, PathBuf)>> {
    let mut target = mount.path.join(path);
    for _ in 0..MAX_LINK_COUNT {
        let Ok(path) = target.strip_prefix(mount.path) else { break };
        match volume.execute(|it| resolve_path(it, mount.path, path)).await? {
            Resolution::Link(next_target) => target = next_target,
            Resolution::Missing => break,
            Resolution::Found(number, path) => {
                let inode = volume.execute(|it| it.read_inode(number)).await?;
                return Ok(inode.is_directory().then_some((number, path)));
            }
        }
    }
    Ok(None)
}

async fn isolate_link(
    volume: &Volume,
    mount: &OwnMount<'_>,
    (directory, directory_path): (InodeNumber, &Path),
    name: &[u8],
) -> RequestResult<()> {
    // A directory with two kinds is listed twice, so the link may have a new inode since its listing.
    let read_link = |transaction: &mut Transaction<'_>| {
        let number = transaction.find_entry(directory, name)?.ok_or(Errno::ENOENT)?;
        let content = transaction.read_file(number, 0..PATH_MAX as u64)?.to_vec();
        Ok((number, transaction.read_inode(number)?, content))
    };
    let (number, inode, content) = volume.execute(read_link).await?;
    let location = (directory_path, name);
    let Some(new_target) = select_new_target(volume, mount, location, &content).await? else {
        return Ok(());
    };
    let replace_link = |transaction: &mut Transaction<'_>| {
        let (mut number, new_content) = (number, new_target.as_os_str().as_bytes());
        // A new inode needs space, which a full volume lacks. But a relative target suits only one name.
        if inode.link_count > 1 {
            let file =
                NewFile { mode: inode.mode, user_id: inode.user_id, group_id: inode.group_id };
            transaction.remove_file(directory, name, false)?;
            number = transaction.create_file(directory, name, file)?;
        }
        transaction.write_file(number, 0, new_content)?;
        transaction.resize_file(number, new_content.len() as u64)
    };
    volume.execute(replace_link).await
}

/// Each line of the file `number` has the name of a link in `directory_path`, a space and its target.
async fn isolate_tablespace_map(
    volume: &Volume,
    mount: &OwnMount<'_>,
    directory_path: &Path,
    number: InodeNumber,
) -> RequestResult<()> {
    let content = volume.execute(|it| it.read_file(number, 0..MAX_TABLESPACE_MAP_SIZE)).await?;
    let (content, mut lines) = (content.to_vec(), Vec::new());
    if content.len() as u64 == MAX_TABLESPACE_MAP_SIZE {
        return Err(Errno::EFBIG);
    }
    for line in content.split(|&byte| byte == b'\n') {
        let mut new_line = line.to_owned();
        if let Some(index) = line.iter().position(|&byte| byte == b' ')
            && let location = (directory_path, &line[..index])
            && let Some(target) =
                select_new_target(volume, mount, location, &line[index + 1..]).await?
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

/// Where a path leads, through all links.
enum Destination {
    OwnMount,
    /// The mount of the original or of another copy, at a path from its root directory that this volume has too.
    OtherMount(PathBuf),
    /// Any other absolute path.
    Foreign(PathBuf),
}

async fn find_destination(
    volume: &Volume,
    mount: &OwnMount<'_>,
    mut target: PathBuf,
) -> RequestResult<Destination> {
    let mut has_left_mount = false;
    for _ in 0..MAX_LINK_COUNT {
        let (root, path) = match target.strip_prefix(mount.path) {
            Ok(path) => (mount.path.to_owned(), path.to_owned()),
            Err(_) => {
                let split_path = || split_at_family_mount(&target, mount.family_id);
                let Some(parts) = block_in_place(split_path) else { break };
                parts
            }
        };
        has_left_mount |= root != mount.path;
        match volume.execute(|it| resolve_path(it, &root, &path)).await? {
            Resolution::Link(next_target) => target = next_target,
            _ if !has_left_mount => return Ok(Destination::OwnMount),
            Resolution::Missing => break,
            Resolution::Found(_, path) => return Ok(Destination::OtherMount(path)),
        }
    }
    Ok(Destination::Foreign(target))
}

/// Returns `None` if the link `name` in `directory_path` may keep its target, `content`.
async fn select_new_target(
    volume: &Volume,
    mount: &OwnMount<'_>,
    (directory_path, name): (&Path, &[u8]),
    content: &[u8],
) -> RequestResult<Option<PathBuf>> {
    let target = mount.path.join(directory_path).join(OsStr::from_bytes(content));
    let target = match find_destination(volume, mount, target).await? {
        Destination::OwnMount => return Ok(None),
        Destination::OtherMount(path) => {
            let parents = directory_path.iter().map(|_| Component::ParentDir);
            let components = [Component::CurDir].into_iter().chain(parents);
            return Ok(Some(components.chain(path.components()).collect()));
        }
        Destination::Foreign(target) => target,
    };
    if content.ends_with(DISABLED_SUFFIX.as_bytes()) {
        return Ok(None);
    }
    tracing::warn!(
        "the link {} is disabled, because its target {} belongs to the original of this volume; \
         replace the link if the engine needs it",
        mount.path.join(directory_path).join(OsStr::from_bytes(name)).display(),
        target.display()
    );
    // This removes a final slash.
    let mut target: PathBuf = target.components().collect();
    target.as_mut_os_string().push(DISABLED_SUFFIX);
    Ok(Some(target))
}

/// Follows `path` until it enters a mount of the root directory of a volume with `family_id`, and returns that
/// mount point and the remainder. It stops at any other volume, and accesses none, because it might not answer.
fn split_at_family_mount(path: &Path, family_id: u32) -> Option<(PathBuf, PathBuf)> {
    let mount_table = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let mount_table = String::from_utf8_lossy(&mount_table);
    let subtypes: FxHashMap<&str, &str> = (mount_table.lines())
        .filter_map(|line| {
            let (_, subtype) = line.split_once(" - ")?.1.split(' ').next()?.split_once('.')?;
            subtype.starts_with(SUBTYPE_PREFIX).then_some((line.split(' ').nth(2)?, subtype))
        })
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
        let (device_id, number) = identify_file(&prefix).ok()?;
        if let Some(&subtype) = subtypes.get(&*format!("{}:{}", major(device_id), minor(device_id)))
        {
            let is_root = subtype == format_subtype(family_id) && number == u64::from(ROOT_INODE);
            return is_root.then_some((prefix, remainder));
        }
    }
    None
}

enum Resolution {
    /// With the path from the root directory that has no link and no `..`.
    Found(InodeNumber, PathBuf),
    Missing,
    /// The absolute path with its first link replaced, or up to the `..` with which it leaves the mount.
    Link(PathBuf),
}

/// `path` starts at the root directory, as if that were mounted at `root`.
fn resolve_path(
    transaction: &mut Transaction<'_>,
    root: &Path,
    path: &Path,
) -> Outcome<Resolution> {
    let (mut number, mut prefix, mut names) = (ROOT_INODE, PathBuf::new(), path.iter());
    while let Some(name) = names.next() {
        let directory = transaction.read_inode(number)?;
        if !directory.is_directory() {
            return Ok(Resolution::Missing);
        } else if name == "." {
            continue;
        } else if name == ".." {
            if !prefix.pop() {
                return Ok(Resolution::Link(root.parent().unwrap_or(root).join(names.as_path())));
            }
            number = directory.parent;
            continue;
        }
        match transaction.find_entry(number, name.as_bytes())? {
            Some(child) => number = child,
            None => return Ok(Resolution::Missing),
        }
        if transaction.read_inode(number)?.get_file_type() == S_IFLNK {
            let content = transaction.read_file(number, 0..PATH_MAX as u64)?.to_vec();
            let target = root.join(prefix).join(OsStr::from_bytes(&content));
            return Ok(Resolution::Link(target.join(names.as_path())));
        }
        prefix.push(name);
    }
    Ok(Resolution::Found(number, prefix))
}
