//! The inode table, and the reclamation of deleted and truncated files.
//!
//! An inode without links, or with extents beyond its size, is in the reclaim list. Its extents are
//! freed by later transactions, also after a crash, and no request can observe their content.

use nix::errno::Errno;

use super::{
    format::{EXTENT_SIZE, INODES_PER_PAGE, Inode, InodeNumber},
    transaction::{Abort, Outcome, PageKind, Transaction},
};

impl Transaction<'_> {
    pub fn read_inode(&mut self, number: InodeNumber) -> Outcome<Inode> {
        let (page, offset) = self.locate_inode(number)?;
        match self.read_value(page, offset)? {
            Inode { mode: 0, .. } => Err(Abort::Damaged(format!("free inode {number} is in use"))),
            inode => Ok(inode),
        }
    }

    pub(super) fn write_inode(&mut self, number: InodeNumber, inode: Inode) -> Outcome<()> {
        let (page, offset) = self.locate_inode(number)?;
        self.write_value(page, offset, inode)
    }

    /// Applies `update`, sets the change time, and returns the result.
    pub fn update_inode(
        &mut self,
        number: InodeNumber,
        update: impl FnOnce(&mut Inode),
    ) -> Outcome<Inode> {
        let mut inode = Inode { change_time_ns: self.time_ns, ..self.read_inode(number)? };
        update(&mut inode);
        self.write_inode(number, inode).map(|()| inode)
    }

    pub(super) fn allocate_inode(&mut self, mut inode: Inode) -> Outcome<InodeNumber> {
        let mut number = self.superblock.first_free_inode;
        if number == 0 {
            number = self.superblock.inode_count;
            self.superblock.inode_count = number.checked_add(1).ok_or(Errno::ENOSPC)?;
            let mut table = self.superblock.inode_table;
            self.map_page(&mut table, (number / INODES_PER_PAGE).into(), PageKind::Metadata)?;
            self.superblock.inode_table = table;
        } else {
            let (page, offset) = self.locate_inode(number)?;
            self.superblock.first_free_inode = self.read_value::<Inode>(page, offset)?.next;
        }
        inode.access_time_ns = self.time_ns;
        inode.record_modification(self.time_ns);
        self.write_inode(number, inode).map(|()| number)
    }

    /// The caller must write `inode` afterwards.
    pub(super) fn schedule_reclaim(&mut self, number: InodeNumber, inode: &mut Inode) {
        if !inode.has_flag(Inode::IN_RECLAIM_LIST) {
            inode.flags |= Inode::IN_RECLAIM_LIST;
            inode.next = std::mem::replace(&mut self.superblock.first_reclaim_inode, number);
        }
    }

    /// Frees some of the extents beyond the size of a file.
    pub(super) fn trim_file(&mut self, number: InodeNumber) -> Outcome<()> {
        let mut inode = self.read_inode(number)?;
        if self.trim_extents(&mut inode.extents, inode.size.div_ceil(EXTENT_SIZE))? {
            inode.flags &= !Inode::NEEDS_TRIM;
        }
        self.write_inode(number, inode)
    }

    /// Performs one step of the reclaim list. Returns `false` if it has only open, deleted files.
    pub(super) fn reclaim_space(
        &mut self,
        is_referenced: impl Fn(InodeNumber) -> bool,
    ) -> Outcome<bool> {
        let (mut predecessor, mut number) = (None, self.superblock.first_reclaim_inode);
        for _ in 0..self.superblock.inode_count {
            if number == 0 {
                return Ok(false);
            }
            let mut inode = self.read_inode(number)?;
            if inode.has_flag(Inode::NEEDS_TRIM) {
                return self.trim_file(number).map(|()| true);
            }
            if inode.link_count > 0 {
                self.set_reclaim_successor(predecessor, std::mem::take(&mut inode.next))?;
                inode.flags &= !Inode::IN_RECLAIM_LIST;
            } else if is_referenced(number) {
                (predecessor, number) = (Some((number, inode)), inode.next);
                continue;
            } else if self.trim_extents(&mut inode.extents, 0)? {
                self.truncate_deferred_pages(number, 0);
                self.set_reclaim_successor(predecessor, inode.next)?;
                let next = std::mem::replace(&mut self.superblock.first_free_inode, number);
                inode = Inode { next, ..Inode::default() };
            }
            return self.write_inode(number, inode).map(|()| true);
        }
        Err(Abort::Damaged(format!("the reclaim list has a cycle at inode {number}")))
    }

    fn set_reclaim_successor(
        &mut self,
        predecessor: Option<(InodeNumber, Inode)>,
        next: InodeNumber,
    ) -> Outcome<()> {
        match predecessor {
            Some((number, inode)) => self.write_inode(number, Inode { next, ..inode })?,
            None => self.superblock.first_reclaim_inode = next,
        }
        Ok(())
    }

    fn locate_inode(&mut self, number: InodeNumber) -> Outcome<(u64, usize)> {
        let table = self.superblock.inode_table;
        let page = self.find_metadata_page(&table, (number / INODES_PER_PAGE).into())?;
        Ok((page, (number % INODES_PER_PAGE) as usize * size_of::<Inode>()))
    }
}
