//! The files in which a page server or log server records, every second, what each store must contain.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
};

use bytes::Bytes;
use pagestore_types::{
    ClusterId, LogId,
    envelope::{FormatError, StoredFormat, decode_body},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::{record::Lineage, store_check::SentinelPosition};

/// It has a fixed size below one sector, so it is overwritten in place, also on a full disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct SentinelFile {
    pub cluster_id: ClusterId,
    pub position: SentinelPosition,
    /// The last write sequence of the object server, or 0.
    #[serde(with = "postcard::fixint::le")]
    pub write_sequence: u64,
    /// A `Timestamp` that increases with every write.
    #[serde(with = "postcard::fixint::le")]
    pub write_time: u64,
    /// The checksum of the node's endpoints and bucket names.
    #[serde(with = "postcard::fixint::le")]
    pub location_checksum: u32,
    pub lineage: Lineage,
    /// The version of the catalog head in the last reply to a heartbeat, or 0.
    #[serde(with = "postcard::fixint::le")]
    pub catalog_version: u64,
    pub log_id: LogId,
    /// The store has the entries of `log_id` below this position. 0 for a log server.
    #[serde(with = "postcard::fixint::le")]
    pub log_position: u64,
}

impl StoredFormat for SentinelFile {
    const MAGIC: [u8; 4] = *b"PSSN";
    const FORMAT_VERSION: u32 = 2;

    /// A file of release 0.3.0 has no `write_time`, so it can veto a store but not confirm it.
    fn decode_earlier_version(version: u32, body: &[u8]) -> Option<Result<Self, FormatError>> {
        let convert = |(cluster_id, position, write_sequence)| Self {
            cluster_id,
            position,
            write_sequence: u64::from_le_bytes(write_sequence),
            write_time: 0,
            location_checksum: 0,
            lineage: Lineage::default(),
            catalog_version: 0,
            log_id: LogId(0),
            log_position: 0,
        };
        (version == 1).then(|| decode_body(body).map(convert))
    }
}

/// Where a node keeps its sentinel files, one for each store.
#[derive(Clone, Debug)]
pub enum SentinelFiles {
    Directory(PathBuf),
    /// For simulations. Clones share the files.
    Memory(Arc<Mutex<MemoryFiles>>),
}

#[derive(Clone, Debug, Default)]
pub struct MemoryFiles {
    /// By the index of the store.
    contents: BTreeMap<usize, Bytes>,
    is_read_only: bool,
}

impl Default for SentinelFiles {
    fn default() -> Self {
        Self::Memory(Arc::default())
    }
}

impl SentinelFiles {
    /// Returns an independent copy of files in memory.
    #[must_use]
    pub fn create_snapshot(&self) -> Self {
        match self {
            Self::Memory(files) => Self::Memory(Arc::new(files.lock().clone().into())),
            Self::Directory(_) => self.clone(),
        }
    }

    /// Makes the writes of files in memory fail.
    pub fn set_read_only(&self, is_read_only: bool) {
        if let Self::Memory(files) = self {
            files.lock().is_read_only = is_read_only;
        }
    }

    /// A node may start with an empty disk, so an unreadable file counts as none.
    pub(crate) fn read_file(&self, store_index: usize) -> Option<SentinelFile> {
        let content = match self {
            Self::Directory(directory) => fs::read(get_path(directory, store_index)),
            Self::Memory(files) => Ok(files.lock().contents.get(&store_index)?.to_vec()),
        };
        let result = content.and_then(|it| SentinelFile::decode(&it).map_err(io::Error::other));
        if let Some(error) = result.as_ref().err().filter(|it| it.kind() != ErrorKind::NotFound) {
            tracing::warn!(files = ?self, store_index, %error, "ignoring an unreadable sentinel file");
        }
        result.ok()
    }

    /// Writes on `file_thread`, so that a stuck disk blocks no runtime. That thread holds `guard`, because
    /// it outlives a cancelled call.
    pub(crate) async fn write_file(
        &self,
        store_index: usize,
        content: Bytes,
        file_thread: &FileThread,
        guard: impl Send + 'static,
    ) -> io::Result<()> {
        let path = match self {
            Self::Directory(directory) => get_path(directory, store_index),
            Self::Memory(files) => {
                let mut files = files.lock();
                if files.is_read_only {
                    return Err(ErrorKind::ReadOnlyFilesystem.into());
                }
                files.contents.insert(store_index, content);
                return Ok(());
            }
        };
        let (sender, receiver) = oneshot::channel();
        file_thread.submit_write(Box::new(move |open_file| {
            _ = sender.send(overwrite_file(open_file, &path, &content));
            drop(guard);
        }))?;
        receiver.await.map_err(io::Error::other)?
    }
}

fn get_path(directory: &Path, store_index: usize) -> PathBuf {
    directory.join(format!("store-sentinel-{store_index}"))
}

type FileWrite = Box<dyn FnOnce(&mut Option<File>) + Send>;

/// The thread and the descriptor of one file. Both last from the first write on, so that a later shortage
/// of either does not cost the node its standing as a witness.
#[derive(Default)]
pub(crate) struct FileThread(Mutex<Option<mpsc::Sender<FileWrite>>>);

impl FileThread {
    fn submit_write(&self, write: FileWrite) -> io::Result<()> {
        let mut current_sender = self.0.lock();
        let sender = match current_sender.take() {
            Some(sender) => sender,
            None => {
                let (sender, writes) = mpsc::channel::<FileWrite>();
                thread::Builder::new().name("sentinel-file".into()).spawn(move || {
                    let mut open_file = None;
                    writes.iter().for_each(|write| write(&mut open_file));
                })?;
                sender
            }
        };
        sender.send(write).map_err(|error| io::Error::other(error.to_string()))?;
        *current_sender = Some(sender);
        Ok(())
    }
}

/// `open_file` is replaced after a failure, and once `path` no longer names it.
fn overwrite_file(open_file: &mut Option<File>, path: &Path, content: &[u8]) -> io::Result<()> {
    let get_id = |metadata: io::Result<fs::Metadata>| metadata.ok().map(|it| (it.dev(), it.ino()));
    let file = match open_file.take() {
        Some(file) if get_id(file.metadata()) == get_id(fs::metadata(path)) => file,
        _ => File::options().write(true).create(true).truncate(false).open(path)?,
    };
    let previous_length = file.metadata()?.len();
    file.write_all_at(content, 0)?;
    if previous_length != content.len() as u64 {
        file.set_len(content.len() as u64)?;
        File::open(path.with_file_name("."))?.sync_all()?;
    }
    file.sync_data()?;
    *open_file = Some(file);
    Ok(())
}
