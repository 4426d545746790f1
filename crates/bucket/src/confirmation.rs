//! Stops nodes that have started on an older copy before any other node refused it.
//!
//! No start-up check proves that a store is current: a sentinel file may be missing or older than the
//! copy. A process therefore treats a refusal as an outage until the store is *confirmed*: the process
//! has created the cluster, has used the store for a confirmation period, or has exchanged a heartbeat
//! with a process that has confirmed it. Afterwards it ignores refusals, so that a sentinel file from
//! before a deliberate restore cannot stop the cluster.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{
    Bucket,
    backend::RequestError,
    refusal::{REFUSAL_KEY, describe_refusal},
    routing::Endpoint,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A refusing node stores the next refusal within this time.
const REFUSAL_PERIOD: Duration = Duration::from_secs(5);

/// The state of one store in this process.
#[derive(Default)]
pub(crate) struct Confirmation {
    pub is_confirmed: bool,
    /// The object server, which enforces refusals itself, has accepted a request since the last poll.
    pub has_accepted_request: bool,
    /// The process has skipped the start-up check, which deletes an expired refusal.
    pub ignores_first_refusal: bool,
    /// The content of [`REFUSAL_KEY`] at the last successful poll.
    refusal: Option<String>,
    /// When `refusal` last changed. Only a successful poll resets it.
    change_time: Option<Instant>,
}

impl Confirmation {
    pub fn check_refusal(&self) -> Result<(), RequestError> {
        match &self.refusal {
            Some(refusal) if self.change_time.is_some() && !self.is_confirmed => {
                Err(RequestError::Transient(describe_refusal(refusal)))
            }
            _ => Ok(()),
        }
    }
}

impl Bucket {
    /// Makes this process ignore refusals of other nodes.
    pub fn confirm_stores(&self) {
        for endpoint in self.routes.get_backends() {
            endpoint.identity.confirmation.lock().is_confirmed = true;
        }
    }

    pub fn has_unconfirmed_store(&self) -> bool {
        self.routes.get_backends().iter().any(|it| !it.identity.confirmation.lock().is_confirmed)
    }

    /// Turns refusals into outages, and returns once all stores are confirmed. It confirms a store that
    /// has answered without a refusal for `confirmation_period` in total, unless that is `None`.
    pub async fn monitor_refusals(&self, confirmation_period: Option<Duration>) {
        let monitors = self.routes.get_backends().iter().map(|endpoint| async move {
            let confirmation = &endpoint.identity.confirmation;
            let mut usage_duration = Duration::ZERO;
            while confirmation_period.is_none_or(|period| usage_duration < period) {
                sleep(POLL_INTERVAL).await;
                if confirmation.lock().is_confirmed {
                    return;
                }
                if self.poll_refusal(endpoint).await {
                    usage_duration += POLL_INTERVAL;
                }
            }
            confirmation.lock().is_confirmed = true;
        });
        join_all(monitors).await;
    }

    /// Returns whether the store answers and no node refuses it.
    async fn poll_refusal(&self, endpoint @ Endpoint { identity, .. }: &Endpoint) -> bool {
        if !identity.needs_check() {
            return std::mem::take(&mut identity.confirmation.lock().has_accepted_request);
        }
        let Ok(object) = self.download_object(endpoint, REFUSAL_KEY, None).await else {
            return false;
        };
        let refusal = object.map(|object| String::from_utf8_lossy(&object.content).into_owned());
        let mut state = identity.confirmation.lock();
        let is_ignored = std::mem::take(&mut state.ignores_first_refusal);
        if refusal.is_some() && refusal != state.refusal && !is_ignored {
            state.change_time = Some(Instant::now());
            identity.record_failure();
        }
        state.change_time.take_if(|time| time.elapsed() >= REFUSAL_PERIOD);
        state.refusal = refusal;
        state.check_refusal().is_ok()
    }
}
