//! The start-up check of the object storage.
//!
//! Every store (one bucket at one endpoint) holds a marker that names its cluster and its position
//! among the stores. Markers identify stores by content, so URLs may change. A cluster is created
//! in three steps, which any number of processes may run concurrently or resume after a crash:
//! create the first store's marker, create the others, then set `is_complete` in the first.

#[cfg(test)]
mod tests;

use std::time::Duration;

use futures::future::try_join_all;
use pagestore_bucket::{Bucket, BucketError, ObjectVersion, ProbeError, WriteOutcome, probe_store};
use pagestore_platform::{Backoff, Environment};
use pagestore_types::{ClusterId, envelope::FormatLevel};

use crate::{
    error::{Result, VerificationError},
    keys::CLUSTER_KEY,
    marker::{ClusterMarker, Store},
    migration::migrate_cluster,
    pairing::verify_pairing,
};

/// Objects under these prefixes are written only after the markers, so they prove that a cluster
/// exists.
const DATA_DIRECTORIES: [&str; 4] = ["catalog", "catalog-backup", "databases", "logs"];

/// Returns whether any store of `bucket` has an object under [`DATA_DIRECTORIES`].
pub(crate) async fn has_cluster_data(bucket: &Bucket) -> Result<bool> {
    let directories = bucket.list_directories("").await?;
    Ok(directories.iter().any(|name| DATA_DIRECTORIES.contains(&&**name)))
}

/// Returns the id of the cluster that owns `bucket`, which learns the cluster's format level.
///
/// Fails unless the stores are those of a cluster, in the same order, and each of them enforces
/// both kinds of conditional write and has no defect.
pub async fn verify_cluster(bucket: &Bucket, environment: &Environment) -> Result<ClusterId> {
    open_cluster(bucket, environment, None).await
}

/// Like [`verify_cluster`], but it creates the cluster if `bucket` has none. An empty bucket may be the
/// wrong one, so only an operator's command calls it.
pub async fn create_cluster(bucket: &Bucket, environment: &Environment) -> Result<ClusterId> {
    create_cluster_at_level(bucket, environment, FormatLevel::LATEST).await
}

/// Like [`create_cluster`], but a new cluster starts at `initial_level`, as if an earlier release
/// had created it.
pub async fn create_cluster_at_level(
    bucket: &Bucket,
    environment: &Environment,
    initial_level: FormatLevel,
) -> Result<ClusterId> {
    open_cluster(bucket, environment, Some(initial_level)).await
}

/// Creates a cluster only with an `initial_level`.
async fn open_cluster(
    bucket: &Bucket,
    environment: &Environment,
    initial_level: Option<FormatLevel>,
) -> Result<ClusterId> {
    bucket.report_store_time_to(environment);
    let stores = Store::list_all(bucket, environment);
    let probes = try_join_all(stores.iter().map(Store::check_operations));
    // A restart is part of its databases' pause, so an existing cluster is checked beside the probes.
    let check_existing_cluster = async {
        let stored = stores[0].read_marker().await.ok().flatten();
        let (marker, _) = stored.filter(|(marker, _)| marker.is_complete)?;
        Some(check_markers(&stores, marker).await.map(|()| marker))
    };
    let (probe_result, existing_marker) = futures::join!(probes, check_existing_cluster);
    probe_result?;
    let marker = match existing_marker {
        Some(result) => result?,
        None => complete_cluster(bucket, &stores, initial_level).await?,
    };
    verify_pairing(bucket, marker.required_level).await?;
    bucket.raise_format_level(marker.format_level);
    if migrate_cluster(bucket, environment, marker.format_level).await? {
        let (from, to) = (marker.format_level.0, FormatLevel::LATEST.0);
        tracing::warn!(from, to, "migrated the format level");
    }
    Ok(marker.cluster_id)
}

/// Creates the cluster or resumes its creation, and returns the marker of the first store.
async fn complete_cluster(
    bucket: &Bucket,
    stores: &[Store<'_>],
    initial_level: Option<FormatLevel>,
) -> Result<ClusterMarker> {
    let (first_store, other_stores) = stores.split_first().expect("a bucket has a store");
    // The first store is read last, because a concurrent creator writes it first.
    let mut is_existing_cluster = false;
    if first_store.read_marker().await?.is_none() {
        is_existing_cluster = has_cluster_data(bucket).await?;
        if let Some(name) = bucket.get_main_bucket_name()
            && first_store.bucket.get(&format!("{name}/{CLUSTER_KEY}")).await?.is_some()
        {
            return Err(VerificationError::MisplacedCluster { bucket_name: name.to_owned() });
        }
    }
    for store in other_stores {
        is_existing_cluster |= store.read_marker().await?.is_some();
    }
    let (first_marker, first_version) = match (first_store.read_marker().await?, initial_level) {
        (Some(stored), _) if stored.0.is_complete || initial_level.is_some() => stored,
        (None, _) if is_existing_cluster => return Err(first_store.create_missing_marker_error()),
        (None, Some(level)) => {
            let cluster_id = ClusterId(first_store.environment.generate_u128());
            first_store.create_marker(cluster_id, level).await?
        }
        _ => return Err(VerificationError::NoCluster),
    };
    check_markers(stores, first_marker).await?;
    if !first_marker.is_complete {
        let content =
            first_store.encode_marker(ClusterMarker { is_complete: true, ..first_marker });
        // A conflict means that another process has completed the cluster.
        let _ = first_store.bucket.replace(CLUSTER_KEY, &first_version, content).await?;
    }
    Ok(first_marker)
}

/// Checks the conditional writes of every store, and that the others have the cluster id of the first.
async fn check_markers(stores: &[Store<'_>], first_marker: ClusterMarker) -> Result<()> {
    stores[0].check_conditions(first_marker).await?;

    let expected = first_marker.cluster_id;
    for store in &stores[1..] {
        let (marker, _) = match store.read_marker().await? {
            Some(stored) => stored,
            None if first_marker.is_complete => return Err(store.create_missing_marker_error()),
            None => store.create_marker(expected, first_marker.format_level).await?,
        };
        store.check_cluster_id(marker.cluster_id, expected)?;
        store.check_conditions(marker).await?;
    }
    Ok(())
}

/// Like [`wait_for_store`], but it also waits for the creation of the cluster.
pub async fn wait_for_cluster(bucket: &Bucket, environment: &Environment) -> Result<ClusterId> {
    let mut backoff = Backoff::new(environment, Duration::from_millis(100), Duration::from_secs(1));
    loop {
        match wait_for_store(bucket, environment).await {
            Err(error @ VerificationError::NoCluster) => {
                tracing::warn!(%error, "waiting for a cluster")
            }
            result => return result,
        }
        let first_store = &Store::list_all(bucket, environment)[0];
        while first_store.read_marker().await.is_ok_and(|it| it.is_none_or(|it| !it.0.is_complete))
        {
            backoff.sleep().await;
        }
    }
}

/// Repeats [`verify_cluster`] for as long as the object storage is unavailable.
///
/// A `bucket` that is already bound to a cluster belongs to a node that restarts itself, whose
/// configuration is known to be right. It waits through every error.
pub async fn wait_for_store(bucket: &Bucket, environment: &Environment) -> Result<ClusterId> {
    let mut backoff = Backoff::new(environment, Duration::from_millis(100), Duration::from_secs(1));
    let known_id = bucket.get_cluster_id();
    loop {
        let result = match known_id {
            Some(cluster_id) => rejoin_cluster(bucket, environment, cluster_id).await,
            None => verify_cluster(bucket, environment).await,
        };
        let error = match result {
            Ok(_) | Err(VerificationError::UnsupportedLevel { .. }) => return result,
            Err(error @ VerificationError::Bucket(BucketError::Unavailable { .. })) => error,
            Err(error) if known_id.is_some() => error,
            Err(_) => return result,
        };
        tracing::warn!(%error, "waiting for the object store");
        backoff.sleep().await;
    }
}

/// Checks that every store still belongs to the cluster `expected`, and learns its format level.
pub async fn rejoin_cluster(
    bucket: &Bucket,
    environment: &Environment,
    expected: ClusterId,
) -> Result<ClusterId> {
    bucket.report_store_time_to(environment);
    let stores = Store::list_all(bucket, environment);
    let markers = try_join_all(stores.iter().map(|store| async move {
        let stored = store.read_marker().await?;
        let (marker, _) = stored.ok_or_else(|| store.create_missing_marker_error())?;
        store.check_cluster_id(marker.cluster_id, expected).map(|()| marker)
    }));
    bucket.raise_format_level(markers.await?[0].format_level);
    Ok(expected)
}

impl Store<'_> {
    async fn check_operations(&self) -> Result<()> {
        let position = self.position;
        probe_store(&self.bucket, self.environment).await.map_err(|error| match error {
            ProbeError::Unavailable(error) => error.into(),
            ProbeError::Defect(defect) => VerificationError::DefectiveStore { position, defect },
        })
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
}
