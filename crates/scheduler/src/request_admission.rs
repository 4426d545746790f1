//! Makes an overload refuse a request at its first permit instead of a later one.
//!
//! A read can need dozens of permits in sequence. If an overload refused each with the same probability,
//! nearly every read would use some and then fail, and none would finish.

use std::cell::Cell;

tokio::task_local! {
    /// Set during [`RequestAdmission::poll_request`].
    static IS_ADMITTED: Cell<bool>;
}

/// Whether one request has been granted a permit by [`crate::Resource::acquire_for_request`].
#[derive(Default)]
pub struct RequestAdmission {
    is_admitted: bool,
}

impl RequestAdmission {
    /// Calls `poll`, which advances the request.
    #[inline]
    pub fn poll_request<T>(&mut self, poll: impl FnOnce() -> T) -> T {
        IS_ADMITTED.sync_scope(Cell::new(self.is_admitted), || {
            let output = poll();
            self.is_admitted = is_request_admitted();
            output
        })
    }
}

/// Returns whether the caller runs in [`RequestAdmission::poll_request`] of a request that has had a permit.
pub fn is_request_admitted() -> bool {
    IS_ADMITTED.try_with(Cell::get).unwrap_or(false)
}

pub(crate) fn admit_request() {
    _ = IS_ADMITTED.try_with(|is_admitted| is_admitted.set(true));
}
