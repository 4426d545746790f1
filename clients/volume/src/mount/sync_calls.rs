//! Makes the command's `sync` and `syncfs` durable, although the kernel passes them to few FUSE mounts.
//!
//! The guard intercepts these calls, and performs an `fsync` first.

use std::{fs::File, io, thread, time::Duration};

use nix::errno::Errno;

use super::{seccomp::SyncCall, tracer::Resumption};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Makes all changes durable, and returns how the caller continues. After an error, it must not.
pub fn perform_sync_call(root_directory: &File, call: SyncCall) -> io::Result<Resumption> {
    let mut has_warned = false;
    loop {
        let Err(error) = root_directory.sync_all() else { return Ok(Resumption::Continue(0)) };
        match (call, error.raw_os_error().map(Errno::from_raw)) {
            (SyncCall::FileSystem, Some(errno)) => return Ok(Resumption::FailSystemCall(errno)),
            // `sync` cannot return an error.
            (SyncCall::All, Some(Errno::ENOSPC)) => {
                if !std::mem::replace(&mut has_warned, true) {
                    eprintln!(
                        "sync waits until the volume has space for the changes of mapped files"
                    );
                }
                thread::sleep(RETRY_INTERVAL);
            }
            _ => return Err(error),
        }
    }
}
