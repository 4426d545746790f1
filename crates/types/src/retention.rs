//! The precondition of a change of a retention whose caller has no fencing number, as over HTTP.

use serde::{Deserialize, Serialize};

use crate::{ApiError, Timestamp};

/// The low bits of a version, which count calls.
const CALL_COUNT_BITS: u32 = 20;

/// Keeps a delayed call from reverting a later one. Every call that sets a retention raises its version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionCondition {
    /// Without it, a call can shorten only a retention of version 0, which no call has set.
    pub expected_version: Option<u64>,
}

impl RetentionCondition {
    /// Returns a version above those of the first `scope_count` attachments or terms. Below format level 3,
    /// each of them counted in memory, from its own start.
    pub fn compute_version_after(scope_count: u64) -> u64 {
        scope_count << CALL_COUNT_BITS
    }

    /// Returns a version above all those that were reported before `now`, for a recovery that has lost the last one.
    pub fn compute_recovered_version(now: Timestamp) -> u64 {
        Self::compute_version_after(now.0 / 1_000_000)
    }

    /// Returns whether [`Self::check_change`] can refuse `new_s` in any state.
    pub fn may_refuse_change(self, new_s: Option<u64>) -> bool {
        new_s.is_some() || self.expected_version.is_some()
    }

    /// Fails unless the retention `current_s` of `version` may become `new_s`.
    pub fn check_change(
        self,
        current_s: Option<u64>,
        version: u64,
        new_s: Option<u64>,
    ) -> Result<(), ApiError> {
        let is_shortened = new_s.is_some_and(|new_s| current_s.is_none_or(|it| new_s < it));
        match self.expected_version {
            // It may be the retry of a call that has taken effect.
            _ if new_s == current_s => Ok(()),
            Some(expected) if expected != version => Err(ApiError::invalid_argument(format!(
                "expected_retention_version is {expected}, but retention_version is {version}"
            ))),
            None if is_shortened && version > 0 => Err(ApiError::invalid_argument(format!(
                "a shorter retention_s needs expected_retention_version, so that a delayed call \
                 cannot erase history; retention_version is {version}"
            ))),
            _ => Ok(()),
        }
    }
}
