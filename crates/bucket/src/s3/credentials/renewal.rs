//! Fetches credentials again when the store refuses them.
//!
//! The S3 library derives their expiry from the local clock, which may be 15 minutes behind that of
//! the store, and has no way to invalidate them.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use object_store::{
    CredentialProvider,
    aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider},
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Limits the requests to the credential service while the store refuses for another reason.
const MIN_DISCARD_INTERVAL: Duration = Duration::from_secs(2);

pub(in crate::s3) struct RenewableCredentials {
    /// `None` if the credentials are static.
    builder: Option<AmazonS3Builder>,
    state: Mutex<State>,
}

struct State {
    provider: AwsCredentialProvider,
    discard_time: Option<Instant>,
    /// They may still be valid while the credential service is down.
    last_credential: Option<Arc<AwsCredential>>,
}

impl RenewableCredentials {
    pub(super) fn new(builder: AmazonS3Builder, is_static: bool) -> object_store::Result<Self> {
        let provider = builder.clone().build()?.credentials().clone();
        let state = State { provider, discard_time: None, last_credential: None };
        Ok(Self { builder: (!is_static).then_some(builder), state: Mutex::new(state) })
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
            Ok(client) => self.state.lock().provider = client.credentials().clone(),
            Err(error) => tracing::warn!(%error, "cannot renew the credentials"),
        }
    }
}

#[async_trait]
impl CredentialProvider for RenewableCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let provider = self.state.lock().provider.clone();
        let result = provider.get_credential().await;
        let last_credential = &mut self.state.lock().last_credential;
        match result {
            Ok(credential) => Ok(last_credential.insert(credential).clone()),
            Err(error) => last_credential.clone().ok_or(error),
        }
    }
}

/// It omits the fields, which contain secrets.
impl std::fmt::Debug for RenewableCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("RenewableCredentials").finish_non_exhaustive()
    }
}
