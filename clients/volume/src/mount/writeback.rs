//! Includes the changes of shared mappings, which only the kernel's cache has, in each sync.
//!
//! A thread asks the guard to write back the [`OpenFiles`]. One such pass serves all syncs that preceded it,
//! and runs concurrently with their commit. A pass can wait for a commit, so another thread tells the guard
//! which files to open and close.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
    os::unix::net::UnixStream,
    sync::{Arc, mpsc::sync_channel},
    time::Duration,
};

use nix::errno::Errno;
use pagestore_client::Lsn;
use parking_lot::{Condvar, Mutex};
use zerocopy::IntoBytes;

use super::{
    kernel_cache::Message,
    open_files::{FileUse, OpenFiles},
};
use crate::{
    file_system::format::InodeNumber,
    storage::{RequestResult, SyncCallback, Volume},
};

/// Without a sync, the changes of mappings are sent after this time.
const PASS_INTERVAL: Duration = Duration::from_millis(100);
/// Well below the kernel's limit on background requests, above which it delays writes.
const MAX_UNDELAYED_WRITE_COUNT: u64 = 64;

pub struct Writeback {
    volume: Arc<Volume>,
    /// No other lock is taken while this one is held.
    state: Mutex<State>,
    state_change: Condvar,
    file_change: Condvar,
}

#[derive(Default)]
struct State {
    open_files: OpenFiles,
    /// With the LSN of the requests that preceded each.
    syncs: Vec<(Lsn, SyncCallback)>,
    has_released_files: bool,
    /// The guard has not handled all changes that were taken from `open_files`.
    is_sending_changes: bool,
    barriers: Vec<Box<dyn FnOnce() + Send>>,
    write_count: u64,
    /// The indexes of the kernel's writes that the volume has not executed yet.
    pending_writes: BTreeSet<u64>,
    /// Whether the last pass has found changes. The next one probably does, so a commit should wait for it.
    had_dirty_pages: bool,
}

impl Writeback {
    pub fn new(volume: Arc<Volume>) -> Self {
        Self {
            volume,
            state: Mutex::default(),
            state_change: Condvar::new(),
            file_change: Condvar::new(),
        }
    }

    /// Returns the file handle.
    pub fn add_file(&self, number: InodeNumber, file_use: FileUse) -> u64 {
        self.state.lock().open_files.add_file(number, file_use)
    }

    pub fn release_file(&self, handle: u64) {
        let mut state = self.state.lock();
        // The guard's descriptor would keep the space of a deleted file in use.
        if state.open_files.release_file(handle) {
            state.has_released_files = true;
            self.file_change.notify_one();
        }
    }

    /// Calls `callback` once the guard has opened all listed files, or has ended.
    pub fn wait_for_guard(&self, callback: impl FnOnce() + Send + 'static) {
        self.state.lock().barriers.push(Box::new(callback));
        self.file_change.notify_one();
    }

    pub fn read_open_files<T>(&self, read: impl FnOnce(&OpenFiles) -> T) -> T {
        read(&self.state.lock().open_files)
    }

    /// Returns the argument of [`Self::end_write`]. Call it in the order of the kernel's requests.
    pub fn begin_write(&self) -> u64 {
        let state = &mut *self.state.lock();
        state.write_count += 1;
        state.pending_writes.insert(state.write_count);
        state.write_count
    }

    pub fn end_write(&self, index: u64) {
        self.state.lock().pending_writes.remove(&index);
        self.state_change.notify_one();
    }

    /// Calls `callback` once all completed requests, and all earlier changes of mappings, are durable.
    pub fn request_sync(&self, callback: impl FnOnce(RequestResult<()>) + Send + 'static) {
        let (lsn, callback) = (self.volume.get_latest_lsn(), Box::new(callback));
        let mut state = self.state.lock();
        if !state.open_files.may_have_dirty_pages() {
            drop(state);
            return self.volume.finish_sync(lsn, callback);
        }
        state.syncs.push((lsn, callback));
        let should_commit = !state.had_dirty_pages;
        drop(state);
        if should_commit {
            self.volume.wait_for_lsn(lsn, Box::new(drop));
        }
        self.state_change.notify_one();
    }

    /// Runs until the process ends. `socket` leads to the guard.
    pub fn send_file_changes(&self, mut socket: &UnixStream) -> ! {
        loop {
            let mut state = self.state.lock();
            state.is_sending_changes = false;
            let is_idle = |it: &mut State| it.barriers.is_empty() && !it.has_released_files;
            self.file_change.wait_while(&mut state, is_idle);
            let (barriers, changes) =
                (std::mem::take(&mut state.barriers), state.open_files.take_changes());
            (state.has_released_files, state.is_sending_changes) = (false, true);
            drop(state);

            let messages: Vec<Message> = changes.into_iter().map(Message::describe_file).collect();
            // After an error, the guard has ended, so all passes fail.
            _ = (socket.write_all(messages.as_bytes()))
                .and_then(|()| send_request(socket, Message::BARRIER));
            barriers.into_iter().for_each(|callback| callback());
        }
    }

    /// Runs until the process ends. `socket` is another one to the guard.
    pub fn run_passes(&self, socket: &UnixStream) -> ! {
        loop {
            let mut state = self.state.lock();
            self.state_change.wait_while_for(&mut state, |it| it.syncs.is_empty(), PASS_INTERVAL);
            let syncs = std::mem::take(&mut state.syncs);
            let needs_pass = state.open_files.may_have_dirty_pages();
            let needs_barrier = state.is_sending_changes || state.open_files.has_changes();
            drop(state);

            if needs_barrier {
                let (sender, receiver) = sync_channel(1);
                self.wait_for_guard(move || _ = sender.send(()));
                _ = receiver.recv();
            }
            let result = if needs_pass { self.run_pass(socket) } else { Ok(()) };
            for (lsn, callback) in syncs {
                match result {
                    Ok(()) => self.volume.finish_sync(lsn, callback),
                    Err(_) => callback(Err(Errno::EIO)),
                }
            }
        }
    }

    /// Before Linux 6.16, the kernel ends a writeback once it has queued the writes. The guard's reply
    /// follows a request of its own, and thus all writes that the kernel has not delayed.
    fn run_pass(&self, socket: &UnixStream) -> io::Result<()> {
        let first_count = self.state.lock().write_count;
        let (mut message, mut previous_count) = (Message::WRITE_BACK, first_count);
        loop {
            send_request(socket, message)?;
            let mut state = self.state.lock();
            let write_count = state.write_count;
            let is_pending =
                |it: &mut State| it.pending_writes.range(..=write_count).next().is_some();
            self.state_change.wait_while(&mut state, is_pending);
            if write_count - previous_count <= MAX_UNDELAYED_WRITE_COUNT {
                state.had_dirty_pages = write_count > first_count;
                return Ok(());
            }
            (message, previous_count) = (Message::DRAIN_REQUESTS, write_count);
        }
    }
}

/// Returns once the guard has handled `request` and all earlier messages.
fn send_request(mut socket: &UnixStream, request: Message) -> io::Result<()> {
    let mut has_succeeded = [0];
    socket.write_all(request.as_bytes())?;
    socket.read_exact(&mut has_succeeded)?;
    if has_succeeded == [0] { Err(Errno::EIO.into()) } else { Ok(()) }
}
