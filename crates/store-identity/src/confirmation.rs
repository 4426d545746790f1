//! Stops nodes that have started on an older copy before any other node refused it.
//!
//! No start-up check proves that a store is current: a sentinel file may be missing or older than the
//! copy. A process therefore treats a refusal as an outage until the store is *confirmed*: the process
//! has created the cluster, has used the store for a confirmation period, or has exchanged a heartbeat
//! with a process that has confirmed it. Afterwards it ignores refusals, so that a sentinel file from
//! before a deliberate restore cannot stop the cluster.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use futures::future::join_all;
use pagestore_bucket::RequestError;
use tokio::time::{Instant, sleep};

use crate::{
    identity::{CheckedStore, StoreIdentity},
    refusal::{REFUSAL_KEY, describe_refusal},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A refusing node stores the next refusal within this time.
const REFUSAL_PERIOD: Duration = Duration::from_secs(5);

/// The state of one store in this process.
#[derive(Default)]
pub(crate) struct Confirmation {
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
            Some(refusal) if self.change_time.is_some() => {
                Err(RequestError::Transient(describe_refusal(refusal)))
            }
            _ => Ok(()),
        }
    }
}

impl StoreIdentity {
    /// Makes this process ignore refusals of other nodes.
    pub fn confirm_stores(&self) {
        for store in &self.stores {
            store.history.state.is_confirmed.store(true, SeqCst);
        }
    }

    pub fn has_unconfirmed_store(&self) -> bool {
        self.stores.iter().any(|it| !it.history.state.is_confirmed.load(SeqCst))
    }

    /// Turns refusals into outages, and returns once all stores are confirmed. It confirms a store that
    /// has answered without a refusal for `confirmation_period` in total, unless that is `None`.
    pub async fn monitor_refusals(self, confirmation_period: Option<Duration>) {
        let monitors = self.stores.iter().map(|store| async move {
            let is_confirmed = &store.history.state.is_confirmed;
            let mut usage_duration = Duration::ZERO;
            while confirmation_period.is_none_or(|period| usage_duration < period) {
                sleep(POLL_INTERVAL).await;
                if is_confirmed.load(SeqCst) {
                    return;
                }
                if store.poll_refusal().await {
                    usage_duration += POLL_INTERVAL;
                }
            }
            is_confirmed.store(true, SeqCst);
        });
        join_all(monitors).await;
    }
}

impl CheckedStore {
    /// Returns whether the store answers and no node refuses it.
    async fn poll_refusal(&self) -> bool {
        if !self.history.state.needs_check() {
            return self.history.state.has_accepted_request.swap(false, SeqCst);
        }
        let Ok(object) = self.bucket.get_unverified(REFUSAL_KEY).await else {
            return false;
        };
        let refusal = object.map(|object| String::from_utf8_lossy(&object.content).into_owned());
        let mut state = self.history.confirmation.lock();
        let is_ignored = std::mem::take(&mut state.ignores_first_refusal);
        if refusal.is_some() && refusal != state.refusal && !is_ignored {
            state.change_time = Some(Instant::now());
            self.history.state.record_failure();
        }
        state.change_time.take_if(|time| time.elapsed() >= REFUSAL_PERIOD);
        state.refusal = refusal;
        state.check_refusal().is_ok()
    }
}
