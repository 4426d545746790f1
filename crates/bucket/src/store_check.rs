//! The evidence that a third-party store has the data of the cluster: its cluster marker, and a
//! write sequence that is at least the one that this process has read before.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use futures::future::{join_all, pending};
use pagestore_types::{ClusterId, envelope::StoredFormat};
use tokio::time::{sleep, timeout};

use crate::{
    Bucket, CLUSTER_KEY, ClusterMarker, RequestKind, Result, StoredObject,
    backend::{ListRequest, MAX_KEYS_PER_REQUEST, RequestError},
    routing::Endpoint,
};

/// A decimal number that rises while page servers write to the store.
pub(crate) const SEQUENCE_KEY: &str = "write-sequence";
const SEQUENCE_INTERVAL: Duration = Duration::from_secs(1);
/// Half of the period in which a started object server waits for the proof of missing writes.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// An absent object is sequence 0. Returns `None` for a damaged one.
fn parse_sequence(object: Option<&StoredObject>) -> Option<u64> {
    object.map_or(Some(0), |object| str::from_utf8(&object.content).ok()?.parse().ok())
}

impl Bucket {
    /// Keeps the write sequence of each store current, in the store and in this process. It never
    /// returns. With a single store, the caller's own probes must show the sequence.
    pub async fn maintain_write_sequences(&self) {
        let stores: Vec<_> = self.split_into_stores().map(|(_, store)| store).collect();
        let needs_probes = stores.len() > 1;
        let tasks = stores.iter().map(|store| async move {
            let probes =
                async { if needs_probes { store.run_probes().await } else { pending().await } };
            tokio::join!(biased; probes, store.run_sequence_writes())
        });
        join_all(tasks).await;
    }

    async fn run_probes(&self) {
        loop {
            tokio::join!(biased; sleep(PROBE_INTERVAL), async {
                _ = timeout(PROBE_INTERVAL, self.get(SEQUENCE_KEY)).await;
            });
        }
    }

    async fn run_sequence_writes(&self) {
        let identity = &self.routes.get_backends()[0].identity;
        let (mut previous_sequence, mut is_write_due) = (None, false);
        loop {
            sleep(SEQUENCE_INTERVAL).await;
            is_write_due |= identity.take_has_written();
            if is_write_due && identity.needs_check() {
                let result = self.raise_stored_sequence(&mut previous_sequence).await;
                is_write_due = result != Ok(true);
            }
        }
    }

    /// Returns false, and writes nothing, if another process has raised the sequence since
    /// `previous_sequence`. All servers together thus send about one write per interval.
    async fn raise_stored_sequence(&self, previous_sequence: &mut Option<u64>) -> Result<bool> {
        let object = self.get(SEQUENCE_KEY).await?;
        let seen_sequence = self.routes.get_backends()[0].identity.stored_sequence.load(SeqCst);
        let sequence = parse_sequence(object.as_ref()).unwrap_or(0).max(seen_sequence);
        if previous_sequence.replace(sequence).is_some_and(|previous| previous != sequence) {
            return Ok(false);
        }
        let next_sequence = sequence.saturating_add(1);
        let content = next_sequence.to_string().into_bytes();
        // A conflict means that another process has raised it.
        let _ = match object {
            Some(object) => self.replace(SEQUENCE_KEY, &object.version, content).await?,
            None => self.create(SEQUENCE_KEY, content).await?,
        };
        *previous_sequence = Some(next_sequence);
        Ok(true)
    }

    /// Fails if the store is empty, belongs to another cluster than `expected`, or is an older copy.
    /// A damaged marker or sequence is accepted, because it shows no loss of other objects.
    pub(crate) async fn verify_store(
        &self,
        endpoint: &Endpoint,
        expected: ClusterId,
    ) -> Result<(), RequestError> {
        let seen_sequence = endpoint.identity.stored_sequence.load(SeqCst);
        let read_object = |key| {
            self.count_request(
                endpoint,
                RequestKind::Get,
                self.download_object(endpoint, key, None),
            )
        };
        let (marker, sequence) = match tokio::join!(biased; read_object(CLUSTER_KEY), read_object(SEQUENCE_KEY))
        {
            (Ok(marker), Ok(object)) => (marker, parse_sequence(object.as_ref())),
            (Err(error), Err(_)) => return self.find_marker_in_listing(endpoint, error).await,
            (Err(error), _) | (_, Err(error)) => return Err(error),
        };
        let finding = match (marker.map(|object| ClusterMarker::decode(&object.content)), sequence)
        {
            (None, _) => format!("it has no object {CLUSTER_KEY:?}"),
            (Some(Ok(ClusterMarker { cluster_id, .. })), _) if cluster_id != expected => {
                format!("it belongs to cluster {cluster_id}")
            }
            (_, Some(sequence)) if sequence < seen_sequence => {
                format!("its object {SEQUENCE_KEY:?} is {sequence}, but has been {seen_sequence}")
            }
            _ => {
                endpoint.identity.stored_sequence.fetch_max(sequence.unwrap_or(0), SeqCst);
                return Ok(());
            }
        };
        Err(RequestError::Transient(format!(
            "the store lacks the data of cluster {expected}: {finding}; start the store on the right \
             disk or, after restoring a backup, restart all nodes"
        )))
    }

    /// A store that fails only GETs must not stop commits, so a listed marker is evidence too.
    async fn find_marker_in_listing(
        &self,
        endpoint: &Endpoint,
        read_error: RequestError,
    ) -> Result<(), RequestError> {
        let (prefix, page_size) = (CLUSTER_KEY, MAX_KEYS_PER_REQUEST);
        let request = ListRequest { prefix, is_delimited: false, page_size, cursor: None };
        let listing = self.retry_policy.run_with_timeout(endpoint.backend.list(request));
        let page = self.count_request(endpoint, RequestKind::List, listing).await?;
        page.objects.iter().any(|object| object.key == CLUSTER_KEY).then_some(()).ok_or(read_error)
    }
}
