//! The guard's operations on the kernel's cache of the volume's open files, for which it needs descriptors.
//!
//! It opens them in a directory that exists only for the guard, and whose names are file handles. So it
//! follows no path of the command, and needs no lock that a sync can hold.
//!
//! An open breaks a file lease (`F_SETLEASE`), so the guard opens a file before its opener can take one: a
//! traced process waits for that in `fcntl`, and any other one in its own open.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufReader, Read, Write},
    os::{
        fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd},
        unix::{fs::MetadataExt, net::UnixStream},
    },
    sync::Arc,
    thread,
};

use nix::{
    libc,
    unistd::{Uid, setfsuid},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::{
    fs::{Advice, AtFlags, Mode, OFlags, fadvise, fstatfs, openat, statat},
    io::Errno,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::{
    descriptor_tables::{DescriptorTable, DescriptorTables},
    mapping_calls::MappedFiles,
    open_files::FileUse,
    watchdog::{CHECK_INTERVAL, LeaseDeadline},
    writable_files::WritableFiles,
};
use crate::file_system::format::{InodeNumber, MAX_NAME_LENGTH};

/// The name of the guard's directory in the root directory. It is too long for any file.
pub const HANDLE_DIRECTORY_NAME: [u8; MAX_NAME_LENGTH + 1] = [b'#'; _];
/// In that directory, the lookup of this name fails once the guard has opened all listed files.
pub const BARRIER_NAME: &str = "barrier";
/// An open by the guard with this flag drops the file's pages.
pub const INVALIDATION_FLAG: OFlags = OFlags::NONBLOCK;

/// A message of the supervisor.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Message {
    /// 0 if the message is a request.
    handle: u64,
    /// The flags of a file, which are 0 after its release, or the kind of a request. The upper half of the flags
    /// is the inode number.
    value: u64,
}

impl Message {
    /// The reply to each request is one byte, which is 1 after a success.
    pub const WRITE_BACK: Self = Self { handle: 0, value: 1 };
    pub const DRAIN_REQUESTS: Self = Self { handle: 0, value: 2 };
    /// Its reply shows that all earlier messages of its socket have been handled.
    pub const BARRIER: Self = Self { handle: 0, value: 3 };

    const MAY_HAVE_DIRTY_PAGES: u64 = 1;
    const HAS_OUTSIDE_READER: u64 = 2;
    const HAS_UNTRACED_WRITER: u64 = 4;

    pub fn describe_file((handle, file): (u64, Option<(InodeNumber, FileUse)>)) -> Self {
        let encode_flags = |(number, it): (InodeNumber, FileUse)| {
            u64::from(it.may_have_dirty_pages) * Self::MAY_HAVE_DIRTY_PAGES
                + u64::from(it.has_outside_reader) * Self::HAS_OUTSIDE_READER
                + u64::from(it.has_untraced_writer) * Self::HAS_UNTRACED_WRITER
                + (u64::from(number) << InodeNumber::BITS)
        };
        Self { handle, value: file.map_or(0, encode_flags) }
    }

    fn decode_inode(flags: u64) -> InodeNumber {
        (flags >> InodeNumber::BITS) as InodeNumber
    }
}

struct OpenFile {
    /// Those of [`Message`].
    flags: u64,
    table: Arc<DescriptorTable>,
    descriptor: RawFd,
}

pub struct KernelCache {
    pub device_id: u64,
    /// It is in every [`DescriptorTable`].
    directory: OwnedFd,
    /// By handle.
    files: Mutex<FxHashMap<u64, OpenFile>>,
    /// Its handles are in `files`, except during an update.
    writable_files: Mutex<WritableFiles>,
    /// The flags of the files whose open has failed, by handle.
    unopened_files: Mutex<FxHashMap<u64, u64>>,
    tables: Mutex<DescriptorTables>,
}

impl KernelCache {
    /// Fails unless `root_directory` belongs to this guard's supervisor.
    pub fn open(root_directory: &File) -> io::Result<Arc<Self>> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory = openat(root_directory, &HANDLE_DIRECTORY_NAME[..], flags, Mode::empty())
            .map_err(|_| io::Error::other("the volume is not mounted at its mount point"))?;
        let tables = Mutex::new(DescriptorTables::new(vec![directory.as_raw_fd()]));
        let (files, writable_files, unopened_files) = Default::default();
        let device_id = root_directory.metadata()?.dev();
        Ok(Arc::new(Self { device_id, directory, files, writable_files, unopened_files, tables }))
    }

    /// Call it after the command's fork, which must not inherit the higher limit on descriptors.
    pub fn start_threads(
        self: Arc<Self>,
        sockets: [UnixStream; 2],
        deadline: Arc<LeaseDeadline>,
    ) -> io::Result<()> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        for socket in sockets {
            let cache = self.clone();
            thread::Builder::new().spawn(move || cache.serve_messages(&socket))?;
        }
        thread::Builder::new().spawn(move || {
            let mut was_expired = false;
            loop {
                thread::sleep(CHECK_INTERVAL);
                let is_expired = deadline.has_expired();
                if is_expired {
                    self.remove_outside_pages();
                }
                if !std::mem::replace(&mut was_expired, is_expired) && is_expired {
                    self.unmap_outside_pages();
                }
            }
        })?;
        Ok(())
    }

    /// Returns once the guard has opened all files that are open at this time.
    pub fn wait_for_descriptors(&self) {
        _ = statat(&self.directory, BARRIER_NAME, AtFlags::empty());
    }

    /// Call it before the system call that can map `files` continues.
    pub fn add_mapped_files(&self, files: MappedFiles) {
        self.writable_files.lock().add_mapped_files(files);
    }

    /// Makes the next read of each process outside the command a request. This waits for no page, and
    /// spares the mapped ones.
    pub fn remove_outside_pages(&self) {
        let has_outside_reader = |file: &&OpenFile| file.flags & Message::HAS_OUTSIDE_READER != 0;
        let tables = group_descriptors(self.files.lock().values().filter(has_outside_reader));
        for (table, descriptors) in tables {
            _ = table.urgent_worker.run_job(move || {
                for descriptor in descriptors {
                    // SAFETY: the table has only files of the volume, so a reused number does no harm.
                    let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
                    _ = fadvise(file, 0, None, Advice::DontNeed);
                }
                Ok(())
            });
        }
    }

    /// Also drops the mapped pages. That waits for each page with a pending request, so each file gets a thread.
    fn unmap_outside_pages(self: &Arc<Self>) {
        for (&handle, file) in self.files.lock().iter() {
            if file.flags & Message::HAS_OUTSIDE_READER != 0 {
                let cache = self.clone();
                let open_file = move || drop(cache.open_file(handle, false, INVALIDATION_FLAG));
                _ = thread::Builder::new().spawn(open_file);
            }
        }
    }

    fn serve_messages(self: &Arc<Self>, mut socket: &UnixStream) -> io::Result<()> {
        let (mut reader, mut message) = (BufReader::new(socket), Message::new_zeroed());
        loop {
            reader.read_exact(message.as_mut_bytes())?;
            let result = match message {
                Message::WRITE_BACK => self.write_back_files().and_then(|()| self.drain_requests()),
                Message::DRAIN_REQUESTS => self.drain_requests(),
                Message::BARRIER => Ok(()),
                Message { handle, value: 0 } => {
                    self.remove_file(handle);
                    continue;
                }
                Message { handle, value } => {
                    if self.add_file(handle, value).is_err() {
                        self.unopened_files.lock().insert(handle, value);
                    }
                    continue;
                }
            };
            socket.write_all(&[result.is_ok().into()])?;
        }
    }

    fn add_file(self: &Arc<Self>, handle: u64, flags: u64) -> io::Result<()> {
        let (cache, is_writable) = (self.clone(), flags & Message::MAY_HAVE_DIRTY_PAGES != 0);
        let open_file =
            move || Ok(cache.open_file(handle, is_writable, OFlags::empty())?.into_raw_fd());
        let result = self.tables.lock().open_descriptors(open_file);
        match result {
            Ok((table, descriptor)) => {
                self.files.lock().insert(handle, OpenFile { flags, table, descriptor });
                if is_writable {
                    let is_traced = flags & Message::HAS_UNTRACED_WRITER == 0;
                    self.writable_files.lock().add_file(
                        handle,
                        Message::decode_inode(flags),
                        is_traced,
                    );
                }
                Ok(())
            }
            // The file has been released, after its last writeback.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::NOENT) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn remove_file(&self, handle: u64) {
        self.unopened_files.lock().remove(&handle);
        if let Some(OpenFile { flags, table, descriptor }) = self.files.lock().remove(&handle) {
            self.writable_files.lock().remove_file(handle, Message::decode_inode(flags));
            // SAFETY: it belongs to this table, and `files` was its only owner.
            table.close_descriptors(move || unsafe { rustix::io::close(descriptor) });
        }
        // This fails, so the kernel removes the name, which would keep a deleted file in use.
        _ = statat(&self.directory, handle.to_string(), AtFlags::empty());
    }

    /// `is_writable` is whether the file is open for writing, so that it has no read lease.
    fn open_file(&self, handle: u64, is_writable: bool, flags: OFlags) -> Result<OwnedFd, Errno> {
        let open = |mode| {
            openat(
                &self.directory,
                handle.to_string(),
                mode | flags | OFlags::CLOEXEC,
                Mode::empty(),
            )
        };
        // With the access mode 3, a descriptor can neither read nor write, and prevents no later lease.
        let modes = &[OFlags::RWMODE, OFlags::RDONLY, OFlags::WRONLY][usize::from(!is_writable)..];
        let open_in_any_mode = || {
            let mut results = modes.iter().map(|&mode| open(mode));
            results.find(|it| !matches!(it, Err(Errno::ACCESS))).unwrap_or(Err(Errno::ACCESS))
        };
        match open_in_any_mode() {
            // Without `CAP_DAC_OVERRIDE`, only the file's owner may be able to open it.
            Err(Errno::ACCESS) => {
                let status = statat(&self.directory, handle.to_string(), AtFlags::empty())?;
                let previous_user_id = setfsuid(Uid::from_raw(status.st_uid));
                let result = open_in_any_mode();
                setfsuid(previous_user_id);
                result
            }
            result => result,
        }
    }

    fn write_back_files(self: &Arc<Self>) -> io::Result<()> {
        let mut result = Ok(());
        self.unopened_files.lock().retain(|&handle, &mut flags| {
            let Err(error) = self.add_file(handle, flags) else { return false };
            if flags & Message::MAY_HAVE_DIRTY_PAGES != 0 {
                eprintln!("cannot open a file of the volume for its writeback: {error}");
                result = Err(error);
            }
            true
        });
        let handles = self.writable_files.lock().list_mapped_handles();
        let files = self.files.lock();
        let tables = group_descriptors(handles.iter().filter_map(|handle| files.get(handle)));
        drop(files);
        for (table, descriptors) in tables {
            let write_back = || descriptors.into_iter().try_for_each(write_back_file);
            table.blocking_worker.run_job(write_back)?;
        }
        result
    }

    /// Returns once the supervisor has received all requests that the kernel has sent.
    fn drain_requests(&self) -> io::Result<()> {
        Ok(fstatfs(&self.directory).map(drop)?)
    }
}

/// Returns the descriptors of `files` by their table.
fn group_descriptors<'a>(
    files: impl Iterator<Item = &'a OpenFile>,
) -> Vec<(Arc<DescriptorTable>, Vec<RawFd>)> {
    let mut tables = BTreeMap::new();
    for file in files {
        let entry = tables.entry(Arc::as_ptr(&file.table));
        entry.or_insert_with(|| (file.table.clone(), Vec::new())).1.push(file.descriptor);
    }
    tables.into_values().collect()
}

/// Unlike `fsync`, this neither takes the lock of the inode nor sends a sync.
fn write_back_file(descriptor: RawFd) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call has no pointer argument.
    let result = unsafe { libc::sync_file_range(descriptor, 0, 0, flags) };
    match nix::errno::Errno::result(result) {
        // The file has been released meanwhile. If another one has got the number, that does no harm.
        Err(nix::errno::Errno::EBADF) => Ok(()),
        result => Ok(result.map(drop)?),
    }
}
