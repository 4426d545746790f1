//! Tries every operation that recovery and deletion need on one store, before any data depends on it.
//!
//! Commits need only PUT, so a store that cannot list or delete would otherwise be found out by the
//! first failover. A probe writes a few small objects under a prefix of its own, and deletes them.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{FutureExt, future::join_all, join, try_join};
use pagestore_platform::Environment;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Bucket, BucketError, RequestKind, RetryPolicy, RetrySeries, WriteOutcome, backend::Digests,
    routing::SPACE_PROBE_PREFIX, s3::RangeIgnored,
};

/// The prefix of the objects of the start-up probes. They contain no data of the cluster.
const PROBE_PREFIX: &str = "probes/";
const DIRECTORY_NAMES: [&str; 2] = ["a", "b"];
const KEY_SUFFIX: &str = "/pagestore-probe";
/// How many writes with one condition compete.
const CONTENDER_COUNT: usize = 8;
/// A step that waits for the store fails more often than this.
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(30);
/// A start outlasts a shorter fault of some requests, as the running nodes do.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(60);
const AVAILABILITY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A larger probe repeats its content. No store compresses across this distance.
const MAX_RANDOM_BYTES: usize = 4 << 20;
const MAX_DELETION_COUNT: usize = 3;
/// Older objects belong to a probe that was interrupted. It is far above any usable clock error.
const MAX_PROBE_AGE: Duration = Duration::from_secs(24 * 60 * 60);
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(1);
const CRC_PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A store is defective if this many consecutive probes fail while it serves other requests.
const MAX_FAILED_PROBE_COUNT: usize = 3;
/// How many writes and reads must succeed without a retry to show that.
const AVAILABILITY_CHECK_COUNT: usize = 3;

/// A property of a store that makes it unsafe for a cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreDefect {
    #[error(
        "GET does not reflect a completed {0}; turn off caching in any gateway or proxy, or use a \
         store with read-after-write consistency"
    )]
    StaleRead(&'static str),
    #[error(
        "LIST returned {actual:?} instead of {expected:?}; turn off caching in any gateway or \
         proxy, or use a store with complete and consistent listings"
    )]
    WrongListing { expected: Vec<String>, actual: Vec<String> },
    #[error("GET returned the wrong bytes for a Range header; use a store that supports ranges")]
    WrongRange,
    #[error("PUT failed although its {0} condition holds; use a store with conditional writes")]
    FalseConflict(&'static str),
    #[error(
        "it ignores the {0} header or tests it without a lock: {1} concurrent PUTs with one \
         condition succeeded; use a store with atomic conditional writes"
    )]
    NonAtomicCondition(&'static str, usize),
    #[error(
        "it has accepted an upload that does not match its CRC-64, SHA-256 and MD5, so data that is \
         altered in transit could stay; use a store that verifies a digest"
    )]
    DigestIgnored,
    #[error(
        "it has answered an altered upload with another error than BadDigest, so it is unknown \
         whether it verifies a digest: {0}"
    )]
    DigestUnconfirmed(BucketError),
    #[error(
        "the bucket has versioning enabled or suspended, so it keeps deleted data or a marker for each \
         deleted object; use a bucket that has never had versioning, and copy the current objects \
         there while all nodes are stopped"
    )]
    Versioning,
    #[error(
        "{0}. pagestore needs an existing bucket and the permissions s3:GetObject, s3:PutObject, \
         s3:DeleteObject and s3:ListBucket on all of it"
    )]
    Rejection(BucketError),
    #[error(
        "{0}. The clocks of this machine and the store differ by more than a request signature \
         allows, usually 15 minutes; synchronize both clocks"
    )]
    ClockOffset(BucketError),
    #[error("it serves other writes and reads, but one kind of request keeps failing: {0}")]
    PersistentFailure(BucketError),
}

pub enum ProbeError {
    Unavailable(BucketError),
    Defect(StoreDefect),
}

impl From<StoreDefect> for ProbeError {
    fn from(defect: StoreDefect) -> Self {
        Self::Defect(defect)
    }
}

impl From<BucketError> for ProbeError {
    fn from(error: BucketError) -> Self {
        match error {
            BucketError::Unavailable { reason, .. }
                if reason.contains(&RangeIgnored.to_string()) =>
            {
                StoreDefect::WrongRange.into()
            }
            BucketError::Unavailable { .. } => Self::Unavailable(error),
            BucketError::Rejected { ref reason, .. } if reason.contains("RequestTimeTooSkewed") => {
                StoreDefect::ClockOffset(error).into()
            }
            BucketError::Rejected { .. } => StoreDefect::Rejection(error).into(),
            BucketError::NotFound { .. } => StoreDefect::StaleRead("PUT of a new key").into(),
        }
    }
}

impl Bucket {
    /// Returns once operations keep failing although every store serves other writes and reads. A node runs
    /// this beside its first start, whose steps wait for the end of an outage.
    pub async fn wait_for_persistent_failure(&self, environment: &Environment) -> BucketError {
        let mut failures = self.last_failure.subscribe();
        let stores = Vec::from_iter(self.split_into_stores().map(|(_, store)| store));
        loop {
            failures.changed().await.expect("self holds the sender");
            let (mut failure_count, mut failure_time) = (1, Instant::now());
            let earliest_end_time = failure_time + MIN_FAILURE_DURATION;
            // The checks are continuous, because an operation can fail just after the end of a short outage.
            while failure_time.elapsed() < MAX_FAILURE_INTERVAL {
                let checks = join_all(stores.iter().map(|store| is_available(store, environment)));
                if checks.await.contains(&false) {
                    break;
                }
                // Operations that have failed together count once.
                let is_new = failure_time.elapsed() >= self.retry_policy.retry_period;
                if is_new && failures.has_changed().is_ok_and(|has_changed| has_changed) {
                    (failure_count, failure_time) = (failure_count + 1, Instant::now());
                }
                let error = failures.borrow_and_update().clone().expect("only errors are sent");
                if failure_count >= MAX_FAILED_PROBE_COUNT && failure_time >= earliest_end_time {
                    return error;
                }
                sleep(AVAILABILITY_CHECK_INTERVAL).await;
            }
            sleep(AVAILABILITY_CHECK_INTERVAL).await;
            failures.mark_unchanged();
        }
    }

    /// Returns whether every store accepts one write of `byte_count` bytes. The objects are deleted.
    pub async fn probe_free_space(&self, environment: &Environment, byte_count: usize) -> bool {
        let key = generate_space_probe_key(environment);
        let is_accepted = self.put_space_probe(&key, byte_count).await;
        self.clone().delete_space_probe(key).await;
        is_accepted
    }

    /// Returns whether every store accepts a write of `byte_count` bytes, a read and a listing of the keys
    /// of databases. The returned future deletes the objects.
    pub async fn probe_access(
        &self,
        environment: &Environment,
        byte_count: usize,
    ) -> (bool, impl Future<Output = ()> + use<>) {
        let key = generate_space_probe_key(environment);
        let prefix = key.trim_end_matches(|character| character != '/');
        let reads = self.split_into_stores().map(|(_, store)| async {
            let store = store.without_retries();
            tokio::try_join!(biased; store.get(&key), store.list(prefix)).is_ok()
        });
        let (is_writable, reads) =
            tokio::join!(biased; self.put_space_probe(&key, byte_count), join_all(reads));
        (is_writable && !reads.contains(&false), self.clone().delete_space_probe(key))
    }

    async fn put_space_probe(&self, key: &str, byte_count: usize) -> bool {
        // A store that compresses would need no space for zeros.
        let mut chunk = vec![0; byte_count.min(MAX_RANDOM_BYTES)];
        rand::fill(&mut chunk[..]);
        let (chunk, offsets) = (Bytes::from(chunk), (0..byte_count).step_by(MAX_RANDOM_BYTES));
        let content =
            &Vec::from_iter(offsets.map(|it| chunk.slice(..chunk.len().min(byte_count - it))));
        let probes = self.split_into_stores().map(|(_, store)| async move {
            store.without_retries().put(key, content.clone()).await.is_ok()
        });
        !join_all(probes).await.contains(&false)
    }

    async fn delete_space_probe(self, key: String) {
        let keys = &[key];
        join_all(
            self.split_into_stores().map(|(_, store)| async move { store.delete(keys).await }),
        )
        .await;
    }

    fn without_retries(self) -> Self {
        let single_attempt = RetryPolicy { retry_period: Duration::ZERO, ..self.retry_policy };
        self.with_retry_policy(single_attempt)
    }

    /// Deletes what [`Self::probe_free_space`] has left after a late write, a failed deletion or a crash. A
    /// running probe does not need its object.
    pub async fn delete_space_probes(&self) -> Result<(), BucketError> {
        let deletions = self.split_into_stores().map(|(_, store)| async move {
            let objects = store.list(SPACE_PROBE_PREFIX).await?;
            store.delete(&Vec::from_iter(objects.into_iter().map(|object| object.key))).await
        });
        join_all(deletions).await.into_iter().collect()
    }

    /// Finds out which stores verify the CRC-64, for a process that has skipped [`probe_store`]. Until
    /// then, its uploads to them carry all digests. It waits through an outage.
    pub async fn probe_crc_support(&self, environment: &Environment) {
        let probes = self.split_into_stores().map(|(_, store)| async move {
            let state = store.get_store_state();
            if state.is_crc_trusted() || state.verifies_crc.get().is_some() {
                return;
            }
            let key = format!("{}altered{KEY_SUFFIX}", generate_prefix(PROBE_PREFIX, environment));
            while probe_crc(&store, &key).await.is_err() {
                sleep(CRC_PROBE_RETRY_DELAY).await;
            }
            _ = store.delete(&[key]).await;
        });
        join_all(probes).await;
    }

    /// Updates [`Self::has_versioning`] with a write to each third-party store.
    pub async fn probe_versioning(&self, environment: &Environment) -> Result<(), BucketError> {
        let stores = self.split_into_stores().filter(|(_, it)| it.get_store_state().needs_check());
        let probes = stores.map(|(_, store)| async move {
            let prefix = generate_prefix(PROBE_PREFIX, environment);
            let key = format!("{prefix}versioning{KEY_SUFFIX}");
            store.put(&key, "versioning").await?;
            store.delete(&[key]).await
        });
        join_all(probes).await.into_iter().collect()
    }
}

fn get_time_s(environment: &Environment) -> u64 {
    let now = SystemTime::from(environment.get_wall_time());
    now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// A gateway can have a rule for the keys of layers.
fn generate_space_probe_key(environment: &Environment) -> String {
    format!("{}layers{KEY_SUFFIX}", generate_prefix(SPACE_PROBE_PREFIX, environment))
}

fn generate_prefix(parent_prefix: &str, environment: &Environment) -> String {
    format!("{parent_prefix}{}-{:016x}/", get_time_s(environment), environment.generate_u64())
}

/// `store` must be a handle of a single store. Only an outage gives [`ProbeError::Unavailable`], so a
/// caller that waits for its end does not wait for a store that will never pass.
pub async fn probe_store(store: &Bucket, environment: &Environment) -> Result<(), ProbeError> {
    let mut failure_count = 0;
    loop {
        match probe_operations(store, environment).await {
            Err(ProbeError::Unavailable(error)) if is_available(store, environment).await => {
                failure_count += 1;
                if failure_count == MAX_FAILED_PROBE_COUNT {
                    return Err(StoreDefect::PersistentFailure(error).into());
                }
                tracing::warn!(%error, "repeating the start-up check of the object store");
            }
            result => return result,
        }
    }
}

async fn is_available(store: &Bucket, environment: &Environment) -> bool {
    let store = store.clone().without_retries();
    let key = format!("{}available{KEY_SUFFIX}", generate_prefix(PROBE_PREFIX, environment));
    let mut success_count = 0;
    while success_count < AVAILABILITY_CHECK_COUNT
        && store.get(&key).await.is_ok()
        && store.put(&key, "available").await.is_ok()
    {
        success_count += 1;
    }
    if success_count > 0 {
        _ = timeout(CLEANUP_TIMEOUT, store.delete(&[key])).await;
    }
    success_count == AVAILABILITY_CHECK_COUNT
}

async fn probe_operations(store: &Bucket, environment: &Environment) -> Result<(), ProbeError> {
    let now_s = get_time_s(environment);
    // The listing comes first, so that nothing is written through a wrong endpoint URL.
    let (expired_keys, ()) = try_join!(
        list_expired_keys(store, PROBE_PREFIX, now_s),
        delete_expired_space_probes(store, now_s).map(Ok)
    )?;

    let prefix = generate_prefix(PROBE_PREFIX, environment);
    let keys = DIRECTORY_NAMES.map(|name| format!("{prefix}{name}{KEY_SUFFIX}"));
    let [contended_key, altered_key] =
        ["contended", "altered"].map(|name| format!("{prefix}{name}{KEY_SUFFIX}"));
    let mut write_result = probe_writes_and_reads(store, &prefix, &keys).await;
    let mut keys = keys.to_vec();
    if write_result.is_ok() {
        let (contention_result, digest_result) =
            join!(probe_contention(store, &contended_key), probe_digests(store, &altered_key));
        write_result = contention_result.and(digest_result);
        keys.extend([contended_key, altered_key]);
    }
    // An old object that cannot be deleted must not prevent a start.
    let (delete_result, _) =
        join!(store.delete(&keys), timeout(CLEANUP_TIMEOUT, store.delete(&expired_keys)));
    write_result?;
    delete_result?;
    // A PUT that timed out and was sent again can be applied after a deletion.
    for _ in 1..MAX_DELETION_COUNT {
        if check_deletion(store, &prefix, &keys[0]).await.is_ok() {
            return Ok(());
        }
        store.delete(&keys).await?;
    }
    check_deletion(store, &prefix, &keys[0]).await
}

async fn list_expired_keys(
    store: &Bucket,
    prefix: &str,
    now_s: u64,
) -> Result<Vec<String>, ProbeError> {
    let mut keys = list_keys(store, prefix).await?;
    keys.retain(|key| {
        parse_creation_time_s(key)
            .is_some_and(|time_s| now_s.saturating_sub(time_s) > MAX_PROBE_AGE.as_secs())
    });
    Ok(keys)
}

/// Ignores failures, because a node must start while the keys of databases are unavailable.
async fn delete_expired_space_probes(store: &Bucket, now_s: u64) {
    let deletion = async {
        let keys = list_expired_keys(store, SPACE_PROBE_PREFIX, now_s).await.unwrap_or_default();
        if keys.is_empty() { Ok(()) } else { store.delete(&keys).await }
    };
    let _ = timeout(CLEANUP_TIMEOUT, deletion).await;
}

async fn check_deletion(store: &Bucket, prefix: &str, key: &str) -> Result<(), ProbeError> {
    let (object, listed_keys) = try_join!(store.get(key), list_keys(store, prefix))?;
    check_condition(!store.has_versioning(), StoreDefect::Versioning)?;
    check_condition(object.is_none(), StoreDefect::StaleRead("DELETE"))?;
    check_listing(listed_keys, Vec::new())
}

fn parse_creation_time_s(key: &str) -> Option<u64> {
    let name = key.strip_prefix(PROBE_PREFIX).or_else(|| key.strip_prefix(SPACE_PROBE_PREFIX))?;
    name.strip_suffix(KEY_SUFFIX)?.split_once('-')?.0.parse().ok()
}

/// Each read is sent before and after a change, so a cache would return the earlier response.
async fn probe_writes_and_reads(
    store: &Bucket,
    prefix: &str,
    keys @ [key, other_key]: &[String; 2],
) -> Result<(), ProbeError> {
    let paged_store = store.clone().with_list_page_size(1);
    try_join!(store.get(key), paged_store.list(prefix))?;
    let (outcome, ()) =
        try_join!(store.create(key, "created"), store.put(other_key, "0123456789"))?;
    check_condition(!store.has_versioning(), StoreDefect::Versioning)?;

    let WriteOutcome::Written(_) = outcome else {
        return Err(StoreDefect::FalseConflict("If-None-Match").into());
    };
    let (object, inner_range, whole_range, clamped_range, listed_keys, directories) = try_join!(
        store.get(key),
        store.get_range(other_key, 2..5),
        store.get_range(other_key, 0..10),
        store.get_range(other_key, 7..20),
        list_keys(&paged_store, prefix),
        paged_store.list_directories(prefix),
    )?;
    let object = object.filter(|object| object.content == "created");
    let object = object.ok_or(StoreDefect::StaleRead("PUT of a new key"))?;
    let ranges = [inner_range, whole_range, clamped_range];
    check_condition(ranges == ["234", "0123456789", "789"], StoreDefect::WrongRange)?;
    check_listing(listed_keys, keys.to_vec())?;
    check_listing(directories, DIRECTORY_NAMES.map(String::from).into())?;

    let WriteOutcome::Written(_) = store.replace(key, &object.version, "replaced").await? else {
        return Err(StoreDefect::FalseConflict("If-Match").into());
    };
    let is_replaced = store.get(key).await?.is_some_and(|object| object.content == "replaced");
    check_condition(is_replaced, StoreDefect::StaleRead("PUT of an existing key"))
}

/// Sends concurrent writes with one condition, of which at most one may succeed. A store that tests
/// the condition without a lock fails this only if two of them overlap.
async fn probe_contention(store: &Bucket, key: &str) -> Result<(), ProbeError> {
    // The object server tests conditions under a lock.
    if !store.get_store_state().needs_check() {
        return Ok(());
    }
    let mut version = None;
    for header in ["If-None-Match", "If-Match"] {
        let write = async |index| {
            let content = format!("{header} {index}").into_bytes();
            match &version {
                None => store.create(key, content).await,
                Some(version) => store.replace(key, version, content).await,
            }
        };
        let mut versions = Vec::new();
        for outcome in join_all((0..CONTENDER_COUNT).map(write)).await {
            if let WriteOutcome::Written(version) = outcome? {
                versions.push(version);
            }
        }
        match versions.len() {
            0 => return Err(StoreDefect::FalseConflict(header).into()),
            1 => version = versions.pop(),
            count => return Err(StoreDefect::NonAtomicCondition(header, count).into()),
        }
    }
    Ok(())
}

/// Finds the cheapest digests for which the store refuses an altered upload. Only the sender of such an
/// upload could replace it, and that process may end first.
async fn probe_digests(store: &Bucket, key: &str) -> Result<(), ProbeError> {
    if probe_crc(store, key).await? {
        return Ok(());
    }
    match accepts_altered_upload(store, key, Digests::All).await {
        Err(error @ BucketError::Rejected { .. }) => {
            Err(StoreDefect::DigestUnconfirmed(error).into())
        }
        result => check_condition(!result?, StoreDefect::DigestIgnored),
    }
}

/// Records and returns whether the store refuses an altered upload for its CRC-64 alone.
async fn probe_crc(store: &Bucket, key: &str) -> Result<bool, BucketError> {
    let verifies_crc = match accepts_altered_upload(store, key, Digests::Crc).await {
        // A bucket policy can require the SHA-256.
        Err(BucketError::Rejected { .. }) => false,
        result => !result?,
    };
    store.get_store_state().verifies_crc.get_or_init(|| verifies_crc);
    Ok(verifies_crc)
}

async fn accepts_altered_upload(
    store: &Bucket,
    key: &str,
    digests: Digests,
) -> Result<bool, BucketError> {
    let (endpoint, policy) = (&store.routes.get_backends()[0], &store.retry_policy);
    let attempt = || policy.run_with_timeout(endpoint.backend.probe_altered_upload(key, digests));
    policy.run_with_retries(RetrySeries::new(endpoint, RequestKind::Put, key), attempt).await
}

async fn list_keys(store: &Bucket, prefix: &str) -> Result<Vec<String>, BucketError> {
    Ok(store.list(prefix).await?.into_iter().map(|object| object.key).collect())
}

fn check_listing(actual: Vec<String>, expected: Vec<String>) -> Result<(), ProbeError> {
    check_condition(actual == expected, StoreDefect::WrongListing { expected, actual })
}

fn check_condition(condition: bool, defect: StoreDefect) -> Result<(), ProbeError> {
    if condition { Ok(()) } else { Err(defect.into()) }
}
