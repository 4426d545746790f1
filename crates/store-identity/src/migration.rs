//! Migrates a stopped cluster of a format level that this release does not write.
//!
//! Only the markers change, the first one last, so the next start resumes an interrupted migration. Every
//! other object is converted by its next write. A process of an earlier release that the check misses, such
//! as a suspended one, is fenced:
//! - It cannot start, because it cannot accept the markers.
//! - A controller cannot read the catalog once one of this release has taken over.
//! - The heartbeats of a server no longer count, so it is declared down and its log is sealed. It cannot
//!   read a manifest that this release has written.

use std::time::Duration;

use pagestore_bucket::Bucket;
use pagestore_platform::Environment;
use pagestore_types::envelope::FormatLevel;
use tokio::time::sleep;

use crate::{
    error::{Result, VerificationError},
    keys::CATALOG_HEAD_KEY,
    marker::{raise_marker_levels, read_cluster_marker},
};

/// The active controller of every release rewrites the head twice per second.
const OBSERVATION_DURATION: Duration = Duration::from_secs(2);

/// Raises a cluster whose marker has `format_level` to the latest level, unless this release writes
/// `format_level`. Returns whether it has done so. Fails, and changes nothing, if a controller is active.
pub async fn migrate_cluster(
    bucket: &Bucket,
    environment: &Environment,
    format_level: FormatLevel,
) -> Result<bool> {
    if format_level >= FormatLevel::MIN_WRITABLE {
        return Ok(false);
    }
    let head_version = bucket.get(CATALOG_HEAD_KEY).await?.map(|object| object.version);
    sleep(OBSERVATION_DURATION).await;
    let is_active =
        bucket.get(CATALOG_HEAD_KEY).await?.map(|object| object.version) != head_version;
    // Another node may have migrated or finalized the cluster meanwhile.
    if read_cluster_marker(bucket, environment).await?.format_level >= FormatLevel::MIN_WRITABLE {
        return Ok(false);
    }
    if is_active {
        return Err(VerificationError::RunningAtEarlierLevel { format_level });
    }
    raise_marker_levels(bucket, environment, FormatLevel::LATEST, FormatLevel::LATEST).await?;
    Ok(true)
}
