//! The requests that look up, create, remove and rename files. The kernel checks permissions.

use nix::{errno::Errno, libc::S_ISGID};

use super::{
    format::{Inode, InodeNumber, ROOT_INODE},
    transaction::{Outcome, Transaction},
};

/// The attributes of a new file.
#[derive(Clone, Copy, Debug)]
pub struct NewFile {
    pub mode: u16,
    pub user_id: u32,
    pub group_id: u32,
}

impl Transaction<'_> {
    /// Keeps an inode usable after its deletion, until `FileSystem::release_inode`.
    pub fn reference_inode(&mut self, number: InodeNumber) -> Outcome<Inode> {
        self.referenced_inode = Some(number);
        self.read_inode(number)
    }

    pub fn create_file(
        &mut self,
        parent: InodeNumber,
        name: &[u8],
        NewFile { mode, user_id, group_id }: NewFile,
    ) -> Outcome<InodeNumber> {
        let directory = self.read_inode(parent)?;
        let set_group_bit = directory.mode & S_ISGID as u16;
        let group_id = if set_group_bit == 0 { group_id } else { directory.group_id };
        let mut inode = Inode { mode, user_id, group_id, link_count: 1, ..Inode::default() };
        if inode.is_directory() {
            inode = Inode { mode: mode | set_group_bit, link_count: 2, parent, ..inode };
        }
        let number = self.allocate_inode(inode)?;
        self.insert_entry(parent, name, number, &inode).map(|()| number)
    }

    pub fn link_file(
        &mut self,
        parent: InodeNumber,
        name: &[u8],
        number: InodeNumber,
    ) -> Outcome<()> {
        let inode = self.read_inode(number)?;
        match inode.link_count {
            _ if inode.is_directory() => return Err(Errno::EPERM.into()),
            0 => return Err(Errno::ENOENT.into()),
            u32::MAX => return Err(Errno::EMLINK.into()),
            _ => self.update_inode(number, |inode| inode.link_count += 1)?,
        };
        self.insert_entry(parent, name, number, &inode)
    }

    pub fn remove_file(
        &mut self,
        parent: InodeNumber,
        name: &[u8],
        expects_directory: bool,
    ) -> Outcome<()> {
        let (number, mut inode) = self.remove_entry(parent, name)?;
        inode.link_count = match (inode.is_directory(), expects_directory) {
            (true, false) => return Err(Errno::EISDIR.into()),
            (false, true) => return Err(Errno::ENOTDIR.into()),
            (true, true) if inode.size > 0 => return Err(Errno::ENOTEMPTY.into()),
            (true, true) => 0,
            (false, false) => inode.link_count - 1,
        };
        if inode.link_count == 0 {
            self.schedule_reclaim(number, &mut inode);
        } else {
            self.unlinked_inode = Some(number);
        }
        self.write_inode(number, Inode { change_time_ns: self.time_ns, ..inode })
    }

    pub fn rename_file(
        &mut self,
        (parent, name): (InodeNumber, &[u8]),
        (new_parent, new_name): (InodeNumber, &[u8]),
        may_replace: bool,
    ) -> Outcome<()> {
        let number = self.find_entry(parent, name)?.ok_or(Errno::ENOENT)?;
        let is_directory = self.read_inode(number)?.is_directory();
        if is_directory && self.is_ancestor(number, new_parent)? {
            return Err(Errno::EINVAL.into());
        }
        match self.find_entry(new_parent, new_name)? {
            Some(_) if !may_replace => return Err(Errno::EEXIST.into()),
            Some(replaced_number) if replaced_number == number => return Ok(()),
            Some(_) => self.remove_file(new_parent, new_name, is_directory)?,
            None => {}
        }
        self.remove_entry(parent, name)?;
        let stored_parent = if is_directory { new_parent } else { 0 };
        let inode = self.update_inode(number, |inode| inode.parent = stored_parent)?;
        self.insert_entry(new_parent, new_name, number, &inode)
    }

    fn is_ancestor(&mut self, ancestor: InodeNumber, mut number: InodeNumber) -> Outcome<bool> {
        while number != ancestor && number > ROOT_INODE {
            number = self.read_inode(number)?.parent;
        }
        Ok(number == ancestor)
    }
}
