//! The most recent calls that have deleted a database or removed a server. A retry cannot tell its own
//! removal from the absence of its object, so it is answered only from this record.

use imbl::{OrdSet, Vector};
use pagestore_types::DatabaseId;

use super::{Change, Transaction};

/// Two chunks of a snapshot.
const MAX_REMOVAL_COUNT: usize = 16_384;
/// No database has this id. A `PutCompletedCall` with it is a removal, which displaces no call with an
/// idempotency key. Every format level can store that.
pub(super) const REMOVAL_ID: DatabaseId = DatabaseId(0);

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct CompletedRemovals {
    digests: OrdSet<u128>,
    /// The elements of `digests`, oldest first.
    order: Vector<u128>,
}

impl CompletedRemovals {
    pub(super) fn insert_digest(&mut self, digest: u128) {
        if self.digests.insert(digest).is_none() {
            self.order.push_back(digest);
        }
        if self.order.len() > MAX_REMOVAL_COUNT
            && let Some(oldest) = self.order.pop_front()
        {
            self.digests.remove(&oldest);
        }
    }

    pub(super) fn iter_snapshot(&self) -> impl Iterator<Item = Change> {
        self.order.iter().map(|&digest| Change::PutCompletedCall(digest, Some(REMOVAL_ID)))
    }
}

/// `call_digest` is `None` for a request without a `call_id`.
impl Transaction {
    pub fn has_removal(&self, call_digest: Option<u128>) -> bool {
        call_digest.is_some_and(|digest| self.completed_removals.digests.contains(&digest))
    }

    /// The transaction that makes the removal calls this, so no failure separates the two.
    pub fn record_removal(&mut self, call_digest: Option<u128>) {
        if let Some(digest) = call_digest {
            self.push(Change::PutCompletedCall(digest, Some(REMOVAL_ID)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::CatalogState;

    #[test]
    fn a_snapshot_has_the_latest_removals_and_the_earlier_calls_with_a_key() {
        let mut state = CatalogState::default();
        state.apply(Change::PutCompletedCall(u128::MAX, None));
        for digest in 0..=MAX_REMOVAL_COUNT as u128 {
            state.apply(Change::PutCompletedCall(digest, Some(REMOVAL_ID)));
        }
        let mut restored = CatalogState::default();
        state.iter_snapshot().for_each(|change| restored.apply(change));
        let digests = &restored.completed_removals.digests;
        assert_eq!([0, 1].map(|digest| digests.contains(&digest)), [false, true]);
        assert_eq!(restored.completed_calls, Vector::unit((u128::MAX, None)));
    }
}
