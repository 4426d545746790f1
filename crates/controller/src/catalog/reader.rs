//! Reads the catalog's objects, and accepts only those that prove their identity.

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagestore_bucket::{Bucket, ObjectVersion};
use pagestore_types::{ClusterId, envelope::StoredFormat};

use super::{
    CatalogError, CatalogState, Change,
    format::{Chunk, ChunkChecksum, ChunkReference, HEAD_KEY, Head},
};

const LOAD_CONCURRENCY: usize = 32;

#[derive(Clone, Debug, Default)]
pub(crate) struct StoredHead {
    pub head: Head,
    /// `None` if the object does not exist.
    pub object_version: Option<ObjectVersion>,
}

pub(crate) struct VerifiedChunk {
    pub content: Bytes,
    pub changes: Vec<Change>,
}

#[derive(Clone)]
pub(crate) struct CatalogReader {
    pub bucket: Bucket,
    pub cluster_id: ClusterId,
}

impl CatalogReader {
    pub async fn read_head(&self, key: &str) -> Result<StoredHead, CatalogError> {
        let Some(object) = self.bucket.get(key).await? else { return Ok(StoredHead::default()) };
        let head = self.decode_head(key, &object.content)?;
        Ok(StoredHead { head, object_version: Some(object.version) })
    }

    pub fn decode_head(&self, key: &str, content: &[u8]) -> Result<Head, CatalogError> {
        let head =
            Head::decode(content).map_err(|error| CatalogError::from_format_error(key, error))?;
        self.check_cluster_id(key, head.cluster_id).map(|()| head)
    }

    /// Reads the chunk of `reference` from `key`, which is its own key or that of its backup.
    pub async fn read_chunk(
        &self,
        key: String,
        reference: ChunkReference,
    ) -> Result<VerifiedChunk, CatalogError> {
        let content =
            self.bucket.get(&key).await?.ok_or_else(|| CatalogError::missing(&key))?.content;
        let Chunk { identity, changes, .. } = Chunk::decode(&content)
            .map_err(|error| CatalogError::from_format_error(&key, error))?;
        self.check_cluster_id(&key, identity.map(|identity| identity.cluster_id))?;
        if let Some(identity) = identity.filter(|identity| identity.name != reference.name) {
            let reason = format!("it has the content of {}", identity.name.get_key());
            return Err(CatalogError::damaged(key, reason));
        }
        if reference.checksum.is_some_and(|expected| expected != ChunkChecksum::extract(&content)) {
            return Err(CatalogError::damaged(key, "its checksum differs from that in the head"));
        }
        Ok(VerifiedChunk { content, changes })
    }

    /// Yields the chunks in the order of `references`.
    pub fn read_chunks(
        &self,
        references: Vec<ChunkReference>,
    ) -> impl Stream<Item = Result<VerifiedChunk, CatalogError>> + Unpin {
        stream::iter(references)
            .map(|reference| self.read_chunk(reference.name.get_key(), reference))
            .buffered(LOAD_CONCURRENCY)
    }

    /// Returns the catalog that `head` describes, and adds the checksums that version 1 lacks.
    pub async fn load_state(&self, head: &mut Head) -> Result<CatalogState, CatalogError> {
        let mut state = CatalogState::default();
        let mut chunks = self.read_chunks(head.chunks.clone());
        for reference in &mut head.chunks {
            let chunk = chunks.try_next().await?.expect("there is one result per reference");
            reference.checksum = Some(ChunkChecksum::extract(&chunk.content));
            chunk.changes.into_iter().for_each(|change| state.apply(change));
        }
        head.tail.iter().for_each(|change| state.apply(change.clone()));
        Ok(state)
    }

    /// Returns whether the stored head is no longer `stored`. If so, what was concluded from
    /// `stored` and from other objects is void.
    pub async fn has_head_changed(&self, stored: &StoredHead) -> Result<bool, CatalogError> {
        Ok(self.read_head(HEAD_KEY).await?.object_version != stored.object_version)
    }

    fn check_cluster_id(&self, key: &str, actual: Option<ClusterId>) -> Result<(), CatalogError> {
        match actual {
            Some(actual) if actual != self.cluster_id => Err(CatalogError::damaged(
                key,
                format!("it belongs to cluster {actual}, not to {}", self.cluster_id),
            )),
            _ => Ok(()),
        }
    }
}

/// Returns the addresses of the servers that the stored catalog lists as running.
pub(crate) async fn list_server_addresses(
    bucket: &Bucket,
    cluster_id: ClusterId,
) -> Result<Vec<String>, CatalogError> {
    let reader = CatalogReader { bucket: bucket.clone(), cluster_id };
    let state =
        reader.load_state(&mut reader.read_head(super::format::HEAD_KEY).await?.head).await?;
    Ok(state.servers.values().filter(|it| !it.is_down()).map(|it| it.address.clone()).collect())
}
