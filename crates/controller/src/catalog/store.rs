//! Writes the catalog's objects.
//!
//! Invariants:
//! - A chunk is uploaded before a head names it.
//! - A head replaces only the head from which it derives. A missing, older or unreadable head is
//!   left as it is.

use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use pagestore_bucket::{BucketError, StoredObject, WriteOutcome};
use pagestore_platform::{Backoff, Environment};
use pagestore_types::{
    ClusterId,
    envelope::{FormatLevel, StoredFormat},
};
use tokio::{sync::watch, time::sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{
    CatalogError, CatalogState, Change, LeaseStart,
    backup::{BackupProgress, run_backups},
    format::{Chunk, ChunkChecksum, ChunkIdentity, ChunkName, ChunkReference, HEAD_KEY, Head},
    reader::{CatalogReader, StoredHead},
};

/// Every commit rewrites the tail, so this bounds its cost: about 30 KB.
const MAX_TAIL_LENGTH: usize = 512;
/// A new snapshot is started once the chunks beyond the last one hold a change per database. Their
/// count is kept within this range.
const EXTRA_CHUNK_COUNTS: RangeInclusive<usize> = 8..=256;
pub(super) const SNAPSHOT_CHUNK_LENGTH: usize = 8192;
/// A write of the head that takes this long is sent a second time, so that one slow request does
/// not end the lease.
const HEDGE_DELAY: Duration = Duration::from_millis(250);

/// The write side of the catalog during one term.
pub(crate) struct CatalogStore {
    reader: CatalogReader,
    backoff: Backoff,
    stored: StoredHead,
    takeover_start_time: LeaseStart,
    next_chunk_sequence: u64,
    snapshot: Option<PendingSnapshot>,
    /// The latest head whose content has changed, and the task that copies it.
    backup: Option<(watch::Sender<Head>, AbortOnDropHandle<()>)>,
    backup_progress: watch::Sender<BackupProgress>,
}

/// A snapshot that is being uploaded while commits continue.
struct PendingSnapshot {
    /// It replaces this many chunks at the start of the head's list.
    replaced_chunk_count: usize,
    upload: AbortOnDropHandle<Vec<ChunkReference>>,
}

impl CatalogStore {
    /// Replaces `stored` by `head`, which describes `state`. That starts the term of `head`, and
    /// fences every earlier leader.
    pub async fn take_over(
        reader: CatalogReader,
        environment: &Environment,
        stored: StoredHead,
        head: Head,
        state: &CatalogState,
    ) -> Result<Self, CatalogError> {
        let cluster_id = Some(reader.cluster_id);
        let head = Head { cluster_id, required_level: state.required_level, ..head };
        let mut store = Self {
            reader: reader.clone(),
            backoff: Backoff::new(
                environment,
                Duration::from_millis(25),
                Duration::from_millis(250),
            ),
            stored,
            takeover_start_time: LeaseStart::read_clocks(environment),
            next_chunk_sequence: 0,
            snapshot: None,
            backup: None,
            backup_progress: watch::Sender::default(),
        };
        store.write_head(head).await?;
        let (sender, heads) = watch::channel(store.stored.head.clone());
        let backoff = Backoff::new(environment, Duration::from_millis(100), Duration::from_secs(5));
        store.record_changed_head();
        let backups = run_backups(reader, heads, store.backup_progress.clone(), backoff);
        let task = AbortOnDropHandle::new(tokio::spawn(backups));
        Ok(Self { backup: Some((sender, task)), ..store })
    }

    /// Returns a time just before the first attempt of the write that began this term.
    pub fn get_takeover_start_time(&self) -> LeaseStart {
        self.takeover_start_time.clone()
    }

    pub fn get_head_version(&self) -> u64 {
        self.stored.head.version
    }

    pub fn get_term(&self) -> u64 {
        self.stored.head.term
    }

    /// Makes `changes`, which lead to `state`, durable. It retries through an outage, so the only
    /// error is [`CatalogError::Superseded`].
    pub async fn commit(
        &mut self,
        changes: Vec<Change>,
        state: &CatalogState,
    ) -> Result<(), CatalogError> {
        let required_level = state.required_level;
        let mut head = Head { required_level, ..self.stored.head.clone() };
        let mut is_renewal = changes.is_empty();
        head.tail.extend(changes);
        if head.tail.len() > MAX_TAIL_LENGTH {
            let tail = std::mem::take(&mut head.tail);
            head.chunks.extend(self.upload_chunks(required_level, tail).await);
            let record_count = state.databases.len() + state.deleted.count_records();
            let extra_chunk_count = (record_count / MAX_TAIL_LENGTH)
                .clamp(*EXTRA_CHUNK_COUNTS.start(), *EXTRA_CHUNK_COUNTS.end());
            let max_chunk_count = record_count / SNAPSHOT_CHUNK_LENGTH + extra_chunk_count;
            if head.chunks.len() > max_chunk_count && self.snapshot.is_none() {
                let upload = tokio::spawn(
                    self.upload_chunks(required_level, state.iter_snapshot().collect()),
                );
                self.snapshot = Some(PendingSnapshot {
                    replaced_chunk_count: head.chunks.len(),
                    upload: AbortOnDropHandle::new(upload),
                });
            }
        }
        if let Some(snapshot) = self.snapshot.take_if(|snapshot| snapshot.upload.is_finished()) {
            let chunks =
                snapshot.upload.await.expect("the upload is not aborted and does not panic");
            head.chunks.splice(..snapshot.replaced_chunk_count, chunks);
            is_renewal = false;
        }
        self.write_head(head).await?;
        if !is_renewal && let Some((sender, _)) = &self.backup {
            self.record_changed_head();
            sender.send_replace(self.stored.head.clone());
        }
        Ok(())
    }

    fn record_changed_head(&self) {
        let version = self.stored.head.version;
        self.backup_progress.send_modify(|progress| progress.changed_version = version);
    }

    pub(super) fn subscribe_to_backups(&self) -> watch::Receiver<BackupProgress> {
        self.backup_progress.subscribe()
    }

    /// Lets a standby take over without waiting for the lease to expire.
    pub async fn resign(mut self) -> Result<(), CatalogError> {
        self.write_head(Head { leader: None, ..self.stored.head.clone() }).await
    }

    /// Allocates the names at once, so that a head always lists its chunks in name order.
    fn upload_chunks(
        &mut self,
        format_level: FormatLevel,
        changes: Vec<Change>,
    ) -> impl Future<Output = Vec<ChunkReference>> + use<> {
        let first_name = ChunkName { term: self.get_term(), sequence: self.next_chunk_sequence };
        self.next_chunk_sequence += changes.len().div_ceil(SNAPSHOT_CHUNK_LENGTH) as u64;
        let (CatalogReader { bucket, cluster_id }, mut backoff) =
            (self.reader.clone(), self.backoff.clone());
        async move {
            let mut references = Vec::new();
            for (reference, content) in
                encode_chunks(cluster_id, format_level, first_name, &changes)
            {
                while let Err(error) = bucket.put(&reference.name.get_key(), content.clone()).await
                {
                    tracing::warn!(%error, "cannot upload a catalog chunk");
                    backoff.sleep().await;
                }
                references.push(reference);
            }
            references
        }
    }

    /// Resends identical bytes until they are stored or another controller has taken over. It also
    /// waits for a damaged head, because a store can come back with its data.
    async fn write_head(&mut self, mut head: Head) -> Result<(), CatalogError> {
        head.version += 1;
        let content = head.encode();
        loop {
            let hedge = async {
                sleep(HEDGE_DELAY).await;
                self.send_head(&content).await
            };
            let outcome = tokio::select! {
                biased;
                outcome = self.send_head(&content) => outcome,
                outcome = hedge => outcome,
            };
            match outcome {
                Ok(WriteOutcome::Written(version)) => {
                    self.stored = StoredHead { head, object_version: Some(version) };
                    self.backoff.reset();
                    return Ok(());
                }
                Ok(WriteOutcome::Conflict(object)) => match self.resolve_conflict(object) {
                    Err(error @ CatalogError::Damaged { .. }) => {
                        tracing::error!(%error, "cannot write the catalog head");
                    }
                    result => result?,
                },
                Err(error) => tracing::warn!(%error, "cannot write the catalog head"),
            }
            self.backoff.sleep().await;
        }
    }

    async fn send_head(&self, content: &Bytes) -> Result<WriteOutcome, BucketError> {
        let bucket = &self.reader.bucket;
        match &self.stored.object_version {
            Some(expected) => bucket.replace(HEAD_KEY, expected, content.clone()).await,
            None => bucket.create(HEAD_KEY, content.clone()).await,
        }
    }

    /// Succeeds if `object` is the expected head under a new object version, as after a restore.
    fn resolve_conflict(&mut self, object: Option<StoredObject>) -> Result<(), CatalogError> {
        let object = object.ok_or_else(|| CatalogError::missing(HEAD_KEY))?;
        if object.content == self.stored.head.encode() {
            self.stored.object_version = Some(object.version);
            return Ok(());
        }
        let actual = self.reader.decode_head(HEAD_KEY, &object.content)?;
        check_head_version(&actual, self.stored.head.version)?;
        Err(CatalogError::Superseded)
    }
}

/// Fails if `head` is older than one that this process has read or written.
pub(super) fn check_head_version(head: &Head, known_version: u64) -> Result<(), CatalogError> {
    if head.version < known_version {
        let reason = format!("it has version {}, but had version {known_version}", head.version);
        return Err(CatalogError::damaged(HEAD_KEY, reason));
    }
    Ok(())
}

/// Splits `changes` into chunks with consecutive names.
pub(super) fn encode_chunks(
    cluster_id: ClusterId,
    format_level: FormatLevel,
    first_name: ChunkName,
    changes: &[Change],
) -> impl Iterator<Item = (ChunkReference, Bytes)> {
    let parts = (first_name.sequence..).zip(changes.chunks(SNAPSHOT_CHUNK_LENGTH));
    parts.map(move |(sequence, part)| {
        let name = ChunkName { sequence, ..first_name };
        let identity = Some(ChunkIdentity { cluster_id, name });
        let content = Chunk { format_level, identity, changes: part.to_vec() }.encode();
        (ChunkReference { name, checksum: Some(ChunkChecksum::extract(&content)) }, content)
    })
}
