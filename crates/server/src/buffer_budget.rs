//! Server-wide accounting of the memory that connections retain between their turns.
//!
//! The limit is soft: a connection reports its usage afterwards, and while the budget is exhausted
//! it takes on no work that would raise its usage above [`FREE_BYTES`]. A connection within that
//! allowance never writes to the shared counter.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// What each connection may retain without being charged. One page of any size fits.
pub(crate) const FREE_BYTES: usize = 65 << 10;

pub(crate) struct BufferBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

impl BufferBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: AtomicUsize::new(0) }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }
}

/// The share of one connection. Dropping it returns the share.
pub(crate) struct BufferAccount {
    budget: Arc<BufferBudget>,
    charged_bytes: usize,
}

impl BufferAccount {
    pub fn new(budget: Arc<BufferBudget>) -> Self {
        Self { budget, charged_bytes: 0 }
    }

    #[inline]
    pub fn set_usage(&mut self, byte_count: usize) {
        let charged_bytes = byte_count.saturating_sub(FREE_BYTES);
        if charged_bytes != self.charged_bytes {
            // The addition wraps, so it also subtracts.
            let difference = charged_bytes.wrapping_sub(self.charged_bytes);
            self.budget.used_bytes.fetch_add(difference, Relaxed);
            self.charged_bytes = charged_bytes;
        }
    }

    /// Returns whether the connection may retain `byte_count` bytes.
    #[inline]
    pub fn allows_usage(&self, byte_count: usize) -> bool {
        byte_count <= FREE_BYTES || self.budget.get_used_bytes() < self.budget.limit_bytes
    }
}

impl Drop for BufferAccount {
    fn drop(&mut self) {
        self.set_usage(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exhausted_budget_allows_only_the_free_allowance() {
        let budget = Arc::new(BufferBudget::new(1000));
        let mut large = BufferAccount::new(budget.clone());
        let small = BufferAccount::new(budget.clone());
        large.set_usage(FREE_BYTES + 1000);
        assert!(small.allows_usage(FREE_BYTES));
        assert!(!small.allows_usage(FREE_BYTES + 1));
        large.set_usage(FREE_BYTES + 999);
        assert!(small.allows_usage(FREE_BYTES + 1));
        drop(large);
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
