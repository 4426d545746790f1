//! The start-up check of the object storage.
//!
//! Every store (one bucket at one endpoint) holds a marker that names its cluster and its position
//! among the stores. Markers identify stores by content, so URLs may change. A cluster is created
//! in three steps, which any number of processes may run concurrently or resume after a crash:
//! create the first store's marker, create the others, then set `is_complete` in the first.

#[cfg(test)]
mod tests;

use std::{fmt, time::Duration};

use pagestore_platform::{Backoff, Environment};
use pagestore_types::{
    ClusterId,
    envelope::{FormatError, StoredFormat},
};
use serde::{Deserialize, Serialize};

use crate::{Bucket, BucketError, ObjectVersion, StoredObject, WriteOutcome};

/// The key of the marker in each store.
pub const CLUSTER_KEY: &str = "cluster";

/// The position of a store in the configuration. Log stores follow the main stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorePosition {
    pub index: usize,
    pub main_store_count: usize,
    pub log_store_count: usize,
}

impl fmt::Display for StorePosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { index, main_store_count, log_store_count } = self;
        write!(formatter, "store {index} of {main_store_count} main + {log_store_count} log stores")
    }
}

/// The content of [`CLUSTER_KEY`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClusterMarker {
    cluster_id: ClusterId,
    position: StorePosition,
    /// In the first store: all markers have been created, so a missing one means lost data.
    is_complete: bool,
    /// Makes the bytes of each write distinct.
    nonce: u64,
}

impl StoredFormat for ClusterMarker {
    const MAGIC: [u8; 4] = *b"PSCL";
    const FORMAT_VERSION: u32 = 1;
}

/// Why a process must not use the configured object storage.
#[derive(Debug, thiserror::Error)]
pub enum VerificationError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error("object {CLUSTER_KEY:?} in {position} is invalid: {source}")]
    InvalidMarker { position: StorePosition, source: FormatError },
    #[error("{position} ignores the {header} header, so it cannot protect data from two writers")]
    ConditionIgnored { position: StorePosition, header: &'static str },
    #[error(
        "the S3 endpoints or buckets differ from those the cluster was created with: the store \
         configured as {configured} was created as {stored}"
    )]
    WrongPosition { configured: StorePosition, stored: StorePosition },
    #[error("{position} belongs to cluster {actual}, but the first store belongs to {expected}")]
    WrongCluster { position: StorePosition, expected: ClusterId, actual: ClusterId },
    #[error(
        "{position} has no object {CLUSTER_KEY:?} although the cluster exists: its endpoint or \
         bucket name is wrong, or it has lost its data"
    )]
    MissingMarker { position: StorePosition },
}

type Result<T> = std::result::Result<T, VerificationError>;

/// Returns the id of the cluster that owns `bucket`, and creates the cluster if `bucket` is new.
///
/// Fails unless the stores are those of the cluster, in the same order, and each of them enforces
/// both kinds of conditional write.
pub async fn verify_cluster(bucket: &Bucket, environment: &Environment) -> Result<ClusterId> {
    let stores: Vec<_> = (bucket.split_into_stores())
        .map(|(position, bucket)| Store { position, bucket, environment })
        .collect();
    let (first_store, other_stores) = stores.split_first().expect("a bucket has a store");

    // The first store is read last, because a concurrent creator writes it first.
    let mut has_other_marker = false;
    for store in other_stores {
        has_other_marker |= store.read_marker().await?.is_some();
    }
    let (first_marker, first_version) = match first_store.read_marker().await? {
        Some(stored) => stored,
        None if has_other_marker => return Err(first_store.create_missing_marker_error()),
        None => first_store.create_marker(ClusterId(environment.generate_u128())).await?,
    };
    first_store.check_conditions(first_marker).await?;

    let expected = first_marker.cluster_id;
    for store in other_stores {
        let (marker, _) = match store.read_marker().await? {
            Some(stored) => stored,
            None if first_marker.is_complete => return Err(store.create_missing_marker_error()),
            None => store.create_marker(expected).await?,
        };
        if marker.cluster_id != expected {
            let (position, actual) = (store.position, marker.cluster_id);
            return Err(VerificationError::WrongCluster { position, expected, actual });
        }
        store.check_conditions(marker).await?;
    }

    if !first_marker.is_complete {
        let content =
            first_store.encode_marker(ClusterMarker { is_complete: true, ..first_marker });
        // A conflict means that another process has completed the cluster.
        let _ = first_store.bucket.replace(CLUSTER_KEY, &first_version, content).await?;
    }
    Ok(expected)
}

/// Repeats [`verify_cluster`] for as long as the object storage is unavailable.
pub async fn wait_for_cluster(bucket: &Bucket, environment: &Environment) -> Result<ClusterId> {
    let mut backoff = Backoff::new(environment, Duration::from_millis(100), Duration::from_secs(1));
    loop {
        match verify_cluster(bucket, environment).await {
            Err(VerificationError::Bucket(error @ BucketError::Unavailable { .. })) => {
                tracing::warn!(%error, "waiting for the object store");
                backoff.sleep().await;
            }
            result => return result,
        }
    }
}

struct Store<'a> {
    position: StorePosition,
    bucket: Bucket,
    environment: &'a Environment,
}

impl Store<'_> {
    async fn read_marker(&self) -> Result<Option<(ClusterMarker, ObjectVersion)>> {
        self.bucket.get(CLUSTER_KEY).await?.map(|object| self.decode_marker(object)).transpose()
    }

    /// Returns the new marker, or that of a concurrent creator.
    async fn create_marker(&self, cluster_id: ClusterId) -> Result<(ClusterMarker, ObjectVersion)> {
        let marker =
            ClusterMarker { cluster_id, position: self.position, is_complete: false, nonce: 0 };
        match self.bucket.create(CLUSTER_KEY, self.encode_marker(marker)).await? {
            WriteOutcome::Written(version) => Ok((marker, version)),
            WriteOutcome::Conflict(Some(object)) => self.decode_marker(object),
            WriteOutcome::Conflict(None) => Err(self.create_missing_marker_error()),
        }
    }

    /// Sends two writes that must fail. If the store applies them, only the nonce changes.
    async fn check_conditions(&self, marker: ClusterMarker) -> Result<()> {
        let expect_conflict = |outcome, header| match outcome {
            WriteOutcome::Conflict(_) => Ok(()),
            WriteOutcome::Written(_) => {
                Err(VerificationError::ConditionIgnored { position: self.position, header })
            }
        };
        let outcome = self.bucket.create(CLUSTER_KEY, self.encode_marker(marker)).await?;
        expect_conflict(outcome, "If-None-Match")?;
        let wrong_version = ObjectVersion(format!("\"{:032x}\"", 0).into());
        let content = self.encode_marker(marker);
        expect_conflict(
            self.bucket.replace(CLUSTER_KEY, &wrong_version, content).await?,
            "If-Match",
        )
    }

    fn encode_marker(&self, marker: ClusterMarker) -> bytes::Bytes {
        ClusterMarker { nonce: self.environment.generate_u64(), ..marker }.encode()
    }

    fn decode_marker(&self, object: StoredObject) -> Result<(ClusterMarker, ObjectVersion)> {
        let position = self.position;
        let marker = ClusterMarker::decode(&object.content)
            .map_err(|source| VerificationError::InvalidMarker { position, source })?;
        if marker.position != position {
            let stored = marker.position;
            return Err(VerificationError::WrongPosition { configured: position, stored });
        }
        Ok((marker, object.version))
    }

    fn create_missing_marker_error(&self) -> VerificationError {
        VerificationError::MissingMarker { position: self.position }
    }
}
