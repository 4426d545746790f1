//! Translates FUSE requests into transactions.
//!
//! The FUSE thread never waits for I/O: a request that cannot complete at once moves to a task. The kernel
//! caches names, attributes and content indefinitely, because nobody else changes the volume. Its cache
//! is write-through, so requests arrive in the order in which the application observes them.

use std::{
    ffi::OsStr,
    io::{self, IoSlice},
    os::unix::ffi::OsStrExt,
    path::Path,
    sync::{Arc, OnceLock, atomic::Ordering},
    time::Duration,
};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs,
    ReplyWrite, Request, SecurityContext, SetAttr, WriteFlags,
};
use nix::libc::{O_DIRECT, O_DSYNC, PATH_MAX};

use super::{
    attributes::{change_attributes, convert_inode, decode_file_type, describe_new_file},
    sync_calls::SyncCoverage,
};
use crate::{
    file_system::{
        DirectoryEntry, FileContent, MAX_ALLOCATION_SIZE, Outcome, Transaction,
        format::{Inode, InodeNumber, MAX_NAME_LENGTH, PAGE_SIZE, PAGES_PER_EXTENT},
    },
    storage::{RequestResult, Volume},
};

const CACHE_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
/// Bounds how long one write holds the volume's lock.
const MAX_WRITE_SIZE: u32 = 256 << 10;
/// The kernel's limit on concurrent asynchronous reads.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 512;
/// `.` and `..` precede the entries of a directory.
const FIRST_ENTRY_OFFSET: u64 = 2;
/// An inode number is reused only after the kernel has released it.
const GENERATION: Generation = Generation(0);

pub struct FuseAdapter {
    /// Is set before the session starts.
    volume: Arc<OnceLock<Arc<Volume>>>,
    sync_coverage: SyncCoverage,
}

fn get_number(inode: INodeNo) -> InodeNumber {
    inode.0 as InodeNumber
}

fn convert_errno(errno: nix::errno::Errno) -> Errno {
    Errno::from_i32(errno as i32)
}

fn send_empty(reply: ReplyEmpty, result: RequestResult<()>) {
    match result {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(convert_errno(errno)),
    }
}

fn send_content(reply: ReplyData, result: RequestResult<FileContent>) {
    match result {
        Ok(content) => {
            reply.data_vectored(&content.list_slices().map(IoSlice::new).collect::<Vec<_>>());
        }
        Err(errno) => reply.error(convert_errno(errno)),
    }
}

fn send_attributes(reply: ReplyAttr, result: RequestResult<FileAttr>) {
    match result {
        Ok(attributes) => reply.attr(&CACHE_TIMEOUT, &attributes),
        Err(errno) => reply.error(convert_errno(errno)),
    }
}

impl FuseAdapter {
    pub fn new(volume: Arc<OnceLock<Arc<Volume>>>, is_command_traced: bool) -> Self {
        Self { volume, sync_coverage: SyncCoverage::new(is_command_traced) }
    }

    /// Returns whether a change must be durable before its reply, because the caller's `sync` would not wait.
    fn needs_sync(&self, request: &Request) -> bool {
        !self.sync_coverage.includes_thread(request.pid())
    }

    /// If `needs_sync`, the returned function delays a successful reply until the request is durable.
    fn wrap_reply<T: Send + 'static, Reply: Send + 'static, Sender>(
        &self,
        needs_sync: bool,
        send_reply: Sender,
    ) -> impl FnOnce(Reply, RequestResult<T>) + Send + use<T, Reply, Sender>
    where
        Sender: FnOnce(Reply, RequestResult<T>) + Send + 'static,
    {
        let volume = needs_sync.then(|| self.get_volume().clone());
        move |reply, result| match volume.filter(|_| result.is_ok()) {
            Some(volume) => volume.request_sync(|synced| send_reply(reply, synced.and(result))),
            None => send_reply(reply, result),
        }
    }

    fn get_volume(&self) -> &Arc<Volume> {
        self.volume.wait()
    }

    fn execute<T: Send, Reply: Send + 'static>(
        &self,
        reply: Reply,
        send_reply: impl FnOnce(Reply, RequestResult<T>) + Send + 'static,
        request: impl Fn(&mut Transaction<'_>) -> Outcome<T> + Send + Sync + 'static,
    ) {
        if let Some(result) = self.get_volume().try_execute(&request) {
            return send_reply(reply, result);
        }
        let volume = self.get_volume().clone();
        self.spawn_task(async move { send_reply(reply, volume.execute(request).await) });
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.get_volume().runtime.spawn(task);
    }

    /// Executes a request that resolves `name` to an inode. The kernel also caches a result of `None`.
    fn resolve_name(
        &self,
        needs_sync: bool,
        name: &OsStr,
        reply: ReplyEntry,
        request: impl Fn(&mut Transaction<'_>, &[u8]) -> Outcome<Option<InodeNumber>>
        + Send
        + Sync
        + 'static,
    ) {
        let name = name.to_owned();
        let send_entry = |reply: ReplyEntry, result| match result {
            Ok(attributes) => reply.entry(&CACHE_TIMEOUT, &attributes, GENERATION),
            Err(errno) => reply.error(convert_errno(errno)),
        };
        self.execute(reply, self.wrap_reply(needs_sync, send_entry), move |transaction| {
            Ok(match request(transaction, name.as_bytes())? {
                Some(number) => convert_inode(number, &transaction.reference_inode(number)?),
                None => convert_inode(0, &Inode::default()),
            })
        });
    }

    fn remove_file(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        is_directory: bool,
        reply: ReplyEmpty,
    ) {
        let name = name.to_owned();
        let send_reply = self.wrap_reply(self.needs_sync(request), send_empty);
        self.execute(reply, send_reply, move |transaction| {
            transaction.remove_file(get_number(parent), name.as_bytes(), is_directory)
        });
    }
}

impl Filesystem for FuseAdapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let flags = InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_CACHE_SYMLINKS
            | InitFlags::FUSE_NO_OPEN_SUPPORT
            | InitFlags::FUSE_HAS_SYNCFS;
        config.add_capabilities(flags & config.capabilities()).expect("the kernel has the flags");
        let has_syncfs = config.capabilities().contains(InitFlags::FUSE_HAS_SYNCFS);
        self.sync_coverage.has_kernel_support.store(has_syncfs, Ordering::Relaxed);
        config.set_max_write(MAX_WRITE_SIZE).expect("the size is within the library's limits");
        config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT).expect("the count is not 0");
        Ok(())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.resolve_name(false, name, reply, move |it, name| {
            it.find_entry(get_number(parent), name)
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        self.get_volume().release_inode(get_number(inode), count);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let number = get_number(inode);
        self.execute(reply, send_attributes, move |transaction| {
            Ok(convert_inode(number, &transaction.read_inode(number)?))
        });
    }

    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let number = get_number(inode);
        let send_reply = self.wrap_reply(self.needs_sync(request), send_attributes);
        self.execute(reply, send_reply, move |transaction| {
            Ok(convert_inode(number, &change_attributes(transaction, number, &changes)?))
        });
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        let number = get_number(inode);
        self.execute(reply, send_content, move |it| it.read_file(number, 0..PATH_MAX as u64));
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        file_type: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.resolve_name(self.needs_sync(request), name, reply, move |transaction, name| {
            let file = describe_new_file(file_type, mode, owner)?;
            transaction.create_file(get_number(parent), name, file).map(Some)
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.mknod(request, parent, name, FileType::Directory, mode, umask, 0, owner, &[], reply);
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let target = target.as_os_str().to_owned();
        self.resolve_name(self.needs_sync(request), name, reply, move |transaction, name| {
            let file = describe_new_file(FileType::Symlink, Mode::from_bits_retain(0o777), owner)?;
            let number = transaction.create_file(get_number(parent), name, file)?;
            transaction.write_file(number, 0, target.as_bytes()).map(|()| Some(number))
        });
    }

    fn link(
        &self,
        request: &Request,
        inode: INodeNo,
        parent: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        let number = get_number(inode);
        self.resolve_name(self.needs_sync(request), name, reply, move |transaction, name| {
            transaction.link_file(get_number(parent), name, number).map(|()| Some(number))
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_file(request, parent, name, false, reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_file(request, parent, name, true, reply);
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let (name, new_name) = (name.to_owned(), new_name.to_owned());
        let send_reply = self.wrap_reply(self.needs_sync(request), send_empty);
        self.execute(reply, send_reply, move |transaction| {
            let source = (get_number(parent), name.as_bytes());
            let destination = (get_number(new_parent), new_name.as_bytes());
            transaction.rename_file(source, destination, flags.is_empty())
        });
    }

    /// After `ENOSYS`, the kernel opens and closes files without requests, and keeps their cache.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (name, flags) = (name.to_owned(), FopenFlags::FOPEN_KEEP_CACHE);
        let send_entry = move |reply: ReplyCreate, result| match result {
            Ok(entry) => reply.created(&CACHE_TIMEOUT, &entry, GENERATION, FileHandle(0), flags),
            Err(errno) => reply.error(convert_errno(errno)),
        };
        let send_entry = self.wrap_reply(self.needs_sync(request), send_entry);
        self.execute(reply, send_entry, move |transaction| {
            let file = describe_new_file(FileType::RegularFile, mode, owner)?;
            let number = transaction.create_file(get_number(parent), name.as_bytes(), file)?;
            Ok(convert_inode(number, &transaction.reference_inode(number)?))
        });
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (number, range) = (get_number(inode), offset..offset + u64::from(size));
        let is_scan = self.get_volume().start_read_ahead(number, &range);
        let has_kernel_copy = flags.0 & O_DIRECT == 0;
        self.execute(reply, send_content, move |transaction| {
            if is_scan && has_kernel_copy {
                transaction.release_range(number, range.clone())?;
            }
            transaction.read_file(number, range.clone())
        });
    }

    fn write(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (volume, number, size) = (self.get_volume(), get_number(inode), data.len() as u32);
        let send_reply = move |reply: ReplyWrite, result| match result {
            Ok(()) => reply.written(size),
            Err(errno) => reply.error(convert_errno(errno)),
        };
        // The kernel sends its own sync after a buffered write, but not after every direct one.
        let needs_sync = flags.0 & (O_DIRECT | O_DSYNC) == O_DIRECT | O_DSYNC;
        let send_reply = self.wrap_reply(needs_sync || self.needs_sync(request), send_reply);
        if let Some(result) = volume.try_execute(|it| it.write_file(number, offset, data)) {
            return send_reply(reply, result);
        }
        let (volume, data) = (volume.clone(), data.to_vec());
        self.spawn_task(async move {
            send_reply(reply, volume.execute(|it| it.write_file(number, offset, &data)).await);
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        flags: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !flags.is_empty() {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let (volume, number, end) = (self.get_volume().clone(), get_number(inode), offset + length);
        let allocate_range = async move {
            for start in (offset..end).step_by(MAX_ALLOCATION_SIZE as usize) {
                let range = start..end.min(start + MAX_ALLOCATION_SIZE);
                volume.execute(|it| it.allocate_range(number, range.clone())).await?;
                tokio::task::consume_budget().await;
            }
            Ok(())
        };
        let send_reply = self.wrap_reply(self.needs_sync(request), send_empty);
        self.spawn_task(async move { send_reply(reply, allocate_range.await) });
    }

    fn fsync(&self, request: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.syncfs(request, inode, reply);
    }

    fn fsyncdir(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.syncfs(request, inode, reply);
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.get_volume().request_sync(|result| send_empty(reply, result));
    }

    fn readdir(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        reply: ReplyDirectory,
    ) {
        let number = get_number(inode);
        let send_entries = move |mut reply: ReplyDirectory, result| {
            let (parent, entries): (InodeNumber, Vec<DirectoryEntry>) = match result {
                Ok(listing) => listing,
                Err(errno) => return reply.error(convert_errno(errno)),
            };
            let links = [
                (number, 1, FileType::Directory, &b"."[..]),
                (parent, 2, FileType::Directory, b".."),
            ];
            let entries = entries.iter().map(|entry| {
                let next_offset = FIRST_ENTRY_OFFSET + entry.next_cursor;
                (entry.inode, next_offset, decode_file_type(entry.file_type), &entry.name[..])
            });
            for (number, next_offset, file_type, name) in links.into_iter().chain(entries) {
                let (inode, name) = (INodeNo(number.into()), OsStr::from_bytes(name));
                if next_offset > offset && reply.add(inode, next_offset, file_type, name) {
                    break;
                }
            }
            reply.ok();
        };
        self.execute(reply, send_entries, move |transaction| {
            let cursor = offset.saturating_sub(FIRST_ENTRY_OFFSET);
            Ok((
                transaction.read_inode(number)?.parent,
                transaction.list_directory(number, cursor)?,
            ))
        });
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let usage = self.get_volume().get_space_usage();
        let free_count = usage.free_extent_count * PAGES_PER_EXTENT;
        let total_count = free_count + usage.used_extent_count * PAGES_PER_EXTENT;
        let (page_size, name_length) = (PAGE_SIZE as u32, MAX_NAME_LENGTH as u32);
        // Inodes are allocated on demand, which a count of 0 expresses.
        reply.statfs(total_count, free_count, free_count, 0, 0, page_size, name_length, page_size);
    }
}
