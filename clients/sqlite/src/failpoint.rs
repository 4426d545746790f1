//! Lets a test fail one read, write, lock or commit. Only a debug build has it.

use std::cell::Cell;

use pagestore_client::ApiError;

use crate::error::Result;

thread_local! {
    /// The number of operations up to and including the one that fails, or zero.
    static REMAINING_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Makes this thread's operation number `count` fail, or none if that is zero. Returns what remains of the
/// previous `count`, which is zero after its failure.
pub fn arm_failpoint(count: u64) -> u64 {
    REMAINING_COUNT.replace(count)
}

/// Precedes each operation that can wait for the cluster.
#[inline]
pub fn check_failpoint() -> Result<()> {
    if cfg!(debug_assertions) && arm_failpoint(REMAINING_COUNT.get().saturating_sub(1)) == 1 {
        return Err(ApiError::unavailable("injected failure").into());
    }
    Ok(())
}
