//! Keeps PostgreSQL's crash recovery from undoing a change of a tablespace's link.
//!
//! The replay of `CREATE TABLESPACE` removes the link, and creates it again with the path in the WAL. In a
//! copy of a volume, that path leads to the files of the original. A restore of a base backup makes the same
//! calls for the paths in `tablespace_map`, but renames that file before the replay.
//!
//! A tablespace that was dropped has no link, and its location can have a new owner, whose directories the
//! replay of the drop would remove. Its link then leads to a new directory on the volume.

use std::{fs, os::unix::ffi::OsStringExt, path::Path, time::SystemTime};

use nix::libc::{PATH_MAX, S_IFDIR, S_IFLNK};
use parking_lot::Mutex;

use super::inherited_links::{TABLESPACE_MAP, split_at_volume};
use crate::{
    file_system::{NewFile, Outcome, Transaction, format::InodeNumber},
    process_status::read_process_status,
};

const SERVER_PROCESS_NAMES: [&str; 2] = ["postgres", "postmaster"];
/// With the name of a link, the directory in the data directory that replaces its location.
const LOCATION_PREFIX: &[u8] = b"pg_replayed_tablespace_";
/// With one of these, the replay includes another server's WAL, so a tablespace without a link can be new.
const SIGNAL_FILES: [&[u8]; 2] = [b"standby.signal", b"recovery.signal"];

struct RemovedLink {
    directory: InodeNumber,
    name: Vec<u8>,
    target: Vec<u8>,
}

pub struct ReplayedLinks {
    /// The last link that was removed under the name of a tablespace, with the id of the thread that removed it.
    last_removal: Mutex<Option<(u32, RemovedLink)>>,
    /// Precedes the start of the command.
    start_time: SystemTime,
    is_new_copy: bool,
}

impl ReplayedLinks {
    pub fn new(is_new_copy: bool) -> Self {
        Self { last_removal: Mutex::default(), start_time: SystemTime::now(), is_new_copy }
    }

    /// Call it before `thread_id` removes `name` from `directory`.
    pub fn record_removal(
        &self,
        transaction: &mut Transaction<'_>,
        thread_id: u32,
        (directory, name): (InodeNumber, &[u8]),
    ) -> Outcome<()> {
        if name.iter().all(u8::is_ascii_digit)
            && let Some(number) = transaction.find_entry(directory, name)?
            && transaction.read_inode(number)?.get_file_type() == S_IFLNK
            && let data_directory = transaction.read_inode(directory)?.parent
            && transaction.find_entry(data_directory, TABLESPACE_MAP)?.is_none()
        {
            let target = transaction.read_file(number, 0..PATH_MAX as u64)?.to_vec();
            let link = RemovedLink { directory, name: name.to_owned(), target };
            *self.last_removal.lock() = Some((thread_id, link));
        }
        Ok(())
    }

    /// Returns the former target of a link that PostgreSQL has just removed and creates again.
    pub fn take_former_target(
        &self,
        thread_id: u32,
        (directory, name): (InodeNumber, &[u8]),
    ) -> Option<Vec<u8>> {
        let (_, link) = self.last_removal.lock().take_if(|(remover_id, link)| {
            *remover_id == thread_id && link.directory == directory && link.name == name
        })?;
        is_server_process(thread_id).then_some(link.target)
    }

    /// If a replay creates the link `name` to a local `location` that was in use before the command started,
    /// returns the names of its `PG_` directories. If the replay has just created one, its drop must remove it.
    pub fn list_foreign_directories(
        &self,
        thread_id: u32,
        name: &[u8],
        location: &Path,
    ) -> Option<Vec<Vec<u8>>> {
        let is_local = || location.is_absolute() && split_at_volume(location).is_none();
        if !(name.iter().all(u8::is_ascii_digit) && is_startup_process(thread_id) && is_local()) {
            return None;
        }
        let mut names = Vec::new();
        for entry in fs::read_dir(location).ok()? {
            let entry = entry.ok()?;
            let name = entry.file_name().into_vec();
            if name.starts_with(b"PG_") {
                let metadata = entry.metadata().ok()?;
                let creation_time = metadata.created().or_else(|_| metadata.modified()).ok()?;
                names.push((creation_time < self.start_time).then_some(name)?);
            }
        }
        (!names.is_empty()).then_some(names)
    }

    /// Creates a location with the directories `child_names` for the link `name` in `directory`, and returns the
    /// link's target. Returns `None` during a restore that applies `tablespace_map`, and on a standby that is no new copy.
    pub fn create_own_location(
        &self,
        transaction: &mut Transaction<'_>,
        (directory, name): (InodeNumber, &[u8]),
        child_names: &[Vec<u8>],
    ) -> Outcome<Option<Vec<u8>>> {
        let links = transaction.read_inode(directory)?;
        if transaction.find_entry(links.parent, TABLESPACE_MAP)?.is_some() {
            return Ok(None);
        }
        for name in SIGNAL_FILES {
            if !self.is_new_copy && transaction.find_entry(links.parent, name)?.is_some() {
                return Ok(None);
            }
        }
        let file = NewFile {
            mode: S_IFDIR as u16 | 0o700,
            user_id: links.user_id,
            group_id: links.group_id,
        };
        let mut ensure_directory =
            |parent, name: &[u8]| match transaction.find_entry(parent, name)? {
                Some(number) => Ok(number),
                None => transaction.create_file(parent, name, file),
            };
        let location_name = [LOCATION_PREFIX, name].concat();
        let location = ensure_directory(links.parent, &location_name)?;
        child_names.iter().try_for_each(|name| ensure_directory(location, name).map(drop))?;
        Ok(Some([b"../", &location_name[..]].concat()))
    }
}

fn is_server_process(thread_id: u32) -> bool {
    read_process_status(thread_id as i32).is_ok_and(|it| SERVER_PROCESS_NAMES.contains(&&*it.name))
}

/// That process has one thread, which holds no lock on its memory while it creates a link.
fn is_startup_process(thread_id: u32) -> bool {
    is_server_process(thread_id)
        && fs::read(format!("/proc/{thread_id}/cmdline"))
            .is_ok_and(|title| String::from_utf8_lossy(&title).contains(": startup"))
}
