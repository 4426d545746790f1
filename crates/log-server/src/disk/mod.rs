//! The data directory of a log server. Unlike a page server's cache, every write is durable.

mod simulated;
mod system;

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

pub use self::{simulated::SimulatedJournalDisk, system::SystemJournalDisk};

/// A flat directory. Writes are padded to a multiple of 4,096 bytes. A write that is interrupted
/// leaves the old or the new content in each sector of 512 bytes.
#[async_trait]
pub trait JournalDisk: Send + Sync {
    async fn list_files(&self) -> io::Result<Vec<String>>;

    async fn read_file(&self, name: &str) -> io::Result<Bytes>;

    /// Creates a file or overwrites its start, and syncs it.
    async fn write_file(&self, name: &str, content: Bytes) -> io::Result<()>;

    /// Overwrites blocks of an existing file, and syncs them. It may block the calling thread,
    /// which saves two wake-ups per commit.
    async fn write_batch(&self, name: &str, offset: usize, content: &[u8]) -> io::Result<()>;

    async fn remove_file(&self, name: &str) -> io::Result<()>;
}
