//! Passes the claims on shared layers from one page of a usage listing to the next, which would
//! otherwise read the same descendants again.

use std::time::Duration;

use pagestore_types::DatabaseName;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::inherited_layers::Families;

/// A longer listing reads the descendants again.
const MAX_FAMILIES_AGE: Duration = Duration::from_secs(60);
const MAX_LISTING_COUNT: usize = 4;
/// Each claim takes about 150 bytes.
const MAX_CLAIM_COUNT: usize = 1 << 18;

/// What the earlier pages of one listing have read.
pub(super) struct Listing {
    pub families: Families,
    start_time: Instant,
}

/// Each listing is paired with the cursor of its next page. The latest is last.
#[derive(Default)]
pub(crate) struct UnfinishedListings(Mutex<Vec<(DatabaseName, Listing)>>);

impl UnfinishedListings {
    /// Returns an empty listing unless a recent page has ended at `cursor`.
    pub(super) fn take_listing(&self, cursor: Option<&DatabaseName>) -> Listing {
        let mut listings = self.0.lock();
        listings.retain(|(_, listing)| listing.start_time.elapsed() < MAX_FAMILIES_AGE);
        match listings.iter().rposition(|(next_cursor, _)| Some(next_cursor) == cursor) {
            Some(index) => listings.remove(index).1,
            None => Listing { families: Families::default(), start_time: Instant::now() },
        }
    }

    pub(super) fn store_listing(&self, next_cursor: DatabaseName, listing: Listing) {
        let mut listings = self.0.lock();
        // An abandoned listing must not pass older claims to this one.
        listings
            .retain(|(cursor, it)| *cursor != next_cursor || it.start_time > listing.start_time);
        if (1..=MAX_CLAIM_COUNT).contains(&listing.families.count_claims()) {
            listings.push((next_cursor, listing));
        }
        if listings.len() > MAX_LISTING_COUNT {
            listings.remove(0);
        }
    }
}
