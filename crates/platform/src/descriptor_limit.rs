//! The limit on the open file descriptors of a process.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A table of this length occupies 512 KiB of kernel memory.
const DESCRIPTOR_TABLE_LENGTH: u64 = 65_536;

/// Returns the soft limit on open file descriptors.
pub fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Raises the soft limit on open file descriptors to the hard limit, and returns it.
///
/// It also grows the kernel's descriptor table in one step. In a multi-threaded process each later
/// growth would block `open` and `accept` for an RCU grace period, tens of milliseconds.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let limit = maximum.unwrap_or(u64::MAX);
    let highest_descriptor = limit.min(DESCRIPTOR_TABLE_LENGTH) as i32 - 1;
    drop(rustix::io::fcntl_dupfd_cloexec(std::fs::File::open("/")?, highest_descriptor)?);
    Ok(limit)
}
