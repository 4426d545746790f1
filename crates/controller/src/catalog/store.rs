//! Reads and writes the catalog's objects.
//!
//! Invariants:
//! - A chunk is uploaded before a head names it.
//! - Every head derives from its predecessor, so a chunk that is older than every chunk of a
//!   committed head is never named again. Only such chunks are deleted.

use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::{Bucket, BucketError, ObjectVersion, WriteOutcome};
use pagestore_platform::Backoff;
use pagestore_types::envelope::{FormatError, StoredFormat};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{
    CatalogState, Change,
    format::{CHUNK_PREFIX, Chunk, ChunkName, HEAD_KEY, Head, LeaderIdentity},
};

/// Every commit rewrites the tail, so this bounds its cost: about 30 KB.
const MAX_TAIL_LENGTH: usize = 512;
/// A new snapshot is started once the chunks beyond the last one hold a change per database. Their
/// count is kept within this range.
const EXTRA_CHUNK_COUNTS: RangeInclusive<usize> = 8..=256;
const SNAPSHOT_CHUNK_LENGTH: usize = 8192;
const LOAD_CONCURRENCY: usize = 32;

#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error("catalog object {key} cannot be read: {source}")]
    Corrupt { key: String, source: FormatError },
    #[error("catalog chunk {key} does not exist")]
    MissingChunk { key: String },
    #[error("another controller has written the catalog")]
    Superseded,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct StoredHead {
    pub head: Head,
    /// `None` before the first controller has started.
    object_version: Option<ObjectVersion>,
}

pub(crate) async fn read_head(bucket: &Bucket) -> Result<StoredHead, CatalogError> {
    let Some(object) = bucket.get(HEAD_KEY).await? else { return Ok(StoredHead::default()) };
    let head = Head::decode(&object.content)
        .map_err(|source| CatalogError::Corrupt { key: HEAD_KEY.into(), source })?;
    Ok(StoredHead { head, object_version: Some(object.version) })
}

async fn read_chunk(bucket: &Bucket, name: ChunkName) -> Result<Chunk, CatalogError> {
    let key = name.get_key();
    let Some(object) = bucket.get(&key).await? else {
        return Err(CatalogError::MissingChunk { key });
    };
    Chunk::decode(&object.content).map_err(|source| CatalogError::Corrupt { key, source })
}

/// The write side of the catalog during one term.
pub(crate) struct CatalogStore {
    bucket: Bucket,
    backoff: Backoff,
    stored: StoredHead,
    takeover_start_time: Instant,
    next_chunk_sequence: u64,
    snapshot: Option<PendingSnapshot>,
    cleanup: Option<AbortOnDropHandle<()>>,
}

/// A snapshot that is being uploaded while commits continue.
struct PendingSnapshot {
    /// It replaces this many chunks at the start of the head's list.
    replaced_chunk_count: usize,
    upload: AbortOnDropHandle<Vec<ChunkName>>,
}

impl CatalogStore {
    /// Loads the catalog of `stored` and starts the next term, which fences every earlier leader.
    pub async fn take_over(
        bucket: Bucket,
        backoff: Backoff,
        stored: StoredHead,
        leader: LeaderIdentity,
    ) -> Result<(Self, CatalogState), CatalogError> {
        let mut state = CatalogState::default();
        let requests: Vec<_> =
            stored.head.chunks.iter().map(|&name| read_chunk(&bucket, name)).collect();
        let mut chunks = stream::iter(requests).buffered(LOAD_CONCURRENCY);
        while let Some(Chunk(changes)) = chunks.try_next().await? {
            changes.into_iter().for_each(|change| state.apply(change));
        }
        drop(chunks);
        stored.head.tail.iter().for_each(|change| state.apply(change.clone()));

        let head = Head { term: stored.head.term + 1, leader: Some(leader), ..stored.head.clone() };
        let mut store = Self {
            bucket,
            backoff,
            stored,
            takeover_start_time: Instant::now(),
            next_chunk_sequence: 0,
            snapshot: None,
            cleanup: None,
        };
        store.write_head(head).await?;
        Ok((store, state))
    }

    /// Returns a time just before the first attempt of the write that began this term.
    pub fn get_takeover_start_time(&self) -> Instant {
        self.takeover_start_time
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
        let mut head = self.stored.head.clone();
        head.tail.extend(changes);
        if head.tail.len() > MAX_TAIL_LENGTH {
            let tail = std::mem::take(&mut head.tail);
            head.chunks.extend(self.upload_chunks(tail).await);
            let extra_chunk_count = (state.databases.len() / MAX_TAIL_LENGTH)
                .clamp(*EXTRA_CHUNK_COUNTS.start(), *EXTRA_CHUNK_COUNTS.end());
            let max_chunk_count = state.databases.len() / SNAPSHOT_CHUNK_LENGTH + extra_chunk_count;
            if head.chunks.len() > max_chunk_count && self.snapshot.is_none() {
                let upload = tokio::spawn(self.upload_chunks(state.iter_snapshot().collect()));
                self.snapshot = Some(PendingSnapshot {
                    replaced_chunk_count: head.chunks.len(),
                    upload: AbortOnDropHandle::new(upload),
                });
            }
        }
        let Some(snapshot) = self.snapshot.take_if(|snapshot| snapshot.upload.is_finished()) else {
            return self.write_head(head).await;
        };
        let names = snapshot.upload.await.expect("the upload is not aborted and does not panic");
        head.chunks.splice(..snapshot.replaced_chunk_count, names);
        let oldest_name = head.chunks[0];
        self.write_head(head).await?;
        let bucket = self.bucket.clone();
        self.cleanup = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            if let Err(error) = delete_chunks_before(&bucket, oldest_name).await {
                tracing::warn!(%error, "obsolete catalog chunks remain until the next snapshot");
            }
        })));
        Ok(())
    }

    /// Lets a standby take over without waiting for the lease to expire.
    pub async fn resign(mut self) -> Result<(), CatalogError> {
        self.write_head(Head { leader: None, ..self.stored.head.clone() }).await
    }

    /// Allocates the names at once, so that a head always lists its chunks in name order.
    fn upload_chunks(
        &mut self,
        changes: Vec<Change>,
    ) -> impl Future<Output = Vec<ChunkName>> + use<> {
        let (term, first_sequence) = (self.get_term(), self.next_chunk_sequence);
        self.next_chunk_sequence += changes.len().div_ceil(SNAPSHOT_CHUNK_LENGTH) as u64;
        let (bucket, mut backoff) = (self.bucket.clone(), self.backoff.clone());
        async move {
            let mut names = Vec::new();
            for (sequence, part) in (first_sequence..).zip(changes.chunks(SNAPSHOT_CHUNK_LENGTH)) {
                let name = ChunkName { term, sequence };
                let content = Chunk(part.to_vec()).encode();
                while let Err(error) = bucket.put(&name.get_key(), content.clone()).await {
                    tracing::warn!(%error, "cannot upload a catalog chunk");
                    backoff.sleep().await;
                }
                names.push(name);
            }
            names
        }
    }

    /// Resends identical bytes until the outcome is known.
    async fn write_head(&mut self, mut head: Head) -> Result<(), CatalogError> {
        head.version += 1;
        let content = head.encode();
        loop {
            let outcome = match &self.stored.object_version {
                Some(expected) => self.bucket.replace(HEAD_KEY, expected, content.clone()).await,
                None => self.bucket.create(HEAD_KEY, content.clone()).await,
            };
            match outcome {
                Ok(WriteOutcome::Written(version)) => {
                    self.stored = StoredHead { head, object_version: Some(version) };
                    self.backoff.reset();
                    return Ok(());
                }
                Ok(WriteOutcome::Conflict(_)) => return Err(CatalogError::Superseded),
                Err(error) => tracing::warn!(%error, "cannot write the catalog head"),
            }
            self.backoff.sleep().await;
        }
    }
}

async fn delete_chunks_before(bucket: &Bucket, name: ChunkName) -> Result<(), BucketError> {
    let end_key = name.get_key();
    let objects = bucket.list(CHUNK_PREFIX).await?;
    let keys = objects.into_iter().map(|object| object.key).filter(|key| *key < end_key);
    bucket.delete(&keys.collect::<Vec<_>>()).await
}
