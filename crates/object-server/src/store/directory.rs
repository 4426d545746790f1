//! The data directory: a lock file, the inventory, and `objects/` with files that are named by number.

use std::{
    ffi::OsStr,
    fs::{self, DirBuilder, DirEntry, File, TryLockError},
    io::{self, Write},
    iter,
    os::unix::fs::{DirBuilderExt, FileExt},
    panic::resume_unwind,
    path::{Path, PathBuf},
    thread::{self, ScopedJoinHandle},
};

use pagestore_node::{claim_directory, list_directory_entries};
use pagestore_platform::disable_copy_on_write;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, renameat};

use super::{header::MAGIC, version_file::VERSION_FILE_ID};

pub(super) const OBJECTS_DIRECTORY: &str = "objects";
const LOCK_FILE: &str = "lock";
const INVENTORY_FILE: &str = "inventory";
/// Follows the name of a file whose inode may not be durable yet.
const NEW_FILE_SUFFIX: &str = ".new";
/// The threads that create files at once. Under a task limit, they compete with those of connections.
const MAX_THREAD_COUNT: usize = 16;
const FILE_MODE: Mode = Mode::RUSR.union(Mode::WUSR);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FileId(pub u64);

impl FileId {
    pub fn format_name(self) -> String {
        format!("{:016x}", self.0)
    }

    fn parse_name(name: &OsStr) -> Option<Self> {
        let id = Self(u64::from_str_radix(name.to_str()?, 16).ok()?);
        (name == id.format_name().as_str()).then_some(id)
    }

    /// Returns whether `name` is that of a file whose creation has not finished.
    fn is_new_name(name: &OsStr) -> bool {
        let stem = name.to_str().and_then(|name| name.strip_suffix(NEW_FILE_SUFFIX));
        stem.is_some_and(|stem| Self::parse_name(stem.as_ref()).is_some())
    }
}

/// Recognizes a directory without a marker: only numbered files in `objects/`, and either the empty
/// lock file of release 0.1.0 or a file with a header.
fn has_unmarked_layout(root: &Path) -> io::Result<bool> {
    let Some(files) = list_directory_entries(&root.join(OBJECTS_DIRECTORY))? else {
        return Ok(false);
    };
    let has_header = |entry: &DirEntry| {
        let mut magic = [0; MAGIC.len()];
        File::open(entry.path()).and_then(|file| file.read_exact_at(&mut magic, 0)).is_ok()
            && magic == MAGIC
    };
    let has_lock_file = root.join(LOCK_FILE).metadata().is_ok_and(|metadata| metadata.len() == 0);
    let is_numbered =
        |name: &OsStr| FileId::parse_name(name).is_some() || FileId::is_new_name(name);
    Ok(files.iter().all(|entry| is_numbered(&entry.file_name()))
        && (has_lock_file || files.iter().any(has_header)))
}

pub(super) struct Directory {
    path: PathBuf,
    descriptor: File,
    /// `O_DIRECT` if the file system supports it.
    direct_flag: OFlags,
    lock_file: File,
}

impl Drop for Directory {
    fn drop(&mut self) {
        // Closing is not enough: a child process that another thread is starting shares the lock
        // until its `exec`.
        let _ = self.lock_file.unlock();
    }
}

impl Directory {
    /// Creates `root` if necessary and locks it against other processes.
    pub fn open(root: &Path) -> io::Result<Self> {
        claim_directory(root, "object-server", has_unmarked_layout)?;
        let path = std::path::absolute(root)?.join(OBJECTS_DIRECTORY);
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        disable_copy_on_write(&File::open(root)?);
        disable_copy_on_write(&File::open(&path)?);
        File::open(root)?.sync_all()?;
        let lock_path = root.join(LOCK_FILE);
        let lock_file = open_or_create_file(&lock_path)?;
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another object server is using it"),
            TryLockError::Error(error) => error,
        })?;
        let has_direct_io =
            rustix::fs::open(&lock_path, OFlags::DIRECT | OFlags::CLOEXEC, FILE_MODE).is_ok();
        let direct_flag = if has_direct_io { OFlags::DIRECT } else { OFlags::empty() };
        Ok(Self { descriptor: File::open(&path)?, path, direct_flag, lock_file })
    }

    /// Opens the inventory, and empties it if a process that does not maintain it has run since.
    /// Release 0.1.0 is such a process, and truncates the lock file when it starts.
    pub fn open_inventory_file(&self) -> io::Result<File> {
        let file = open_or_create_file(&self.path.with_file_name(INVENTORY_FILE))?;
        if self.lock_file.metadata()?.len() == 0 {
            file.set_len(0)?;
            file.sync_all()?;
            self.lock_file.set_len(1)?;
            self.lock_file.sync_all()?;
        }
        Ok(file)
    }

    /// Removes the files of an interrupted [`Self::create_files`], and lists the others. Entries with
    /// other names, such as `lost+found`, are ignored.
    pub fn recover_file_ids(&self) -> io::Result<Vec<FileId>> {
        let mut ids = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            if FileId::is_new_name(&name) {
                fs::remove_file(self.path.join(&name))?;
            }
            ids.extend(FileId::parse_name(&name).filter(|&id| id != VERSION_FILE_ID));
        }
        Ok(ids)
    }

    pub fn get_free_bytes(&self) -> io::Result<u64> {
        let status = rustix::fs::fstatvfs(&self.descriptor)?;
        Ok(status.f_bavail * status.f_frsize)
    }

    pub fn get_file_path(&self, id: FileId) -> PathBuf {
        self.path.join(id.format_name())
    }

    /// Durably creates empty files. Each gets its name only once its inode is durable, because a
    /// file system without a journal could otherwise give it the blocks of the inode's former file.
    ///
    /// `created_ids` receives every file that remains, also after an error.
    pub fn create_files(&self, ids: &[FileId], created_ids: &mut Vec<FileId>) -> io::Result<()> {
        let (pending_ids, new_ids) = (Mutex::new(ids.iter()), Mutex::new(Vec::new()));
        let create_pending_files = || {
            iter::from_fn(|| pending_ids.lock().next())
                .try_for_each(|&id| self.create_file(id).map(|()| new_ids.lock().push(id)))
        };
        // Concurrent syncs share the flushes of the device. This thread needs no other one.
        let result = thread::scope(|scope| {
            let spawn = |_| thread::Builder::new().spawn_scoped(scope, create_pending_files).ok();
            let threads = Vec::from_iter((1..ids.len().min(MAX_THREAD_COUNT)).map_while(spawn));
            let own_result = create_pending_files();
            let join = |thread: ScopedJoinHandle<_>| {
                thread.join().unwrap_or_else(|panic| resume_unwind(panic))
            };
            threads.into_iter().map(join).fold(own_result, Result::and)
        });
        let new_ids = new_ids.into_inner();
        self.sync_entries()
            .inspect_err(|_| new_ids.iter().for_each(|&id| _ = self.remove_file(id)))?;
        created_ids.extend(new_ids);
        result
    }

    fn create_file(&self, id: FileId) -> io::Result<()> {
        let new_name = id.format_name() + NEW_FILE_SUFFIX;
        let file = self.open_with_flags(&new_name, OFlags::CREATE | OFlags::EXCL)?;
        let result = file.sync_all().and_then(|()| {
            Ok(renameat(&self.descriptor, &new_name, &self.descriptor, id.format_name())?)
        });
        result.inspect_err(|_| _ = fs::remove_file(self.path.join(&new_name)))
    }

    pub fn open_file(&self, id: FileId) -> io::Result<File> {
        self.open_with_flags(&id.format_name(), self.direct_flag)
    }

    /// Durably removes files. They stay open until then, so that no other file gets their blocks.
    pub fn remove_files(&self, ids: &[FileId]) -> io::Result<()> {
        let _files: Vec<_> = ids.iter().map(|&id| self.open_file(id)).collect::<Result<_, _>>()?;
        ids.iter().try_for_each(|&id| self.remove_file(id))?;
        self.sync_entries()
    }

    /// Until [`Self::sync_entries`], the caller must keep the file open, or write no other one.
    pub fn remove_file(&self, id: FileId) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.descriptor, id.format_name(), AtFlags::empty())?)
    }

    /// Makes all earlier creations and removals durable.
    pub fn sync_entries(&self) -> io::Result<()> {
        self.descriptor.sync_all()
    }

    fn open_with_flags(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.descriptor, name, flags, FILE_MODE)?.into())
    }
}

fn open_or_create_file(path: &Path) -> io::Result<File> {
    Ok(rustix::fs::open(path, OFlags::CREATE | OFlags::RDWR | OFlags::CLOEXEC, FILE_MODE)?.into())
}

/// Atomically and durably replaces the file `name` in `directory`.
pub(super) fn replace_file(directory: &Path, name: &str, content: &[u8]) -> io::Result<()> {
    let temporary_path = directory.join(name.to_owned() + NEW_FILE_SUFFIX);
    let mut file = File::create(&temporary_path)?;
    file.write_all(content)?;
    file.sync_all()?;
    fs::rename(temporary_path, directory.join(name))?;
    File::open(directory)?.sync_all()
}
