//! Makes the transactions before a database's first commit wait for each other.
//!
//! A database that does not exist has no write lock, so the controller locks its name instead. That lock
//! is advisory: without it, all first transactions but one fail at their commit.

use std::{sync::Arc, time::Duration};

use pagestore_client::{DatabaseName, NameLockOutcome, is_database_token};
use pagestore_platform::Environment;
use tokio::time::{sleep, timeout};

use crate::{
    error::{Error, Result},
    process::DatabaseLocator,
    runtime::{BackgroundTask, Runtime},
    shared_client::SharedClient,
    write_lock::{RENEWAL_INTERVAL, RESERVATION_DURATION, WaitPolicy},
};

#[derive(Clone)]
struct Holder {
    client: Arc<SharedClient>,
    name: DatabaseName,
    id: u64,
}

impl Holder {
    /// Returns `None` in an outage, and from a controller that does not know the request.
    async fn request_lock(self, duration: Duration) -> Option<NameLockOutcome> {
        let request = self.client.lock_name(self.name, self.id, duration.as_millis() as u16);
        timeout(RESERVATION_DURATION, request).await.ok()?.ok()
    }
}

/// Dropping it waits for the release.
pub struct NameLock {
    runtime: Runtime,
    holder: Holder,
    renewal: BackgroundTask,
    /// Whether a database had the name when the lock was granted.
    pub has_database: bool,
}

impl NameLock {
    /// Fails with [`Error::Locked`] instead of waiting. Returns `None` if no controller decides.
    pub fn acquire_lock(
        locator: &DatabaseLocator,
        policy: impl WaitPolicy,
    ) -> Result<Option<Self>> {
        // Such a token is issued after the creation.
        if is_database_token(&locator.credentials.token) {
            return Ok(None);
        }
        let (runtime, id) = (locator.process.runtime, Environment::system().generate_u64());
        let holder =
            Holder { client: locator.get_or_create_client()?, name: locator.name.clone(), id };
        let request = runtime.spawn_task(holder.clone().request_lock(RESERVATION_DURATION))?;
        let Some(outcome) = policy.wait_interruptibly(request)? else { return Ok(None) };
        if !outcome.is_granted {
            return Err(Error::Locked);
        }
        let renewing_holder = holder.clone();
        let renewal = runtime.spawn_background_task(async move {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                renewing_holder.clone().request_lock(RESERVATION_DURATION).await;
            }
        });
        Ok(Some(Self { runtime, holder, renewal, has_database: outcome.has_database }))
    }
}

impl Drop for NameLock {
    fn drop(&mut self) {
        self.renewal.abort();
        if let Ok(release) =
            self.runtime.spawn_task(self.holder.clone().request_lock(Duration::ZERO))
        {
            _ = release.wait_for_result();
        }
    }
}
