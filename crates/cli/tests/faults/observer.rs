//! Lists what a server does to one database's files and objects, from outside its process.

use std::{
    fs::File,
    io::{BufRead, BufReader, Seek, SeekFrom},
    mem::MaybeUninit,
    os::fd::OwnedFd,
    path::Path,
};

use pagestore_client::DatabaseId;
use pagestore_fault_runner::observation::{get_cache_directory, list_paths};
use pagestore_local_cluster::Node;
use rustix::{
    fs::inotify::{self, CreateFlags, WatchFlags},
    io::Errno,
};

pub struct Observer {
    database_id: String,
    inotify: OwnedFd,
    /// The watch of the directory that has the directories of all databases.
    root_watch: i32,
    request_log: BufReader<File>,
}

impl Observer {
    pub fn start(server: &Node, request_log_path: &Path, database_id: DatabaseId) -> Self {
        let (root, database_id) = (get_cache_directory(server), database_id.to_string());
        let mut paths = list_paths(&root);
        paths.retain(|path| path.is_dir() && path.to_string_lossy().contains(&database_id));
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).unwrap();
        // Closing a descriptor that was opened earlier changes nothing.
        let flags = WatchFlags::ALL_EVENTS - WatchFlags::CLOSE;
        for path in paths {
            inotify::add_watch(&inotify, path, flags).unwrap();
        }
        let root_watch = inotify::add_watch(&inotify, root, flags).unwrap();
        let mut request_log = BufReader::new(File::open(request_log_path).unwrap());
        request_log.seek(SeekFrom::End(0)).unwrap();
        Self { database_id, inotify, root_watch, request_log }
    }

    /// Returns the inotify events since the last call.
    pub fn take_file_events(&mut self) -> Vec<String> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        let mut events = Vec::new();
        loop {
            let event = match reader.next() {
                Err(Errno::AGAIN) => return events,
                result => result.unwrap(),
            };
            let name = event.file_name().unwrap_or_default().to_string_lossy();
            if event.wd() != self.root_watch || name.contains(&self.database_id) {
                events.push(format!("{:?} {name}", event.events()));
            }
        }
    }

    /// Returns the lines of the object server's request log since the last call.
    pub fn take_object_requests(&mut self) -> Vec<String> {
        let lines = (&mut self.request_log).lines().map(Result::unwrap);
        lines.filter(|line| line.contains(&self.database_id)).collect()
    }
}
