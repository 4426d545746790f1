//! The guard's operations on the kernel's cache of the volume's open files, for which it needs descriptors.
//!
//! It opens them in a directory that exists only for the guard, and whose names are file handles. So it
//! follows no path of the command, and needs no lock that a sync can hold.

use std::{
    fs::File,
    io::{self, BufReader, Read, Write},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::net::UnixStream,
    },
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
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
    open_files::FileUse,
    watchdog::{CHECK_INTERVAL, LeaseDeadline},
};
use crate::file_system::format::MAX_NAME_LENGTH;

/// The name of the guard's directory in the root directory. It is too long for any file.
pub const HANDLE_DIRECTORY_NAME: [u8; MAX_NAME_LENGTH + 1] = [b'#'; _];
const MAX_CLOSING_FILE_COUNT: usize = 32;

/// A message of the supervisor.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Message {
    /// 0 if the message is a request.
    handle: u64,
    /// The flags of a file, which are 0 after its release, or the kind of a request.
    value: u64,
}

impl Message {
    /// The reply to each request is one byte, which is 1 after a success.
    pub const WRITE_BACK: Self = Self { handle: 0, value: 1 };
    pub const DRAIN_REQUESTS: Self = Self { handle: 0, value: 2 };

    const MAY_HAVE_DIRTY_PAGES: u64 = 1;
    const HAS_OUTSIDE_READER: u64 = 2;

    pub fn describe_file((handle, file_use): (u64, Option<FileUse>)) -> Self {
        let encode_flags = |it: FileUse| {
            u64::from(it.may_have_dirty_pages) * Self::MAY_HAVE_DIRTY_PAGES
                + u64::from(it.has_outside_reader) * Self::HAS_OUTSIDE_READER
        };
        Self { handle, value: file_use.map_or(0, encode_flags) }
    }
}

pub struct KernelCache {
    directory: OwnedFd,
    /// By handle. `None` if the file cannot be kept open.
    writable_files: Mutex<FxHashMap<u64, Option<Arc<File>>>>,
    outside_files: Mutex<FxHashMap<u64, Option<Arc<File>>>>,
}

impl KernelCache {
    /// Fails unless `root_directory` belongs to this guard's supervisor.
    pub fn open(root_directory: &File) -> io::Result<Arc<Self>> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory = openat(root_directory, &HANDLE_DIRECTORY_NAME[..], flags, Mode::empty())
            .map_err(|_| io::Error::other("the volume is not mounted at its mount point"))?;
        Ok(Arc::new(Self {
            directory,
            writable_files: Mutex::default(),
            outside_files: Mutex::default(),
        }))
    }

    /// Call it after the command's fork, which must not inherit the higher limit on descriptors.
    pub fn start_threads(
        self: Arc<Self>,
        socket: UnixStream,
        deadline: Arc<LeaseDeadline>,
    ) -> io::Result<()> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        // Before Linux 5.16, `close` needs the lock of the inode, which a sync can hold.
        let (closer, closing_files) = sync_channel(MAX_CLOSING_FILE_COUNT);
        thread::Builder::new().spawn(|| closing_files.into_iter().for_each(drop))?;
        let cache = self.clone();
        thread::Builder::new().spawn(move || cache.serve_messages(&socket, &closer))?;
        thread::Builder::new().spawn(move || {
            loop {
                thread::sleep(CHECK_INTERVAL);
                if deadline.has_expired() {
                    self.remove_outside_pages();
                }
            }
        })?;
        Ok(())
    }

    /// Makes the next read of each process outside the command a request. This waits for no page.
    pub fn remove_outside_pages(&self) {
        let files = self.outside_files.lock().clone();
        for (handle, file) in files {
            if let Ok(file) = file.map_or_else(|| self.open_file(handle), Ok) {
                _ = fadvise(file, 0, None, Advice::DontNeed);
            }
        }
    }

    fn serve_messages(
        &self,
        mut socket: &UnixStream,
        closer: &SyncSender<Arc<File>>,
    ) -> io::Result<()> {
        let (mut reader, mut message) = (BufReader::new(socket), Message::new_zeroed());
        loop {
            reader.read_exact(message.as_mut_bytes())?;
            match message {
                Message::WRITE_BACK => {
                    let result = self.write_back_files(closer).and_then(|()| self.drain_requests());
                    socket.write_all(&[result.is_ok().into()])?;
                }
                Message::DRAIN_REQUESTS => {
                    socket.write_all(&[self.drain_requests().is_ok().into()])?
                }
                Message { handle, value: 0 } => self.remove_file(handle, closer),
                Message { handle, value } => self.add_file(handle, value),
            }
        }
    }

    fn add_file(&self, handle: u64, flags: u64) {
        // The other descriptors are for files that are opened for each pass.
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let is_below_limit =
            |it: &Arc<File>| it.as_raw_fd() as u64 + 2 * MAX_CLOSING_FILE_COUNT as u64 <= limit;
        let file = self.open_file(handle).ok().filter(is_below_limit);
        if flags & Message::HAS_OUTSIDE_READER != 0 {
            self.outside_files.lock().insert(handle, file.clone());
        }
        if flags & Message::MAY_HAVE_DIRTY_PAGES != 0 {
            self.writable_files.lock().insert(handle, file);
        }
    }

    fn remove_file(&self, handle: u64, closer: &SyncSender<Arc<File>>) {
        let files = [&self.outside_files, &self.writable_files].map(|it| it.lock().remove(&handle));
        files.into_iter().flatten().flatten().for_each(|file| _ = closer.send(file));
        // This fails, so the kernel removes the name, which would keep a deleted file in use.
        _ = statat(&self.directory, handle.to_string(), AtFlags::empty());
    }

    fn open_file(&self, handle: u64) -> Result<Arc<File>, Errno> {
        let open = |flags| {
            openat(&self.directory, handle.to_string(), flags | OFlags::CLOEXEC, Mode::empty())
        };
        let open_in_any_mode = || match open(OFlags::RDONLY) {
            Err(Errno::ACCESS) => open(OFlags::WRONLY),
            result => result,
        };
        let descriptor = match open_in_any_mode() {
            // Without `CAP_DAC_OVERRIDE`, only the file's owner may be able to open it.
            Err(Errno::ACCESS) => {
                let status = statat(&self.directory, handle.to_string(), AtFlags::empty())?;
                let previous_user_id = setfsuid(Uid::from_raw(status.st_uid));
                let result = open_in_any_mode();
                setfsuid(previous_user_id);
                result
            }
            result => result,
        };
        descriptor.map(|it| Arc::new(it.into()))
    }

    fn write_back_files(&self, closer: &SyncSender<Arc<File>>) -> io::Result<()> {
        for (&handle, file) in self.writable_files.lock().iter() {
            match file {
                Some(file) => write_back_file(file)?,
                None => match self.open_file(handle) {
                    // The file has been released, after its last writeback.
                    Err(Errno::NOENT) => {}
                    result => {
                        let file = result?;
                        write_back_file(&file)?;
                        _ = closer.send(file);
                    }
                },
            }
        }
        Ok(())
    }

    /// Returns once the supervisor has received all requests that the kernel has sent.
    fn drain_requests(&self) -> io::Result<()> {
        Ok(fstatfs(&self.directory).map(drop)?)
    }
}

/// Unlike `fsync`, this neither takes the lock of the inode nor sends a sync.
fn write_back_file(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call has no pointer argument.
    let result = unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}
