//! The order in which a caller tries the controllers, and the error if all of them fail.
//!
//! A standby refuses a request without a redirect, so a caller finds the leader by trying each
//! controller. Connections, timeouts and retries are the caller's.

use std::{iter::Chain, ops::Range};

use pagestore_types::ApiError;

/// One pass over the configured controllers. It performs no I/O and never waits.
pub struct ControllerSearch {
    remaining_indexes: Chain<Range<usize>, Range<usize>>,
    error: Option<ApiError>,
}

impl ControllerSearch {
    /// Starts at `first_index` and wraps around at `controller_count`.
    pub fn new(controller_count: usize, first_index: usize) -> Self {
        let remaining_indexes = (first_index..controller_count).chain(0..first_index);
        Self { remaining_indexes, error: None }
    }

    /// Returns the index of the next controller to try, or `None` after the last one.
    pub fn take_next_index(&mut self) -> Option<usize> {
        self.remaining_indexes.next()
    }

    pub fn record_failure(&mut self, mut error: ApiError) {
        if let Some(previous_error) = self.error.take() {
            error.message = format!("{}; {}", previous_error.message, error.message);
            if error.page_size.is_none() {
                (error.owner, error.page_size) = (previous_error.owner, previous_error.page_size);
            }
        }
        self.error = Some(error);
    }

    /// Returns the last error with the messages of all and any route hint, since that of a standby
    /// does not say why the leader refused.
    pub fn into_error(self) -> ApiError {
        self.error.unwrap_or_else(|| ApiError::unavailable("no controller is configured"))
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::ErrorCode;

    use super::*;

    #[test]
    fn search_visits_each_index_once_from_first_index() {
        let mut search = ControllerSearch::new(3, 1);
        let indexes: Vec<_> = std::iter::from_fn(|| search.take_next_index()).collect();
        assert_eq!(indexes, [1, 2, 0]);
    }

    #[test]
    fn error_has_the_last_code_and_all_messages() {
        let mut search = ControllerSearch::new(2, 0);
        search.record_failure(ApiError::invalid_argument("leader"));
        search.record_failure(ApiError::unavailable("standby"));
        let error = search.into_error();
        assert_eq!((error.code, &*error.message), (ErrorCode::Unavailable, "leader; standby"));
    }

    #[test]
    fn search_without_controllers_is_unavailable() {
        let mut search = ControllerSearch::new(0, 0);
        assert_eq!(search.take_next_index(), None);
        assert_eq!(search.into_error().code, ErrorCode::Unavailable);
    }
}
