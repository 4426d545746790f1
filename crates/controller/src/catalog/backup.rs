//! Keeps a second copy of the catalog, and deletes obsolete chunks. No commit waits for either, but
//! the reply to a change of a setting that only the catalog has waits for the copy, or for a record
//! that the copy lags.
//!
//! The copy proves that an older head is outdated, and `pagestore cluster recover` restores from it.
//!
//! Invariants:
//! - Only committed heads and verified chunks are copied, each under a key that never has other
//!   content.
//! - Every head derives from its predecessor, so a chunk that is older than every chunk of a
//!   committed head is never named again. Only such chunks are deleted, and only once that head
//!   and its chunks have been copied.

use std::{collections::BTreeSet, time::Duration};

use pagestore_bucket::{Bucket, BucketError};
use pagestore_platform::Backoff;
use pagestore_types::envelope::StoredFormat;
use tokio::{sync::watch, time::sleep};

use super::{
    Catalog, CatalogError,
    format::{BACKUP_PREFIX, CHUNK_PREFIX, ChunkName, Head, parse_backup_version},
    reader::CatalogReader,
};

/// Earlier copies of the head are deleted together once there are this many.
const MAX_BACKUP_HEAD_COUNT: usize = 16;

/// Has an empty object for each version of the head that was acknowledged before it had a copy.
const LAG_PREFIX: &str = "catalog-lag/";
const BACKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// The versions of two heads.
#[derive(Clone, Copy, Default)]
pub(super) struct BackupProgress {
    /// The latest whose content has changed.
    pub changed_version: u64,
    pub copied_version: u64,
}

struct BackupWriter {
    reader: CatalogReader,
    progress: watch::Sender<BackupProgress>,
    /// The keys under [`BACKUP_PREFIX`] that are known to exist.
    stored_keys: BTreeSet<String>,
    head_count: usize,
    /// Chunks below this name have been deleted.
    oldest_chunk: Option<ChunkName>,
}

impl Catalog {
    /// Returns once the loss of the head cannot undo a transaction that has returned, unless its
    /// recovery reports that.
    pub async fn ensure_backup_or_record_lag(&self, bucket: &Bucket) {
        let Some(progress) = self.backup_progress.get() else { return };
        let key = format!("{LAG_PREFIX}{:016x}", progress.borrow().changed_version);
        let record_lag = async {
            sleep(BACKUP_TIMEOUT).await;
            while let Err(error) = bucket.put(&key, "").await {
                tracing::warn!(%error, "cannot record that the backup of the catalog lags");
                sleep(BACKUP_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            () = self.wait_for_backup() => {}
            () = record_lag => {}
        }
    }
}

/// Returns whether a setting was acknowledged in a later head than that with `version`.
pub(super) async fn lacks_acknowledged_setting(
    bucket: &Bucket,
    version: u64,
) -> Result<bool, BucketError> {
    let key = format!("{LAG_PREFIX}{version:016x}");
    Ok(bucket.list(LAG_PREFIX).await?.iter().any(|object| object.key > key))
}

/// Copies the latest value of `heads` until its sender is dropped.
pub(super) async fn run_backups(
    reader: CatalogReader,
    mut heads: watch::Receiver<Head>,
    progress: watch::Sender<BackupProgress>,
    mut backoff: Backoff,
) {
    let mut writer = BackupWriter {
        reader,
        progress,
        stored_keys: BTreeSet::new(),
        head_count: 0,
        oldest_chunk: None,
    };
    loop {
        let head = heads.borrow_and_update().clone();
        if let Err(error) = writer.copy_catalog(&head).await {
            tracing::warn!(%error, "cannot update the backup of the catalog");
            backoff.sleep().await;
        } else if heads.changed().await.is_ok() {
            backoff.reset();
        } else {
            return;
        }
    }
}

impl BackupWriter {
    async fn copy_catalog(&mut self, head: &Head) -> Result<(), CatalogError> {
        let bucket = &self.reader.bucket;
        bucket.put(&head.get_backup_key(), head.encode()).await?;
        self.progress.send_modify(|progress| progress.copied_version = head.version);
        if self.head_count.is_multiple_of(MAX_BACKUP_HEAD_COUNT) {
            let is_obsolete =
                |key: &str| parse_backup_version(key).is_some_and(|version| version < head.version);
            self.stored_keys = self.delete_objects(BACKUP_PREFIX, is_obsolete).await?;
        }
        self.head_count += 1;

        for &reference in &head.chunks {
            let backup_key = reference.name.get_backup_key();
            if !self.stored_keys.contains(&backup_key) {
                let chunk = self.reader.read_chunk(reference.name.get_key(), reference).await?;
                bucket.put(&backup_key, chunk.content).await?;
                self.stored_keys.insert(backup_key);
            }
        }

        let oldest_chunk = head.chunks.first().map(|reference| reference.name);
        if oldest_chunk > self.oldest_chunk {
            let is_obsolete =
                |key: &str| ChunkName::parse(key).is_some_and(|name| Some(name) < oldest_chunk);
            self.delete_objects(CHUNK_PREFIX, is_obsolete).await?;
            self.delete_objects(BACKUP_PREFIX, is_obsolete).await?;
            self.oldest_chunk = oldest_chunk;
        }
        Ok(())
    }

    /// Returns the keys that remain under `prefix`.
    async fn delete_objects(
        &self,
        prefix: &str,
        is_obsolete: impl Fn(&str) -> bool,
    ) -> Result<BTreeSet<String>, BucketError> {
        let keys = self.reader.bucket.list(prefix).await?.into_iter().map(|object| object.key);
        let (obsolete_keys, other_keys): (Vec<_>, _) = keys.partition(|key| is_obsolete(key));
        self.reader.bucket.delete(&obsolete_keys).await?;
        Ok(other_keys.into_iter().collect())
    }
}
