//! Faults of a server's local disk.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use pagestore_local_cluster::Node;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tokio::time::sleep;

use crate::observation::{get_cache_directory, list_paths};

const MAX_CORRUPTED_FILE_COUNT: usize = 32;

/// Restarts `server` on the disk that it had `age` earlier.
pub(super) async fn restore_old_disk(server: &Node, age: Duration) -> Result<()> {
    let directory = server.get_data_directory();
    let copy_directory = directory.with_extension("copy");
    fs::create_dir(&copy_directory)?;
    for path in list_paths(directory) {
        let copy_path = copy_directory.join(path.strip_prefix(directory)?);
        // The server may remove any path meanwhile.
        let _ = if path.is_dir() {
            fs::create_dir(copy_path)
        } else {
            fs::copy(path, copy_path).map(drop)
        };
    }
    sleep(age).await;
    server.kill().await?;
    server.erase_disk()?;
    fs::rename(copy_directory, directory)?;
    Ok(server.start().await?)
}

/// Makes every write beyond the first block of a file fail, those of log lines included. Unlike a
/// small file system, a file size limit needs no privilege.
pub(super) async fn refuse_writes(server: &Node, duration: Duration) -> Result<()> {
    let pid = server.get_pid().and_then(|pid| Pid::from_raw(pid as i32));
    let pid = pid.context("the server is not running")?;
    let limit = Rlimit { current: Some(4096), ..getrlimit(Resource::Fsize) };
    let original_limit = prlimit(Some(pid), Resource::Fsize, limit)?;
    sleep(duration).await;
    prlimit(Some(pid), Resource::Fsize, original_limit)?;
    Ok(())
}

/// Flips one bit in each of several files. Returns whether there was any.
pub(super) fn corrupt_local_files(server: &Node, random: &mut StdRng) -> bool {
    let mut paths = list_paths(&get_cache_directory(server));
    paths.retain(|path| path.is_file());
    let chosen_paths = paths.choose_multiple(random, MAX_CORRUPTED_FILE_COUNT);
    chosen_paths.filter(|path| flip_bit(path, random).is_ok()).count() > 0
}

fn flip_bit(path: &Path, random: &mut StdRng) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let offset = random.random_range(0..file.metadata()?.len().max(1));
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << random.random_range(0..8))], offset)
}
