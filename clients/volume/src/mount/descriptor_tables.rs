//! Lets the guard keep descriptors for any number of the command's files and processes.
//!
//! `RLIMIT_NOFILE` limits each table of descriptors, and every process of the command has one. So the guard
//! adds tables as it needs them, each with its own threads. The kernel closes them all when the guard ends.
//!
//! Invariant: a descriptor is opened, used and closed only by the threads of its table.

use std::{
    io,
    os::fd::RawFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc::{Sender, channel, sync_channel},
    },
    thread,
};

use nix::{libc, sys::signal::SigSet};
use rustix::io::Errno;

use super::process_tree::list_ids;

type Job = Box<dyn FnOnce() + Send>;

/// A thread of a table. Its jobs run in order.
#[derive(Clone)]
pub struct Worker(Sender<Job>);

impl Worker {
    /// The thread uses the table of the calling thread.
    fn start() -> io::Result<Self> {
        let (sender, receiver) = channel::<Job>();
        thread::Builder::new().spawn(|| receiver.into_iter().for_each(|job| job()))?;
        Ok(Self(sender))
    }

    pub fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        _ = self.0.send(Box::new(job));
    }

    pub fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = sync_channel(1);
        self.spawn_job(move || _ = sender.send(job()));
        receiver.recv().map_err(io::Error::other)?
    }
}

pub struct DescriptorTable {
    /// It opens the descriptors.
    main_worker: Worker,
    /// Its jobs may wait for a commit.
    pub blocking_worker: Worker,
    /// Its jobs wait for nothing.
    pub urgent_worker: Worker,
    /// Before Linux 5.16, `close` needs the lock of the inode, which a sync can hold.
    closing_worker: Worker,
    is_full: AtomicBool,
}

impl DescriptorTable {
    fn create(shared_descriptors: Vec<RawFd>) -> io::Result<Arc<Self>> {
        let main_worker = Worker::start()?;
        let [blocking_worker, urgent_worker, closing_worker] = main_worker.run_job(move || {
            // A signal handler would write to a descriptor of the first table. Later threads inherit the mask.
            SigSet::all().thread_block()?;
            // SAFETY: this thread owns no descriptor, and its jobs use only those of the new table.
            nix::errno::Errno::result(unsafe { libc::unshare(libc::CLONE_FILES) })?;
            for descriptor in Vec::from_iter(list_ids("/proc/thread-self/fd")) {
                if descriptor > libc::STDERR_FILENO && !shared_descriptors.contains(&descriptor) {
                    // SAFETY: the owner of this number uses it in the original table.
                    unsafe { libc::close(descriptor) };
                }
            }
            Ok([Worker::start()?, Worker::start()?, Worker::start()?])
        })?;
        Ok(Arc::new(Self {
            main_worker,
            blocking_worker,
            urgent_worker,
            closing_worker,
            is_full: false.into(),
        }))
    }

    /// Runs `close`, which closes descriptors of this table, in the background.
    pub fn close_descriptors(self: &Arc<Self>, close: impl FnOnce() + Send + 'static) {
        let table = self.clone();
        self.closing_worker.spawn_job(move || {
            close();
            table.is_full.store(false, SeqCst);
        });
    }
}

#[derive(Default)]
pub struct DescriptorTables {
    /// These descriptors of the guard's first table are in all others too.
    shared_descriptors: Vec<RawFd>,
    tables: Vec<Arc<DescriptorTable>>,
}

impl DescriptorTables {
    pub fn new(shared_descriptors: Vec<RawFd>) -> Self {
        Self { shared_descriptors, tables: Vec::new() }
    }

    /// Runs `open` in a table that has room for its descriptors.
    pub fn open_descriptors<T: Send + 'static>(
        &mut self,
        open: impl FnOnce() -> io::Result<T> + Clone + Send + 'static,
    ) -> io::Result<(Arc<DescriptorTable>, T)> {
        for table in self.tables.iter().filter(|table| !table.is_full.load(SeqCst)) {
            match table.main_worker.run_job(open.clone()) {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::MFILE) => {
                    table.is_full.store(true, SeqCst);
                }
                result => return Ok((table.clone(), result?)),
            }
        }
        let table = DescriptorTable::create(self.shared_descriptors.clone())?;
        self.tables.push(table.clone());
        table.main_worker.run_job(open).map(|result| (table, result))
    }
}
