//! The limit on the open file descriptors of a process.

use std::{io, os::fd::OwnedFd};

use rustix::{
    io::Errno,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};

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
    match open_highest_descriptor(limit) {
        // If that descriptor is in use, the table has its length already.
        Err(error) if Errno::from_io_error(&error) != Some(Errno::MFILE) => Err(error),
        _ => Ok(limit),
    }
}

fn open_highest_descriptor(limit: u64) -> io::Result<OwnedFd> {
    let highest_descriptor = limit.min(DESCRIPTOR_TABLE_LENGTH) as i32 - 1;
    Ok(rustix::io::fcntl_dupfd_cloexec(std::fs::File::open("/")?, highest_descriptor)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_is_raised_while_another_thread_holds_the_highest_descriptor() {
        let limit = raise_descriptor_limit().unwrap();
        let _descriptor = open_highest_descriptor(limit).unwrap();
        assert_eq!(raise_descriptor_limit().unwrap(), limit);
    }
}
