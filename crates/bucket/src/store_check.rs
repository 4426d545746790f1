//! The evidence that a third-party store has the data of the cluster: its cluster marker, and a
//! write sequence that is at least the one that this process has read before.

use std::{
    pin::pin,
    sync::atomic::Ordering::SeqCst,
    time::{Duration, SystemTime},
};

use futures::future::{join_all, pending};
use pagestore_types::{ClusterId, envelope::StoredFormat};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Bucket, CLUSTER_KEY, ClusterMarker, RequestKind, Result, StoredObject,
    backend::{ListRequest, MAX_KEYS_PER_REQUEST, RequestError},
    identity::CheckedObject,
    routing::Endpoint,
};

/// How long before a request the marker may have been read. It is shorter than any restart.
const MAX_MARKER_AGE: Duration = Duration::from_millis(100);
const MAX_SEQUENCE_AGE: Duration = Duration::from_millis(500);
/// The same before a response. A request that takes longer may have waited for a restart.
const MAX_AGE_AT_RESPONSE: Duration = Duration::from_secs(1);
/// A listing is accepted as evidence once reads have failed, and listings succeeded, for this long.
const MAX_READ_FAILURE_TIME: Duration = Duration::from_secs(1);
/// A GET and a listing may round the same modification time differently.
const TIME_RESOLUTION: Duration = Duration::from_secs(1);

pub(crate) const SEQUENCE_KEY: &str = "write-sequence";
const SEQUENCE_INTERVAL: Duration = Duration::from_secs(1);
/// Half of the period in which a started object server waits for the proof of missing writes.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// A number that rises while page servers write to the store.
#[derive(Serialize, Deserialize)]
struct WriteSequence(u64);

impl StoredFormat for WriteSequence {
    const MAGIC: [u8; 4] = *b"PSWS";
    const FORMAT_VERSION: u32 = 1;
}

/// What a check has learned about an object. The times are its modification time.
enum Reading {
    Read(Option<StoredObject>, Option<SystemTime>),
    /// The read has failed. `acceptance` is an error until `MAX_READ_FAILURE_TIME` has passed.
    Listed {
        exists: bool,
        time: Option<SystemTime>,
        acceptance: Result<(), RequestError>,
    },
}

/// An absent object is sequence 0. Returns `None` for a damaged one.
fn parse_sequence(object: Option<&StoredObject>) -> Option<u64> {
    object.map_or(Some(0), |object| Some(WriteSequence::decode(&object.content).ok()?.0))
}

/// A damaged marker is accepted, because it shows no loss of other objects.
fn check_marker(object: Option<StoredObject>, expected: ClusterId) -> Result<(), String> {
    let object = object.ok_or_else(|| format!("it has no object {CLUSTER_KEY:?}"))?;
    match ClusterMarker::decode(&object.content) {
        Ok(ClusterMarker { cluster_id, .. }) if cluster_id != expected => {
            Err(format!("it belongs to cluster {cluster_id}"))
        }
        _ => Ok(()),
    }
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
        let sequence = match parse_sequence(object.as_ref()) {
            Some(sequence)
                if previous_sequence.replace(sequence).is_some_and(|it| it != sequence) =>
            {
                return Ok(false);
            }
            Some(sequence) => sequence,
            // Other nodes may have read any earlier number, but none above the time in microseconds.
            None => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
        };
        let next_sequence = sequence.max(seen_sequence).saturating_add(1);
        let content = WriteSequence(next_sequence).encode();
        // A conflict means that another process has raised it.
        let _ = match object {
            Some(object) => self.replace(SEQUENCE_KEY, &object.version, content).await?,
            None => self.create(SEQUENCE_KEY, content).await?,
        };
        *previous_sequence = Some(next_sequence);
        Ok(true)
    }

    /// Runs `request`, and fails if the store is empty, is an older copy, or belongs to another
    /// cluster than `cluster_id`.
    pub(crate) async fn run_verified<T>(
        &self,
        endpoint: &Endpoint,
        cluster_id: ClusterId,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let (request, identity) = (pin!(request), &endpoint.identity);
        let verify = |max_ages| Box::pin(self.verify_store(endpoint, cluster_id, max_ages));
        let value = if identity.needs_check() {
            // After a failure the checks come first, so that nothing is written into a wrong store.
            verify([Duration::MAX; 2]).await?;
            let (verification, result) =
                tokio::join!(biased; verify([MAX_MARKER_AGE, MAX_SEQUENCE_AGE]), request);
            verification.and(result)?
        } else {
            request.await?
        };
        if identity.needs_check() {
            verify([MAX_AGE_AT_RESPONSE; 2]).await?;
        }
        Ok(value)
    }

    /// Waits for checks that started after the last failure, and at most the given times ago.
    async fn verify_store(
        &self,
        endpoint: &Endpoint,
        cluster_id: ClusterId,
        [max_marker_age, max_sequence_age]: [Duration; 2],
    ) -> Result<(), RequestError> {
        let (identity, timeout) = (&endpoint.identity, self.retry_policy.request_timeout);
        let (now, failure_time) = (Instant::now(), identity.get_failure_time());
        let compute_min_time = |max_age: Duration| now - max_age.min(now - failure_time);
        let create_error = |finding| {
            identity.record_failure();
            RequestError::Transient(format!(
                "the store lacks the data of cluster {cluster_id}: {finding}; start the store on the \
                 right disk or, after restoring a backup, restart all nodes"
            ))
        };
        let verify_marker = || async {
            match self.read_checked_object(endpoint, CLUSTER_KEY, &identity.marker).await? {
                Reading::Read(object, _) => check_marker(object, cluster_id).map_err(create_error),
                Reading::Listed { exists: false, .. } => {
                    check_marker(None, cluster_id).map_err(create_error)
                }
                Reading::Listed { acceptance, .. } => acceptance,
            }
        };
        let verify_sequence = || async {
            let seen_sequence = identity.stored_sequence.load(SeqCst);
            let seen_time = *identity.stored_sequence_time.lock();
            let reading = self.read_checked_object(endpoint, SEQUENCE_KEY, &identity.sequence);
            let (object, time) = match reading.await? {
                Reading::Read(object, time) => (object, time),
                Reading::Listed { exists, time, acceptance } => {
                    let is_older = (time.zip(seen_time))
                        .is_some_and(|(time, seen_time)| time + TIME_RESOLUTION < seen_time);
                    if is_older || (!exists && seen_sequence > 0) {
                        return Err(create_error(format!(
                            "its object {SEQUENCE_KEY:?} is absent or older than sequence {seen_sequence}"
                        )));
                    }
                    return acceptance;
                }
            };
            match parse_sequence(object.as_ref()) {
                Some(sequence) if sequence < seen_sequence => Err(create_error(format!(
                    "its object {SEQUENCE_KEY:?} is {sequence}, but has been {seen_sequence}"
                ))),
                // The sequence of another cluster's store must not be recorded.
                Some(sequence) if sequence > seen_sequence => {
                    identity.marker.evidence.wait_for_check(now, timeout, verify_marker).await?;
                    if identity.stored_sequence.fetch_max(sequence, SeqCst) < sequence {
                        *identity.stored_sequence_time.lock() = time;
                    }
                    Ok(())
                }
                _ => Ok(()),
            }
        };
        let (marker_result, sequence_result) = tokio::join!(
            biased;
            identity.marker.evidence.wait_for_check(compute_min_time(max_marker_age), timeout, verify_marker),
            identity.sequence.evidence.wait_for_check(compute_min_time(max_sequence_age), timeout, verify_sequence),
        );
        marker_result.and(sequence_result)
    }

    /// Lists `key` if its read fails. A store that fails only GETs, or only those of one object,
    /// must not stop commits.
    async fn read_checked_object(
        &self,
        endpoint: &Endpoint,
        key: &str,
        state: &CheckedObject,
    ) -> Result<Reading, RequestError> {
        let (start_time, download) = (Instant::now(), self.download_with_time(endpoint, key, None));
        let error = match self.count_request(endpoint, RequestKind::Get, download).await {
            Ok(download) => {
                state.clear_listings();
                let (object, time) = download.unzip();
                return Ok(Reading::Read(object, time.flatten()));
            }
            Err(error) => error,
        };
        let page_size = MAX_KEYS_PER_REQUEST;
        let request = ListRequest { prefix: key, is_delimited: false, page_size, cursor: None };
        let listing = self.retry_policy.run_with_timeout(endpoint.backend.list(request));
        let page = match self.count_request(endpoint, RequestKind::List, listing).await {
            Ok(page) => page,
            // An outage does not count as failed reads, because the store may return as another.
            Err(listing_error) => {
                state.clear_listings();
                let is_busy = matches!(listing_error, RequestError::Busy(_));
                return Err(if is_busy { listing_error } else { error });
            }
        };
        // The store is running, so requests wait for the next check and keep their responses. The
        // retry of a conditional write would need a GET to recognize its own object.
        let acceptance = (state.record_listing(start_time) >= MAX_READ_FAILURE_TIME)
            .then_some(())
            .ok_or_else(|| RequestError::Busy(error.to_string()));
        let exists = page.objects.iter().any(|object| object.key == key);
        Ok(Reading::Listed { exists, time: page.modification_time, acceptance })
    }
}
