//! Below format level 3, a retention version is derived from its *scope number*: a generation or a term.
//! The last scopes may have left no object, so a recovery skips some. It records where it has continued,
//! because a later recovery may find the same remaining objects.

use std::fmt::Display;

use crate::{ClusterRecovery, RecoveryError};

/// Has one object `<subject>/<scope number>` per skip.
const SKIPPED_SCOPE_PREFIX: &str = "skipped-scopes/";
pub(crate) const SKIPPED_SCOPE_COUNT: u64 = 10_000;

impl ClusterRecovery {
    /// Returns a number above `known_number` and above every earlier result for `subject`.
    /// `compute_skip_count` gets the highest of those.
    pub(crate) async fn skip_scopes(
        &self,
        subject: impl Display,
        known_number: u64,
        compute_skip_count: impl FnOnce(u64) -> u64,
    ) -> Result<u64, RecoveryError> {
        let prefix = format!("{SKIPPED_SCOPE_PREFIX}{subject}/");
        let objects = self.bucket.list(&prefix).await?;
        let numbers = objects.iter().filter_map(|it| it.key.strip_prefix(&prefix)?.parse().ok());
        let last_number = numbers.fold(known_number, u64::max);
        let new_number = last_number + compute_skip_count(last_number);
        self.bucket.put(&format!("{prefix}{new_number}"), "skipped").await?;
        Ok(new_number)
    }
}
