//! The precondition of a change of a retention whose caller has no fencing number, as over HTTP.

use serde::{Deserialize, Serialize};

use crate::ApiError;

/// Keeps a delayed call from reverting a later one. Every call that sets a retention raises its version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionCondition {
    /// Without it, a call can shorten only a retention of version 0, which no call has set.
    pub expected_version: Option<u64>,
}

impl RetentionCondition {
    /// Returns the first version of the attachment or term `scope_number`, which counts from 1, for a format level
    /// that stores no version. Any earlier scope may have set the retention, so only the first begins at 0.
    pub fn compute_unstored_version(scope_number: u64) -> u64 {
        scope_number.saturating_sub(1) << 20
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
