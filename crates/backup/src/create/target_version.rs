//! Keeps the copy of a busy database from following its commits forever.
//!
//! The newest layers are replaced most often. So after several attempts, the copy holds one version,
//! and takes from each later manifest only the layers that it needs. Those are replaced ever more
//! rarely, and large deltas never.

use std::{sync::Arc, time::Duration};

use pagestore_client::{Database, select_renewal_delay};
use pagestore_layers::validate_descriptors;
use pagestore_manifest::Manifest;
use pagestore_types::{ApiError, ErrorCode, Lsn, VersionQuery};
use tokio::time::{Instant, sleep_until};

/// How long the hold of an interrupted backup lasts.
const HOLD_DURATION: Duration = Duration::from_secs(120);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct TargetVersion {
    database: Database,
    hold_id: u64,
    lsn: Option<Lsn>,
    renewal_time: Instant,
}

impl TargetVersion {
    pub fn new(database: Database, hold_id: u64) -> Self {
        Self { database, hold_id, lsn: None, renewal_time: Instant::now() }
    }

    /// Returns the part of `manifest` that has the target. Its last version becomes the target if there
    /// is none, or if that has expired.
    pub async fn limit_manifest(&mut self, manifest: Manifest) -> Result<Manifest, ApiError> {
        let Some(lsn) = self.lsn.filter(|lsn| *lsn >= manifest.oldest_lsn) else {
            self.lsn = Some(manifest.flushed.lsn);
            self.send_hold(HOLD_DURATION).await;
            return Ok(manifest);
        };
        let end_lsn = find_layer_boundary(&manifest, lsn);
        let flushed = match self.database.find_version(VersionQuery::Lsn(end_lsn)).await {
            Err(error) if error.code == ErrorCode::LsnExpired => return Ok(manifest),
            result => result?,
        };
        let mut limited = Manifest { flushed, ..manifest.clone() };
        limited.layers.inline.retain(|layer| layer.end_lsn <= end_lsn);
        limited.commit_digests.clear();
        limited.durability_marks.clear();
        let is_valid = flushed.lsn == end_lsn
            && validate_descriptors(&limited, limited.layers.inline.iter().map(Arc::as_ref))
                .is_ok();
        Ok(if is_valid { limited } else { manifest })
    }

    /// Renews the hold while `operation` runs.
    pub async fn hold_during<T>(&mut self, operation: impl Future<Output = T>) -> T {
        let renew_hold = async {
            loop {
                sleep_until(self.renewal_time).await;
                self.send_hold(HOLD_DURATION).await;
            }
        };
        tokio::select! {
            biased;
            output = operation => output,
            never = renew_hold => never,
        }
    }

    pub async fn release_hold(mut self) {
        self.send_hold(Duration::ZERO).await;
    }

    /// A failure at worst lets the target expire, which selects a new one.
    async fn send_hold(&mut self, duration: Duration) {
        let result = match self.lsn {
            Some(lsn) => self.database.hold_version(self.hold_id, lsn, duration).await,
            None => Ok(()),
        };
        self.renewal_time = Instant::now() + select_renewal_delay(&result, RENEWAL_INTERVAL);
    }
}

/// Returns the lowest LSN at or above `lsn` that no layer spans.
fn find_layer_boundary(manifest: &Manifest, lsn: Lsn) -> Lsn {
    let mut ranges =
        Vec::from_iter(manifest.layers.inline.iter().map(|it| (it.start_lsn, it.end_lsn)));
    ranges.sort();
    let extend = |boundary: Lsn, (start_lsn, end_lsn): (Lsn, Lsn)| {
        if start_lsn < boundary { boundary.max(end_lsn) } else { boundary }
    };
    ranges.into_iter().fold(lsn, extend)
}
