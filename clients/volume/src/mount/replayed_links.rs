//! Keeps PostgreSQL's crash recovery from undoing a change of a tablespace's link.
//!
//! The replay of `CREATE TABLESPACE` removes the link, and creates it again with the path in the WAL. In a
//! copy of a volume, that path leads to the files of the original. A restore of a base backup makes the same
//! calls for the paths in `tablespace_map`, but renames that file before the replay.

use nix::libc::{PATH_MAX, S_IFLNK};
use parking_lot::Mutex;

use super::inherited_links::TABLESPACE_MAP;
use crate::{
    file_system::{Outcome, Transaction, format::InodeNumber},
    process_status::read_process_status,
};

const SERVER_PROCESS_NAMES: [&str; 2] = ["postgres", "postmaster"];

struct RemovedLink {
    directory: InodeNumber,
    name: Vec<u8>,
    target: Vec<u8>,
}

#[derive(Default)]
pub struct ReplayedLinks {
    /// The last link that was removed under the name of a tablespace, with the id of the thread that removed it.
    last_removal: Mutex<Option<(u32, RemovedLink)>>,
}

impl ReplayedLinks {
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
}

fn is_server_process(thread_id: u32) -> bool {
    read_process_status(thread_id as i32).is_ok_and(|it| SERVER_PROCESS_NAMES.contains(&&*it.name))
}
