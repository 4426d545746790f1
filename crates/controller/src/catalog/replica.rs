//! A standby's copy of the catalog, with which a takeover reads only the latest changes.
//!
//! Invariant: `state` is the result of the chunks and the tail of `head`. It is reused only for a head
//! whose list of changes provably starts with those.

use futures::TryStreamExt;

use super::{CatalogError, CatalogState, format::Head, reader::CatalogReader};

#[derive(Default)]
pub(super) struct CatalogReplica {
    head: Head,
    state: CatalogState,
}

impl CatalogReplica {
    /// Like [`CatalogReader::load_state`]. After a new snapshot, it reads all chunks.
    pub async fn load_state(
        &mut self,
        reader: &CatalogReader,
        head: &mut Head,
    ) -> Result<CatalogState, CatalogError> {
        if !self.apply_new_changes(reader, head).await? {
            // Two copies would double the peak memory.
            *self = Self::default();
            self.state = reader.load_state(head).await?;
        }
        self.head.clone_from(head);
        Ok(self.state.clone())
    }

    /// Changes nothing unless it returns `true`.
    async fn apply_new_changes(
        &mut self,
        reader: &CatalogReader,
        head: &Head,
    ) -> Result<bool, CatalogError> {
        let new_chunks = head.chunks.strip_prefix(&self.head.chunks[..]);
        let Some(new_chunks) = new_chunks.filter(|chunks| {
            self.head.version > 0 && chunks.iter().all(|chunk| chunk.checksum.is_some())
        }) else {
            return Ok(false);
        };
        let mut changes = reader
            .read_chunks(new_chunks.to_vec())
            .map_ok(|chunk| chunk.changes)
            .try_concat()
            .await?;
        changes.extend_from_slice(&head.tail);
        let Some(new_changes) = changes.strip_prefix(&self.head.tail[..]) else { return Ok(false) };
        new_changes.iter().for_each(|change| self.state.apply(change.clone()));
        Ok(true)
    }
}
