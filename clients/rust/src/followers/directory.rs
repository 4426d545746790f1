//! The followers of one database, as its owner has listed them.
//!
//! All handles of the database in a client and its siblings share it, and so do those that were reopened from them. A
//! handle that lives for one request therefore hedges too, and a reader gets the receipts of a writer.

use std::{sync::Arc, time::Duration};

use pagestore_platform::sync::Mutex;
use pagestore_types::{FollowerList, ProcessId, Receipt};
use tokio::time::Instant;

/// A database is read for this long before the client asks for its followers. It is also the delay after
/// a failed request.
pub(crate) const REFRESH_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Listing {
    pub list: FollowerList,
    pub owner_id: Option<ProcessId>,
    pub round_trip: Duration,
}

#[derive(Debug, Default)]
struct State {
    /// `None` while there is no follower.
    listing: Option<Arc<Listing>>,
    refresh_time: Option<Instant>,
    receipt: Receipt,
    /// Until this time, reads go to a follower instead of the owner.
    suspicion_deadline: Option<Instant>,
    read_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct FollowerDirectory(Mutex<State>);

/// What one read needs to know.
pub(crate) struct ReadPlan {
    pub listing: Option<Arc<Listing>>,
    /// This read must start the request for a new listing.
    pub is_refresh_due: bool,
    pub is_owner_suspected: bool,
    /// Rises with each read.
    pub read_number: usize,
}

impl FollowerDirectory {
    #[inline]
    pub fn plan_read(&self, now: Instant) -> ReadPlan {
        let mut state = self.0.lock();
        let refresh_time = state.refresh_time.get_or_insert(now + REFRESH_DELAY);
        let is_refresh_due = now >= *refresh_time;
        if is_refresh_due {
            *refresh_time = now + REFRESH_DELAY;
        }
        state.read_count = state.read_count.wrapping_add(1);
        ReadPlan {
            listing: state.listing.clone(),
            is_refresh_due,
            is_owner_suspected: Some(now) < state.suspicion_deadline,
            read_number: state.read_count,
        }
    }

    pub fn set_listing(&self, mut listing: Listing) -> Arc<Listing> {
        let mut state = self.0.lock();
        // One slow response says little about the network.
        if let Some(previous) = &state.listing {
            let limit = 2 * previous.round_trip + Duration::from_millis(1);
            listing.round_trip = listing.round_trip.min(limit);
        }
        let delay = Duration::from_millis(listing.list.refresh_after_ms.into());
        state.refresh_time = Some(Instant::now() + delay.max(REFRESH_DELAY));
        let listing = Arc::new(listing);
        state.listing = Some(listing.clone()).filter(|it| !it.list.followers.is_empty());
        listing
    }

    pub fn has_followers(&self) -> bool {
        self.0.lock().listing.is_some()
    }

    pub fn get_receipt(&self) -> Receipt {
        self.0.lock().receipt
    }

    pub fn record_receipt(&self, receipt: Receipt) {
        self.0.lock().receipt = receipt;
    }

    pub fn is_owner_suspected(&self) -> bool {
        Some(Instant::now()) < self.0.lock().suspicion_deadline
    }

    /// Returns `false` if the owner is suspected already.
    pub fn begin_suspicion(&self, deadline: Instant) -> bool {
        let mut state = self.0.lock();
        let is_new = Some(Instant::now()) >= state.suspicion_deadline;
        if is_new {
            state.suspicion_deadline = Some(deadline);
        }
        is_new
    }

    /// The database may have another owner now, so the next read asks for a new listing.
    pub fn end_suspicion(&self) {
        let mut state = self.0.lock();
        (state.suspicion_deadline, state.refresh_time) = (None, Some(Instant::now()));
    }
}
