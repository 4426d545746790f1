//! Fetches credentials again when the store refuses them.
//!
//! The S3 library derives their expiry from the local clock, which may be 15 minutes behind that of
//! the store, and has no way to invalidate them. A fetch runs in a task, because a slow one would
//! otherwise end with the timeout of each request that starts it.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::FutureExt;
use object_store::{
    CredentialProvider,
    aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider},
};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// Limits the requests to the credential service while the store refuses for another reason.
const MIN_DISCARD_INTERVAL: Duration = Duration::from_secs(2);

/// Requests use the last credentials once a fetch has taken this long.
const MAX_FETCH_DELAY: Duration = Duration::from_secs(1);

pub(in crate::s3) struct RenewableCredentials {
    /// `None` if the credentials are static.
    builder: Option<AmazonS3Builder>,
    state: Arc<Mutex<State>>,
}

struct State {
    provider: AwsCredentialProvider,
    /// Whether `provider` has replaced that of the last fetch.
    is_provider_new: bool,
    discard_time: Option<Instant>,
    /// They may still be valid while the credential service is down.
    last_credential: Option<Arc<AwsCredential>>,
    /// The start of the last overlapping fetches, and a channel that closes when the latest ends.
    fetch: Option<(Instant, watch::Receiver<()>)>,
}

impl RenewableCredentials {
    pub(super) fn new(builder: AmazonS3Builder, is_static: bool) -> object_store::Result<Self> {
        let provider = builder.clone().build()?.credentials().clone();
        let state = State {
            provider,
            is_provider_new: false,
            discard_time: None,
            last_credential: None,
            fetch: None,
        };
        Ok(Self { builder: (!is_static).then_some(builder), state: Arc::new(Mutex::new(state)) })
    }

    /// Makes the next request fetch credentials.
    pub fn discard_cache(&self) {
        let Some(builder) = &self.builder else { return };
        {
            let discard_time = &mut self.state.lock().discard_time;
            if discard_time.is_some_and(|time| time.elapsed() < MIN_DISCARD_INTERVAL) {
                return;
            }
            *discard_time = Some(Instant::now());
        }
        match builder.clone().build() {
            Ok(client) => {
                let mut state = self.state.lock();
                (state.provider, state.is_provider_new) = (client.credentials().clone(), true);
            }
            Err(error) => tracing::warn!(%error, "cannot renew the credentials"),
        }
    }

    /// Brings `last_credential` up to date if the provider has credentials. Otherwise it starts a
    /// fetch, unless one is running for the same provider, and returns that.
    fn refresh_credential(&self) -> Option<(Instant, watch::Receiver<()>)> {
        let mut state = self.state.lock();
        let running_fetch = state.fetch.clone().filter(|(_, end)| end.has_changed().is_ok());
        if !std::mem::take(&mut state.is_provider_new) && running_fetch.is_some() {
            return running_fetch;
        }
        let provider = state.provider.clone();
        let mut fetch = async move { provider.get_credential().await.ok() }.boxed();
        if let Some(credential) = (&mut fetch).now_or_never() {
            state.last_credential = credential.or(state.last_credential.take());
            return None;
        }
        let ((sender, end), shared_state) = (watch::channel(()), self.state.clone());
        tokio::spawn(async move {
            if let Some(credential) = fetch.await {
                shared_state.lock().last_credential = Some(credential);
            }
            drop(sender);
        });
        // Requests wait only once for a silent service, however many fetches overlap.
        let start_time = running_fetch.map_or_else(Instant::now, |(start_time, _)| start_time);
        Some(state.fetch.insert((start_time, end)).clone())
    }
}

#[async_trait]
impl CredentialProvider for RenewableCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if let Some((start_time, mut end)) = self.refresh_credential() {
            _ = timeout_at(start_time + MAX_FETCH_DELAY, end.changed()).await;
            if self.state.lock().last_credential.is_none() {
                if start_time.elapsed() > MIN_DISCARD_INTERVAL {
                    // No refusal can replace a first fetch that gets no response.
                    self.discard_cache();
                }
                _ = end.changed().await;
            }
        }
        let provider = match &*self.state.lock() {
            State { last_credential: Some(credential), .. } => return Ok(credential.clone()),
            State { provider, .. } => provider.clone(),
        };
        // The first fetch has failed, and the caller needs the error.
        provider.get_credential().await
    }
}

/// It omits the fields, which contain secrets.
impl std::fmt::Debug for RenewableCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("RenewableCredentials").finish_non_exhaustive()
    }
}
