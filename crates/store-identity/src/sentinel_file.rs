//! Keeps a node's last sentinel of each third-party store, or its last write sequence of each object
//! server, in its data directory, so that its next process refuses an older copy even if no other node runs.
//!
//! A process deletes a sentinel only after two later ones have become current, and a sweep leaves a
//! tombstone. The original store therefore satisfies every file, also one from an old disk.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
};

use pagestore_bucket::{BucketError, RequestKind, Result};
use pagestore_types::{ClusterId, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

use crate::{
    identity::{CheckedStore, StoreIdentity},
    keys::CLUSTER_KEY,
    sentinel::{format_process_prefix, format_tombstone_key},
};

/// The index of the store follows it.
const FILE_PREFIX: &str = "store-sentinel-";

/// It has a fixed size below one sector, so it is overwritten in place, also on a full disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct SentinelRecord {
    pub cluster_id: ClusterId,
    #[serde(with = "postcard::fixint::le")]
    pub process_id: u64,
    /// 0 if the process had no sentinel, as with the object server.
    #[serde(with = "postcard::fixint::le")]
    pub current_number: u64,
    /// The renewals after `current_number` up to this one have failed, and may be in another store.
    /// So may the next one, if the process has ended during it.
    #[serde(with = "postcard::fixint::le")]
    pub last_written_number: u64,
    #[serde(with = "postcard::fixint::le")]
    pub write_sequence: u64,
    /// 0 unless the store is an object server that reports it.
    #[serde(with = "postcard::fixint::le")]
    pub directory_location: u64,
}

impl StoredFormat for SentinelRecord {
    const MAGIC: [u8; 4] = *b"PSSN";
    const FORMAT_VERSION: u32 = 1;
}

impl StoreIdentity {
    /// Makes the start-up check refuse a store that is older than the sentinel files in
    /// `data_directory`, and [`Self::maintain_sentinels`] update them.
    pub fn set_data_directory(&self, data_directory: &Path) {
        for (index, store) in self.stores.iter().enumerate() {
            let path = data_directory.join(format!("{FILE_PREFIX}{index}"));
            store.history.sentinels.file_path.get_or_init(|| path);
        }
    }
}

impl CheckedStore {
    /// A node refuses the data directory of another cluster itself, so such a record is ignored.
    fn read_sentinel_file(&self, cluster_id: ClusterId) -> Option<(&Path, SentinelRecord)> {
        let path = self.history.sentinels.file_path.get()?;
        Some((path, read_record(path).filter(|record| record.cluster_id == cluster_id)?))
    }

    /// Fails if the object server refuses the write sequence in this node's file. `self` must be a
    /// handle of a single store.
    pub(crate) async fn check_recorded_sequence(&self, cluster_id: ClusterId) -> Result<()> {
        let state = &self.history.state;
        if state.get_write_sequence() == 0
            && let Some((_, record)) = self.read_sentinel_file(cluster_id)
            && record.directory_location != 0
        {
            let node = self.history.sentinels.describe_node();
            state.recorded_sequence.get_or_init(|| {
                format!("{},{},{node}", record.write_sequence, record.directory_location)
            });
            self.bucket.create_bound_handle(cluster_id).get(CLUSTER_KEY).await?;
        }
        Ok(())
    }

    /// Fails, and stores a refusal for other starting nodes, if the store has neither the sentinel
    /// in this node's file nor a successor. `self` must be a handle of a single store.
    pub(crate) async fn check_sentinel_file(&self, cluster_id: ClusterId) -> Result<()> {
        let file = self.read_sentinel_file(cluster_id);
        let Some((path, record)) = file.filter(|(_, record)| record.current_number > 0) else {
            return Ok(());
        };
        let is_proof = |key: &str| {
            let number = key.rsplit('/').next().and_then(|it| u64::from_str_radix(it, 16).ok());
            number.is_some_and(|it| {
                it == record.current_number || it > record.last_written_number + 1
            })
        };
        let key = format_process_prefix(record.process_id);
        // A sweep stores the tombstone first, so this order finds one of the two.
        for prefix in [&key, &format_tombstone_key(&key)] {
            if self.bucket.list(prefix).await?.iter().any(|object| is_proof(&object.key)) {
                return Ok(());
            }
        }
        self.store_refusal(cluster_id, &key).await;
        let reason = format!(
            "the store lacks the data of cluster {cluster_id}: it is older than {path:?} records; \
             start the store on the right disk or, {RESTORE_ADVICE}"
        );
        Err(BucketError::Unavailable { kind: RequestKind::List, key, reason })
    }
}

/// The end of each error about an older store.
pub const RESTORE_ADVICE: &str = "after restoring a backup or losing a bucket, stop all \
    nodes, including the log servers, delete the files store-sentinel-* in their data directories, \
    and then start them; if the store is right and a node has used another copy, stop only that \
    node, delete its files store-sentinel-* if it has any, and start it";

/// Returns the kernel's host name with its line feed, or an empty string.
pub fn read_host_name() -> String {
    fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default()
}

/// Writes on a thread of its own, so that a stuck disk delays no renewal.
#[derive(Default)]
pub(crate) struct SentinelFileWriter {
    write: Option<io::Result<JoinHandle<io::Result<()>>>>,
    has_failed: bool,
}

impl SentinelFileWriter {
    /// Does nothing while the previous write is running.
    pub fn start_write(&mut self, path: PathBuf, record: SentinelRecord) {
        if matches!(&self.write, Some(Ok(thread)) if !thread.is_finished()) {
            return;
        }
        if let Some(write) = self.write.take() {
            let result = write.and_then(|thread| thread.join().expect("the write does not panic"));
            if let (Err(error), false) = (&result, self.has_failed) {
                tracing::warn!(?path, %error, "cannot write the sentinel file");
            }
            self.has_failed = result.is_err();
        }
        let builder = thread::Builder::new().name("sentinel-file".into());
        self.write = Some(builder.spawn(move || write_record(&path, &record)));
    }
}

fn write_record(path: &Path, record: &SentinelRecord) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    let (content, previous_length) = (record.encode(), file.metadata()?.len());
    file.write_all_at(&content, 0)?;
    if previous_length != content.len() as u64 {
        file.set_len(content.len() as u64)?;
        File::open(path.with_file_name("."))?.sync_all()?;
    }
    file.sync_data()
}

/// A node may start with an empty disk, so an unreadable file counts as none.
fn read_record(path: &Path) -> Option<SentinelRecord> {
    let decode = |content: Vec<u8>| SentinelRecord::decode(&content).map_err(io::Error::other);
    let result = fs::read(path).and_then(decode);
    if let Some(error) = result.as_ref().err().filter(|it| it.kind() != ErrorKind::NotFound) {
        tracing::warn!(?path, %error, "ignoring an unreadable sentinel file");
    }
    result.ok()
}
