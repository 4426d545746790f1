//! Lets a starting node learn from the running ones that a third-party store is an older copy.
//!
//! Without a sentinel file, the store's content cannot tell a new process. A node that misses its
//! sentinel in a copy of its cluster's store therefore writes a refusal there every second, and no
//! process creates its first sentinel while that object changes. For nodes that have started first, see
//! `confirmation`.

use std::{collections::BTreeMap, time::Duration};

use pagestore_bucket::{BucketError, RequestKind, Result};
use pagestore_types::ClusterId;
use tokio::time::sleep;

use crate::{identity::CheckedStore, sentinel::SENTINEL_PREFIX, sentinel_file::RESTORE_ADVICE};

/// Only a change of its content has a meaning, so it is written without a condition.
pub(crate) const REFUSAL_KEY: &str = "sentinel-refusal";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The polls take at least a request timeout and a renewal interval, in which a running node
/// notices that the store answers again.
const POLL_COUNT: usize = 25;

pub(crate) fn describe_refusal(refusal: &str) -> String {
    format!(
        "the store lacks the data of the cluster: a running node refuses it as an older copy \
         ({refusal}); start the store on the right disk or, {RESTORE_ADVICE}"
    )
}

impl CheckedStore {
    /// Stores a refusal if the store has the marker of `cluster_id` but not this process's sentinel.
    pub(crate) async fn refuse_older_copy(&self, cluster_id: ClusterId) {
        let Some(key) = self.history.sentinels.get_current_key() else { return };
        if let Ok(false) = self.find_sentinel(&key).await {
            self.store_refusal(cluster_id, &key).await;
        }
    }

    /// Stores a refusal that names this node and the missing `key`, if the store has the marker of
    /// `cluster_id`.
    pub(crate) async fn store_refusal(&self, cluster_id: ClusterId, key: &str) {
        if self.check_marker(cluster_id).await.is_ok() {
            let node = self.history.sentinels.describe_node();
            let content = format!("{key} is missing for {node}; {:016x}", rand::random::<u64>());
            _ = self.bucket.put_unverified(REFUSAL_KEY, content.into_bytes().into()).await;
        }
    }

    /// Fails if a running node refuses the store. Succeeds once one has renewed its sentinel there,
    /// or if none does either. `self` must be a handle of a single store.
    pub(crate) async fn wait_for_running_nodes(&self) -> Result<()> {
        let read_state = || async { tokio::try_join!(self.read_refusal(), self.list_renewals()) };
        let (first_refusal, mut first_renewals) = read_state().await?;
        for _ in 0..POLL_COUNT {
            sleep(POLL_INTERVAL).await;
            let (refusal, renewals) = read_state().await?;
            if let Some(refusal) = refusal.as_ref().filter(|_| refusal != first_refusal) {
                let reason = describe_refusal(refusal);
                let (kind, key) = (RequestKind::Get, REFUSAL_KEY.to_owned());
                return Err(BucketError::Unavailable { kind, key, reason });
            }
            let is_renewed = renewals.into_iter().any(|(process, number)| {
                *first_renewals.entry(process).or_insert_with(|| number.clone()) < number
            });
            if is_renewed && refusal.is_none() {
                return Ok(());
            }
        }
        match first_refusal {
            Some(_) => self.bucket.delete(&[REFUSAL_KEY.to_owned()]).await,
            None => Ok(()),
        }
    }

    async fn read_refusal(&self) -> Result<Option<String>> {
        let object = self.bucket.get(REFUSAL_KEY).await?;
        Ok(object.map(|object| String::from_utf8_lossy(&object.content).into_owned()))
    }

    /// Returns the number of each process's last sentinel.
    async fn list_renewals(&self) -> Result<BTreeMap<String, String>> {
        let objects = self.bucket.list(SENTINEL_PREFIX).await?;
        let keys = objects.iter().filter_map(|object| object.key.rsplit_once('/'));
        Ok(keys.map(|(process, number)| (process.to_owned(), number.to_owned())).collect())
    }
}
