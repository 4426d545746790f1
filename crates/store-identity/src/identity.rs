//! What a process knows about the history of its stores.

use std::{any::Any, sync::Arc, time::Duration};

use async_trait::async_trait;
use pagestore_bucket::{Bucket, RequestError, StorePosition, StoreState, StoreVerifier};
use pagestore_types::ClusterId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{confirmation::Confirmation, evidence::Evidence, sentinel::Sentinels};

/// Makes all later requests of `bucket` and its clones fail on a store without the data of `cluster_id`.
pub fn bind_to_cluster(bucket: &Bucket, cluster_id: ClusterId) {
    StoreIdentity::from_bucket(bucket);
    bucket.bind_to_cluster(cluster_id);
}

pub(crate) struct StoreHistory {
    pub state: Arc<StoreState>,
    pub sentinels: Sentinels,
    pub confirmation: Mutex<Confirmation>,
    evidence: Evidence,
}

/// A handle of a single store, with its history.
#[derive(Clone)]
pub(crate) struct CheckedStore {
    pub bucket: Bucket,
    pub history: Arc<StoreHistory>,
}

/// The stores of one bucket.
#[derive(Clone)]
pub struct StoreIdentity {
    pub(crate) stores: Vec<CheckedStore>,
}

struct Verifier(Vec<Arc<StoreHistory>>);

impl StoreIdentity {
    /// All clones of `bucket` share the result.
    pub fn from_bucket(bucket: &Bucket) -> Self {
        let create_history = |(_, store): (_, Bucket)| {
            Arc::new(StoreHistory {
                state: store.get_store_state().clone(),
                sentinels: Sentinels::default(),
                confirmation: Mutex::default(),
                evidence: Evidence::default(),
            })
        };
        let verifier: &dyn Any = &**bucket.get_or_create_verifier(|| {
            Arc::new(Verifier(bucket.split_into_stores().map(create_history).collect()))
        });
        let Verifier(histories) = verifier.downcast_ref().expect("no other verifier exists");
        let stores = bucket.split_into_stores().map(|(position, bucket)| CheckedStore {
            bucket,
            history: histories[position.index].clone(),
        });
        Self { stores: stores.collect() }
    }
}

#[async_trait]
impl StoreVerifier for Verifier {
    async fn verify_store(
        &self,
        bucket: &Bucket,
        position: StorePosition,
        cluster_id: ClusterId,
        max_age: Duration,
    ) -> Result<(), RequestError> {
        let history = &self.0[position.index];
        let (now, failure_time) = (Instant::now(), history.state.get_failure_time());
        let min_start_time = now - max_age.min(now - failure_time);
        let check = || async {
            let store = bucket.split_into_stores().find(|store| store.0 == position);
            let (_, bucket) = store.expect("the handle has the store that it verifies");
            CheckedStore { bucket, history: history.clone() }.check_store(cluster_id).await
        };
        history
            .evidence
            .wait_for_check(min_start_time, bucket.retry_policy.request_timeout, check)
            .await
    }

    fn fails_only_reads(&self, position: StorePosition) -> bool {
        self.0[position.index].sentinels.fails_only_reads()
    }
}
