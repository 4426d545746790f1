//! Translates FUSE requests into transactions.
//!
//! The FUSE thread never waits for I/O: a request that cannot complete at once moves to a task. The kernel
//! caches names and attributes briefly, and content indefinitely, because nobody else changes
//! the volume. Its cache is write-through, so requests arrive in the order in which the application
//! observes them.

use std::{
    ffi::OsStr,
    io::{self, IoSlice},
    os::unix::ffi::OsStrExt,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs,
    ReplyWrite, Request, SecurityContext, SetAttr, WriteFlags,
};
use nix::libc::{
    O_ACCMODE, O_DIRECT, O_DSYNC, O_RDONLY, O_RDWR, O_WRONLY, PATH_MAX, S_IFDIR, S_IFREG, S_IRUSR,
    S_IWUSR, S_IXUSR,
};

use super::{
    allocation::allocate_range,
    attributes::{
        change_attributes, convert_inode, decode_file_type, describe_new_file, is_repeated_chmod,
        limit_cache_timeout,
    },
    callers::Caller,
    instance::Instance,
    kernel_cache::{BARRIER_NAME, HANDLE_DIRECTORY_NAME, INVALIDATION_FLAG},
    open_files::{FileUse, UNLISTED_HANDLE},
    timelines::{SIGNAL_FILE, record_new_timeline, refresh_signal_file},
};
use crate::{
    VolumeError,
    file_system::{
        DirectoryEntry, FileContent, Outcome, Transaction,
        format::{Inode, InodeNumber, MAX_NAME_LENGTH, PAGE_SIZE, PAGES_PER_EXTENT, ROOT_INODE},
    },
    storage::{RequestResult, Volume},
};

/// Bounds how long one write holds the volume's lock.
const MAX_WRITE_SIZE: u32 = 256 << 10;
/// The kernel's limit on concurrent asynchronous reads.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 512;
/// `.` and `..` precede the entries of a directory.
const FIRST_ENTRY_OFFSET: u64 = 2;
/// The guard's directory. No inode has this number.
const HANDLE_DIRECTORY: INodeNo = INodeNo(1 << InodeNumber::BITS);
const HANDLE_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(3600);
/// The guard needs these for the root directory, whose owner could set them anyway.
const ROOT_PERMISSIONS: u16 = (S_IRUSR | S_IXUSR) as u16;
/// The kernel keeps the content of a closed file, and closes it without a request that waits.
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_KEEP_CACHE.union(FopenFlags::FOPEN_NOFLUSH);

pub struct FuseAdapter {
    /// The first request that needs it blocks the FUSE thread until the volume has been opened.
    instance: Arc<OnceLock<Arc<Instance>>>,
    can_map_direct_files: bool,
}

/// An inode with its number, which is 0 if a name does not exist.
type Entry = (InodeNumber, Inode);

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

/// Returns the cache timeout, the attributes and the generation.
fn describe_entry(
    instance: &Instance,
    caller: Caller,
    (number, mut inode): Entry,
) -> (Duration, FileAttr, Generation) {
    let mut timeout = limit_cache_timeout(&inode, instance.get_cache_timeout());
    let is_guard = caller == Caller::Guard && inode.get_file_type() == S_IFREG;
    let is_inaccessible = is_guard && u32::from(inode.mode) & (S_IRUSR | S_IWUSR) == 0;
    if is_guard {
        timeout = Duration::ZERO;
    }
    if is_inaccessible {
        // The guard must be able to open it. Its owner could set this bit anyway.
        inode.mode |= S_IRUSR as u16;
    }
    if caller == Caller::Guard
        && number == ROOT_INODE
        && inode.mode & ROOT_PERMISSIONS != ROOT_PERMISSIONS
    {
        (timeout, inode.mode) = (Duration::ZERO, inode.mode | ROOT_PERMISSIONS);
    }
    // After an `unlink`, the kernel decrements the link count of the last reply, which may already include
    // it, and then refuses to link a file whose count is 0.
    if inode.link_count > 0 && instance.volume.has_lost_link(number) {
        if is_inaccessible {
            // The kernel must store this reply.
            inode.link_count = inode.link_count.saturating_add(1);
        } else {
            instance.invalidate_attributes(number);
        }
    }
    let generation = Generation(instance.volume.get_generation(number).into());
    (timeout, convert_inode(number, &inode), generation)
}

fn look_up_entry(
    transaction: &mut Transaction<'_>,
    parent: INodeNo,
    name: &[u8],
) -> Outcome<Entry> {
    Ok(match transaction.find_entry(get_number(parent), name)? {
        Some(number) => (number, transaction.reference_inode(number)?),
        None => Entry::default(),
    })
}

fn describe_handle_directory() -> FileAttr {
    let inode = Inode { mode: S_IFDIR as u16 | 0o111, link_count: 1, ..Inode::default() };
    FileAttr { ino: HANDLE_DIRECTORY, ..convert_inode(0, &inode) }
}

/// Passes the reply to an open of `number` to `send_reply`.
fn register_file(
    instance: &Instance,
    (caller, can_map_direct_files): (Caller, bool),
    number: InodeNumber,
    flags: OpenFlags,
    send_reply: impl FnOnce(FileHandle, FopenFlags) + Send + 'static,
) {
    let access_mode = flags.0 & O_ACCMODE;
    if caller == Caller::Guard && flags.0 & INVALIDATION_FLAG.bits() as i32 != 0 {
        // Without `FOPEN_KEEP_CACHE`, the kernel drops the file's pages, even mapped ones.
        return send_reply(FileHandle(UNLISTED_HANDLE), FopenFlags::FOPEN_NOFLUSH);
    } else if caller == Caller::Guard
        || access_mode == O_WRONLY
        || instance.volume.backend.is_past_version()
    {
        return send_reply(FileHandle(UNLISTED_HANDLE), OPEN_FLAGS);
    }
    // Each read is then a request, which fails after a crash. A direct write could leave a stale page in the
    // cache. `sendfile` uses the cache nevertheless, so the file is listed too.
    let is_direct = caller == Caller::Outside && access_mode == O_RDONLY && can_map_direct_files;
    let open_flags = if is_direct { OPEN_FLAGS | FopenFlags::FOPEN_DIRECT_IO } else { OPEN_FLAGS };
    let file_use = FileUse {
        may_have_dirty_pages: access_mode == O_RDWR,
        has_untraced_writer: access_mode == O_RDWR && caller != Caller::Traced,
        has_outside_reader: caller == Caller::Outside,
    };
    let handle = instance.writeback.add_file(number, file_use);
    let send_reply = move || send_reply(FileHandle(handle), open_flags);
    if caller == Caller::Traced || handle == UNLISTED_HANDLE {
        send_reply();
    } else {
        // A later open by the guard would break a file lease of this caller.
        instance.writeback.wait_for_guard(send_reply);
    }
}

impl FuseAdapter {
    pub fn new(instance: Arc<OnceLock<Arc<Instance>>>) -> Self {
        Self { instance, can_map_direct_files: false }
    }

    fn get_instance(&self) -> &Arc<Instance> {
        self.instance.wait()
    }

    fn get_volume(&self) -> &Arc<Volume> {
        &self.get_instance().volume
    }

    fn get_caller(&self, request: &Request) -> Caller {
        self.get_instance().callers.classify_thread(request.pid())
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

    fn execute<T: Send, Reply: Send + 'static>(
        &self,
        request: &Request,
        reply: Reply,
        send_reply: impl FnOnce(Reply, RequestResult<T>) + Send + 'static,
        operation: impl Fn(&mut Transaction<'_>) -> Outcome<T> + Send + Sync + 'static,
    ) {
        match self.try_execute(request, &operation) {
            Some(result) => send_reply(reply, result),
            None => self.execute_in_task(request, reply, send_reply, operation),
        }
    }

    /// Returns `None` if the request would have to wait.
    fn try_execute<T>(
        &self,
        request: &Request,
        operation: impl FnOnce(&mut Transaction<'_>) -> Outcome<T>,
    ) -> Option<RequestResult<T>> {
        let instance = self.get_instance();
        instance.may_answer(request.pid()).then(|| instance.volume.try_execute(operation)).flatten()
    }

    fn execute_in_task<T: Send, Reply: Send + 'static>(
        &self,
        request: &Request,
        reply: Reply,
        send_reply: impl FnOnce(Reply, RequestResult<T>) + Send + 'static,
        operation: impl Fn(&mut Transaction<'_>) -> Outcome<T> + Send + Sync + 'static,
    ) {
        let (instance, thread_id) = (self.get_instance().clone(), request.pid());
        self.spawn_task(async move {
            send_reply(
                reply,
                instance.run_request(thread_id, instance.volume.execute(operation)).await,
            );
        });
    }

    /// Like [`Self::execute`], for a change that needs no open file.
    fn execute_change<T: Send + 'static, Reply: Send + 'static>(
        &self,
        request: &Request,
        reply: Reply,
        send_reply: impl FnOnce(Reply, RequestResult<T>) + Send + 'static,
        operation: impl Fn(&mut Transaction<'_>) -> Outcome<T> + Send + Sync + 'static,
    ) {
        match self.get_caller(request) {
            Caller::OtherInstance => send_reply(reply, Err(nix::errno::Errno::EACCES)),
            caller => {
                let send_reply = self.wrap_reply(caller != Caller::Traced, send_reply);
                self.execute(request, reply, send_reply, operation);
            }
        }
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.get_volume().runtime.spawn(task);
    }

    fn create_attribute_sender(
        &self,
        request: &Request,
    ) -> impl FnOnce(ReplyAttr, RequestResult<Entry>) + Send + use<> {
        let (instance, caller) = (self.get_instance().clone(), self.get_caller(request));
        move |reply, result| match result.map(|entry| describe_entry(&instance, caller, entry)) {
            Ok((timeout, attributes, _)) => reply.attr(&timeout, &attributes),
            Err(errno) => reply.error(convert_errno(errno)),
        }
    }

    fn create_entry_sender(
        &self,
        request: &Request,
    ) -> impl FnOnce(ReplyEntry, RequestResult<Entry>) + Send + use<> {
        let (instance, caller) = (self.get_instance().clone(), self.get_caller(request));
        move |reply, result| match result.map(|entry| describe_entry(&instance, caller, entry)) {
            Ok((timeout, attributes, generation)) => reply.entry(&timeout, &attributes, generation),
            Err(errno) => reply.error(convert_errno(errno)),
        }
    }

    /// Executes a change that adds `name`, and returns its inode.
    fn add_name(
        &self,
        request: &Request,
        name: &OsStr,
        reply: ReplyEntry,
        operation: impl Fn(&mut Transaction<'_>, &[u8]) -> Outcome<InodeNumber> + Send + Sync + 'static,
    ) {
        let name = name.to_owned();
        self.execute_change(
            request,
            reply,
            self.create_entry_sender(request),
            move |transaction| {
                let number = operation(transaction, name.as_bytes())?;
                Ok((number, transaction.reference_inode(number)?))
            },
        );
    }

    /// Resolves a name in the guard's directory. The kernel repeats the lookup at each use of that name.
    fn find_open_file(&self, request: &Request, name: &OsStr, reply: ReplyEntry) {
        if name == BARRIER_NAME {
            return self.get_instance().writeback.wait_for_guard(|| reply.error(Errno::ENOENT));
        }
        let handle = name.to_str().and_then(|it| it.parse().ok()).unwrap_or(UNLISTED_HANDLE);
        let instance = self.get_instance().clone();
        self.execute(request, reply, self.create_entry_sender(request), move |transaction| {
            // While the file is open, its inode is not reclaimed.
            let number = instance.writeback.read_open_files(|it| it.find_inode(handle));
            let number = number.ok_or(nix::errno::Errno::ENOENT)?;
            Ok((number, transaction.reference_inode(number)?))
        });
    }

    /// Resolves PostgreSQL's `recovery.signal`. The kernel repeats the lookup at each use of that name.
    fn find_signal_file(&self, request: &Request, parent: INodeNo, reply: ReplyEntry) {
        let (instance, caller) = (self.get_instance().clone(), self.get_caller(request));
        let send_reply = move |reply: ReplyEntry, result: RequestResult<Result<Entry, _>>| {
            let error = match result {
                Ok(Ok(entry)) => {
                    let (_, attributes, generation) = describe_entry(&instance, caller, entry);
                    return reply.entry(&Duration::ZERO, &attributes, generation);
                }
                Ok(Err(error)) => error,
                Err(errno @ nix::errno::Errno::ENOSPC) => {
                    VolumeError::wrap_io("create recovery.signal")(errno)
                }
                Err(errno) => return reply.error(convert_errno(errno)),
            };
            // PostgreSQL takes any error for a missing file, and would continue its former timeline.
            instance.volume.record_failure(error);
            reply.error(Errno::EIO);
        };
        self.execute(request, reply, send_reply, move |transaction| {
            match refresh_signal_file(transaction, get_number(parent))? {
                Ok(()) => look_up_entry(transaction, parent, SIGNAL_FILE).map(Ok),
                Err(error) => Ok(Err(error)),
            }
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
        let (name, instance, thread_id) =
            (name.to_owned(), self.get_instance().clone(), request.pid());
        self.execute_change(request, reply, send_empty, move |transaction| {
            let entry = (get_number(parent), name.as_bytes());
            instance.replayed_links.record_removal(transaction, thread_id, entry)?;
            transaction.remove_file(get_number(parent), name.as_bytes(), is_directory)
        });
    }

    /// Executes the kernel's writeback of a shared mapping.
    fn write_mapped_pages(
        &self,
        (number, offset, data): (InodeNumber, u64, Vec<u8>),
        reply: ReplyWrite,
        send_reply: impl FnOnce(ReplyWrite, RequestResult<()>) + Send + 'static,
    ) {
        let instance = self.get_instance().clone();
        let needs_sync =
            instance.writeback.read_open_files(|it| it.may_have_untraced_mapping(number));
        let (send_reply, index) =
            (self.wrap_reply(needs_sync, send_reply), instance.writeback.begin_write());
        self.spawn_task(async move {
            let result = instance
                .run_request(0, instance.volume.write_mapped_pages(number, offset, &data))
                .await;
            instance.writeback.end_write(index);
            send_reply(reply, result);
        });
    }
}

impl Filesystem for FuseAdapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let flags = InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_CACHE_SYMLINKS
            | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
            | InitFlags::FUSE_HAS_SYNCFS;
        self.can_map_direct_files =
            config.capabilities().contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        config.add_capabilities(flags & config.capabilities()).expect("the kernel has the flags");
        config.set_max_write(MAX_WRITE_SIZE).expect("the size is within the library's limits");
        config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT).expect("the count is not 0");
        Ok(())
    }

    /// The kernel also caches that a name does not exist.
    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if parent == HANDLE_DIRECTORY {
            return self.find_open_file(request, name, reply);
        } else if name.as_bytes() == SIGNAL_FILE {
            return self.find_signal_file(request, parent, reply);
        } else if name.as_bytes() == HANDLE_DIRECTORY_NAME
            && self.get_caller(request) == Caller::Guard
        {
            let attributes = describe_handle_directory();
            return reply.entry_with_ttls(
                &HANDLE_DIRECTORY_TIMEOUT,
                &Duration::ZERO,
                &attributes,
                Generation(0),
            );
        }
        let name = name.to_owned();
        self.execute(request, reply, self.create_entry_sender(request), move |transaction| {
            look_up_entry(transaction, parent, name.as_bytes())
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        self.get_volume().release_inode(get_number(inode), count);
    }

    fn getattr(&self, request: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        if inode == HANDLE_DIRECTORY {
            return reply.attr(&HANDLE_DIRECTORY_TIMEOUT, &describe_handle_directory());
        }
        let number = get_number(inode);
        self.execute(request, reply, self.create_attribute_sender(request), move |transaction| {
            Ok((number, transaction.read_inode(number)?))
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
        let (number, send_reply) = (get_number(inode), self.create_attribute_sender(request));
        if self.get_caller(request) == Caller::OtherInstance {
            // A copy's replay of `CREATE TABLESPACE` repeats the `chmod` of the original's directory.
            return self.execute(request, reply, send_reply, move |transaction| {
                let inode = transaction.read_inode(number)?;
                let is_allowed = is_repeated_chmod(&inode, &changes);
                Ok(is_allowed.then_some((number, inode)).ok_or(nix::errno::Errno::EACCES)?)
            });
        }
        self.execute_change(request, reply, send_reply, move |transaction| {
            Ok((number, change_attributes(transaction, number, &changes)?))
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        let number = get_number(inode);
        self.execute(request, reply, send_content, move |it| {
            it.read_file(number, 0..PATH_MAX as u64)
        });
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
        self.add_name(request, name, reply, move |transaction, name| {
            let file = describe_new_file(file_type, mode, owner)?;
            transaction.create_file(get_number(parent), name, file)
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
        let entry = (get_number(parent), name.as_bytes());
        let links = &self.get_instance().replayed_links;
        let former_target = links.take_former_target(request.pid(), entry);
        let target = former_target.unwrap_or_else(|| target.as_os_str().as_bytes().to_owned());
        self.add_name(request, name, reply, move |transaction, name| {
            let file = describe_new_file(FileType::Symlink, Mode::from_bits_retain(0o777), owner)?;
            let number = transaction.create_file(get_number(parent), name, file)?;
            transaction.write_file(number, 0, &target).map(|()| number)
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
        self.add_name(request, name, reply, move |transaction, name| {
            transaction.link_file(get_number(parent), name, number).map(|()| number)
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
        self.execute_change(request, reply, send_empty, move |transaction| {
            let source = (get_number(parent), name.as_bytes());
            let destination = (get_number(new_parent), new_name.as_bytes());
            record_new_timeline(transaction, source.1, destination.1)?;
            transaction.rename_file(source, destination, flags.is_empty())
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let (instance, caller) = (self.get_instance().clone(), self.get_caller(request));
        if caller == Caller::OtherInstance {
            return reply.error(Errno::EACCES);
        }
        let opener = (caller, self.can_map_direct_files);
        let send_handle = move |reply: ReplyOpen, result| match result {
            Ok(()) => {
                let send_reply = |handle, flags| reply.opened(handle, flags);
                register_file(&instance, opener, get_number(inode), flags, send_reply);
            }
            Err(errno) => reply.error(convert_errno(errno)),
        };
        self.execute(request, reply, send_handle, |_| Ok(()));
    }

    fn opendir(&self, request: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        match self.get_caller(request) {
            Caller::OtherInstance => reply.error(Errno::EACCES),
            _ => reply.opened(FileHandle(UNLISTED_HANDLE), FopenFlags::empty()),
        }
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.get_instance().writeback.release_file(handle.0);
        reply.ok();
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let instance = self.get_instance().clone();
        let opener = (self.get_caller(request), self.can_map_direct_files);
        let send_entry = move |reply: ReplyCreate, result: RequestResult<Entry>| match result {
            Ok(entry) => {
                register_file(&instance.clone(), opener, entry.0, flags, move |handle, flags| {
                    let (timeout, attributes, generation) =
                        describe_entry(&instance, opener.0, entry);
                    reply.created(&timeout, &attributes, generation, handle, flags);
                });
            }
            Err(errno) => reply.error(convert_errno(errno)),
        };
        let name = name.to_owned();
        self.execute_change(request, reply, send_entry, move |transaction| {
            let file = describe_new_file(FileType::RegularFile, mode, owner)?;
            let number = transaction.create_file(get_number(parent), name.as_bytes(), file)?;
            Ok((number, transaction.reference_inode(number)?))
        });
    }

    fn read(
        &self,
        request: &Request,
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
        self.execute(request, reply, send_content, move |transaction| {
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
        write_flags: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (instance, number, size) = (self.get_instance(), get_number(inode), data.len() as u32);
        let send_reply = move |reply: ReplyWrite, result| match result {
            Ok(()) => reply.written(size),
            Err(errno) => reply.error(convert_errno(errno)),
        };
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return self.write_mapped_pages((number, offset, data.to_vec()), reply, send_reply);
        }
        // The kernel sends its own sync after a buffered write, but not after every direct one.
        let is_sync = flags.0 & (O_DIRECT | O_DSYNC) == O_DIRECT | O_DSYNC;
        let send_reply =
            self.wrap_reply(!is_sync && self.get_caller(request) != Caller::Traced, send_reply);
        let syncing_instance = is_sync.then(|| instance.clone());
        let send_reply = move |reply, result: RequestResult<()>| match syncing_instance
            .filter(|_| result.is_ok())
        {
            Some(instance) => instance.writeback.request_sync(|result| send_reply(reply, result)),
            None => send_reply(reply, result),
        };
        if let Some(result) = self.try_execute(request, |it| it.write_file(number, offset, data)) {
            return send_reply(reply, result);
        }
        let data = data.to_vec();
        self.execute_in_task(request, reply, send_reply, move |it| {
            it.write_file(number, offset, &data)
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
        let (instance, thread_id) = (self.get_instance().clone(), request.pid());
        let send_reply = self.wrap_reply(self.get_caller(request) != Caller::Traced, send_empty);
        self.spawn_task(async move {
            let range = offset..offset + length;
            send_reply(reply, allocate_range(&instance, thread_id, get_number(inode), range).await);
        });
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
        match self.instance.get() {
            Some(instance) => instance.writeback.request_sync(|result| send_empty(reply, result)),
            // A `sync` of the machine need not wait for the start.
            None => reply.ok(),
        }
    }

    fn readdir(
        &self,
        request: &Request,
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
        self.execute(request, reply, send_entries, move |transaction| {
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
