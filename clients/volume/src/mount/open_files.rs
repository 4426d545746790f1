//! The open files whose pages in the kernel's cache need the guard's attention.
//!
//! FUSE does not report mappings. But a mapping can be changed only if its file was opened for reading and
//! writing, and the kernel releases that file only after the mapping's last writeback.

use rustc_hash::FxHashMap;

use crate::file_system::format::InodeNumber;

/// The file handle of the files that are not listed.
pub const UNLISTED_HANDLE: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileUse {
    /// A sync must write back the file's pages.
    pub may_have_dirty_pages: bool,
    /// A writeback must be durable before its reply.
    pub has_untraced_writer: bool,
    /// The end of the lease must remove the file's pages, because it does not pause the reader.
    pub has_outside_reader: bool,
}

/// The opens of one file for one use share a handle. No handle is reused.
#[derive(Default)]
pub struct OpenFiles {
    handles: FxHashMap<(InodeNumber, FileUse), u64>,
    files: FxHashMap<u64, OpenFile>,
    last_handle: u64,
    writable_count: usize,
    /// What the guard does not know yet. `None` is a release.
    changes: FxHashMap<u64, Option<(InodeNumber, FileUse)>>,
}

struct OpenFile {
    number: InodeNumber,
    file_use: FileUse,
    open_count: usize,
}

impl OpenFiles {
    /// Returns the file handle.
    pub fn add_file(&mut self, number: InodeNumber, file_use: FileUse) -> u64 {
        if !file_use.may_have_dirty_pages && !file_use.has_outside_reader {
            return UNLISTED_HANDLE;
        }
        let handle = *self.handles.entry((number, file_use)).or_insert_with(|| {
            self.last_handle += 1;
            self.writable_count += usize::from(file_use.may_have_dirty_pages);
            self.changes.insert(self.last_handle, Some((number, file_use)));
            self.last_handle
        });
        self.files
            .entry(handle)
            .or_insert(OpenFile { number, file_use, open_count: 0 })
            .open_count += 1;
        handle
    }

    /// Returns whether the guard must close its descriptor of the file.
    pub fn release_file(&mut self, handle: u64) -> bool {
        let Some(file) = self.files.get_mut(&handle) else { return false };
        file.open_count -= 1;
        if file.open_count > 0 {
            return false;
        }
        self.handles.remove(&(file.number, file.file_use));
        self.writable_count -= usize::from(file.file_use.may_have_dirty_pages);
        self.files.remove(&handle);
        let is_known = self.changes.remove(&handle).is_none();
        if is_known {
            self.changes.insert(handle, None);
        }
        is_known
    }

    pub fn find_inode(&self, handle: u64) -> Option<InodeNumber> {
        self.files.get(&handle).map(|file| file.number)
    }

    pub fn may_have_dirty_pages(&self) -> bool {
        self.writable_count > 0
    }

    pub fn may_have_untraced_mapping(&self, number: InodeNumber) -> bool {
        [false, true].into_iter().any(|has_outside_reader| {
            let file_use = FileUse {
                may_have_dirty_pages: true,
                has_untraced_writer: true,
                has_outside_reader,
            };
            self.handles.contains_key(&(number, file_use))
        })
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn take_changes(&mut self) -> FxHashMap<u64, Option<(InodeNumber, FileUse)>> {
        std::mem::take(&mut self.changes)
    }
}
