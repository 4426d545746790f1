//! Requests without retries, from which a [`StoreVerifier`](crate::StoreVerifier) builds its checks.
//!
//! Each goes to the first store of the handle, so use one from [`Bucket::split_into_stores`].

use std::sync::Arc;

use crate::{
    Bucket, ListedObject, Payload, RequestKind, RequestPriority, StoreState, StoredObject,
    backend::{ListRequest, MAX_KEYS_PER_REQUEST, Precondition, RequestError},
    limiter::RequestInfo,
    routing::Endpoint,
};

impl Bucket {
    pub fn get_store_state(&self) -> &Arc<StoreState> {
        &self.get_first_endpoint().state
    }

    /// Sends one GET, without a verification.
    pub async fn get_unverified(&self, key: &str) -> Result<Option<StoredObject>, RequestError> {
        let endpoint = self.get_first_endpoint();
        let download = self.download_object(endpoint, key, None);
        self.send_unverified(RequestInfo::for_get(key, None), download).await
    }

    /// Sends one listing, without a verification. Also returns whether it is truncated.
    pub async fn list_unverified(
        &self,
        prefix: &str,
    ) -> Result<(Vec<ListedObject>, bool), RequestError> {
        let endpoint = self.get_first_endpoint();
        let request = ListRequest {
            prefix,
            is_delimited: false,
            page_size: MAX_KEYS_PER_REQUEST,
            cursor: None,
        };
        let listing = self.retry_policy.run_with_timeout(endpoint.backend.list(request));
        let page =
            self.send_unverified(RequestInfo::new(RequestKind::List, prefix), listing).await?;
        Ok((page.objects, page.next_cursor.is_some()))
    }

    /// Sends one DELETE for at least one key, and at most those of a listing, without a verification.
    pub async fn delete_unverified(&self, keys: &[&str]) -> Result<(), RequestError> {
        let endpoint = self.get_first_endpoint();
        let deletion = self.retry_policy.run_with_timeout(endpoint.backend.delete(keys));
        let mut failures = self.send_unverified(RequestInfo::for_delete(keys), deletion).await?;
        failures.pop().map_or(Ok(()), |failure| Err(failure.error))
    }

    /// Sends one unconditional PUT, without a verification.
    pub async fn put_unverified(&self, key: &str, content: Payload) -> Result<(), RequestError> {
        let endpoint = self.get_first_endpoint();
        let upload = self.retry_policy.run_with_timeout(endpoint.backend.put(
            key,
            &content,
            &Precondition::None,
        ));
        self.send_unverified(RequestInfo::for_put(key, content.get_byte_count()), upload)
            .await
            .map(drop)
    }

    /// Sends one unconditional, verified PUT, which therefore reaches at most one store.
    pub async fn put_once(&self, key: &str, content: Payload) -> Result<(), RequestError> {
        self.send_put(self.get_first_endpoint(), key, &content, &Precondition::None).await.map(drop)
    }

    /// Other requests wait for the checks, so these are critical.
    async fn send_unverified<T>(
        &self,
        info: RequestInfo<'_>,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let endpoint = self.get_first_endpoint();
        let admission = self.admit_request(endpoint, info, RequestPriority::Critical).await?;
        self.send_admitted(endpoint, admission, request).await
    }

    fn get_first_endpoint(&self) -> &Endpoint {
        &self.routes.get_backends()[0]
    }
}
