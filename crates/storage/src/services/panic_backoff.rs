//! Slows down a panic that recurs.
//!
//! A new attachment starts its maintenance at once, so a defect there would abandon the database
//! again and again. Delaying the attach would refuse its clients for longer. The maintenance is
//! delayed instead, and the database serves meanwhile.

use std::{collections::BTreeMap, time::Duration};

use pagestore_platform::{Backoff, Environment};
use pagestore_types::DatabaseId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const INITIAL_DELAY: Duration = Duration::from_secs(2);
const MAX_DELAY: Duration = Duration::from_secs(300);

/// For each database with a recent panic, its backoff and the end of its current delay.
#[derive(Default)]
pub(crate) struct PanicBackoffs(Mutex<BTreeMap<DatabaseId, (Backoff, Instant)>>);

impl PanicBackoffs {
    /// Starts the next delay of the database, and forgets those that ended over `MAX_DELAY` ago.
    pub fn record_panic(&self, environment: &Environment, database_id: DatabaseId) {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        entries.retain(|_, (_, end_time)| now < *end_time + MAX_DELAY);
        let create_entry = || (Backoff::new(environment, INITIAL_DELAY, MAX_DELAY), now);
        let (backoff, end_time) = entries.entry(database_id).or_insert_with(create_entry);
        *end_time = now + backoff.generate_delay();
    }

    pub async fn wait_for_delay(&self, database_id: DatabaseId) {
        let end_time = self.0.lock().get(&database_id).map(|&(_, end_time)| end_time);
        if let Some(end_time) = end_time {
            sleep_until(end_time).await;
        }
    }
}
