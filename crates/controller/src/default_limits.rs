//! Copies the default limits from the catalog to an object, which a server reads at its start.
//!
//! Invariant: a write with an unknown outcome, also one of an earlier term, can land until another has
//! succeeded. So only the limits of this term's last successful write need no further one.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::WriteOutcome;
use pagestore_node::DEFAULT_LIMITS_KEY;
use pagestore_types::{ApiError, DatabaseLimits};
use serde::Serialize;
use tokio::{sync::Mutex, time::sleep};

use crate::term::Term;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct LimitsRecord {
    #[serde(flatten)]
    limits: DatabaseLimits,
    /// Makes the bytes of each write distinct, because an ETag can be a hash of the content.
    nonce: u64,
}

pub(crate) struct DefaultLimitsWriter {
    term: Term,
    /// `None` if the content of the object is unknown.
    written_limits: Mutex<Option<DatabaseLimits>>,
}

impl DefaultLimitsWriter {
    pub fn new(term: Term) -> Arc<Self> {
        Arc::new(Self { term, written_limits: Mutex::default() })
    }

    /// Completes the work of an earlier term, and of calls that have failed or were cancelled.
    pub async fn run_checks(self: Arc<Self>) {
        loop {
            if let Err(error) = self.store_limits().await {
                tracing::debug!(%error, "cannot store the default limits");
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns once the object has the limits of the committed catalog.
    pub async fn store_limits(&self) -> Result<(), ApiError> {
        let Term { bucket, catalog, environment, .. } = &self.term;
        let mut written_limits = self.written_limits.lock().await;
        while *written_limits != Some(catalog.get_state().defaults.limits) {
            *written_limits = None;
            let record = bucket.get(DEFAULT_LIMITS_KEY).await?;
            // The next term has not written that version, so this write cannot replace its limits.
            self.term.check_lease().await?;
            let limits = catalog.get_state().defaults.limits;
            let next_record = LimitsRecord { limits, nonce: environment.generate_u64() };
            let content = serde_json::to_vec(&next_record).expect("limits are JSON");
            let outcome = match &record {
                Some(record) => {
                    bucket.replace(DEFAULT_LIMITS_KEY, &record.version, content).await?
                }
                None => bucket.create(DEFAULT_LIMITS_KEY, content).await?,
            };
            *written_limits = matches!(outcome, WriteOutcome::Written(_)).then_some(limits);
        }
        Ok(())
    }
}
