//! A backend that reads from a store and keeps its own writes in memory, for dry runs.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use parking_lot::Mutex;

use super::MemoryStore;
use crate::{
    ListedObject, ObjectVersion, Payload,
    backend::{
        Backend, Download, FailedDeletion, ListPage, ListRequest, Precondition, RequestError,
    },
};

pub(crate) struct OverlayBackend {
    base: Arc<dyn Backend>,
    writes: MemoryStore,
    /// The written keys that `base` does not have.
    new_keys: Mutex<Vec<String>>,
}

impl OverlayBackend {
    pub fn wrap(base: Arc<dyn Backend>) -> Arc<dyn Backend> {
        Arc::new(Self { base, writes: MemoryStore::new(), new_keys: Mutex::default() })
    }

    fn describe_written_object(&self, key: &str) -> Option<ListedObject> {
        let byte_count = self.writes.get_object(key)?.len() as u64;
        Some(ListedObject { key: key.to_owned(), byte_count })
    }
}

#[async_trait]
impl Backend for OverlayBackend {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Download>, RequestError> {
        match self.writes.create_backend("").get(key, range.clone()).await? {
            None => self.base.get(key, range).await,
            download => Ok(download),
        }
    }

    async fn put(
        &self,
        key: &str,
        content: &Payload,
        precondition: &Precondition,
    ) -> Result<ObjectVersion, RequestError> {
        let version = self.get(key, None).await?.map(|download| download.version);
        if !precondition.is_satisfied_by(version.as_ref()) {
            return Err(RequestError::PreconditionFailed);
        }
        if version.is_none() {
            self.new_keys.lock().push(key.to_owned());
        }
        self.writes.create_backend("").put(key, content, &Precondition::None).await
    }

    /// The objects stay visible.
    async fn delete(&self, _keys: &[&str]) -> Result<Vec<FailedDeletion>, RequestError> {
        Ok(Vec::new())
    }

    /// A listing of directories shows only those of the store.
    async fn list(&self, request: ListRequest<'_>) -> Result<ListPage, RequestError> {
        let mut page = self.base.list(request).await?;
        for object in &mut page.objects {
            if let Some(written) = self.describe_written_object(&object.key) {
                *object = written;
            }
        }
        if !request.is_delimited && page.next_cursor.is_none() {
            let new_keys = self.new_keys.lock();
            let listed_keys = new_keys.iter().filter(|key| key.starts_with(request.prefix));
            page.objects.extend(listed_keys.filter_map(|key| self.describe_written_object(key)));
        }
        Ok(page)
    }
}
