//! Whether a page server answers any of a client's connections.
//!
//! A connection that waits for its share of a busy server is as silent as one to a failed server. Hedging
//! its reads makes a cold follower download its layers. See `journal/reference-disk-capacity.md`.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tokio::time::Instant;

pub(crate) struct ServerActivity {
    creation_time: Instant,
    /// When the newest answered read was started, in milliseconds after `creation_time`.
    read_start_ms: AtomicU64,
}

impl ServerActivity {
    fn convert_to_ms(&self, time: Instant) -> u64 {
        (time - self.creation_time).as_millis() as u64
    }

    /// All threads share the value, so it is written at most once per millisecond.
    #[inline]
    pub fn record_answer(&self, read_start_time: Instant) {
        let read_start_ms = self.convert_to_ms(read_start_time);
        if read_start_ms > self.read_start_ms.load(Relaxed) {
            self.read_start_ms.fetch_max(read_start_ms, Relaxed);
        }
    }

    /// Returns whether the server has answered a read that was started after `time`.
    pub fn has_answered_after(&self, time: Instant) -> bool {
        self.read_start_ms.load(Relaxed) > self.convert_to_ms(time)
    }
}

/// The activity of each server that a route uses, by address.
#[derive(Default)]
pub(crate) struct ServerActivities(BTreeMap<String, Weak<ServerActivity>>);

impl ServerActivities {
    pub fn get_activity(&mut self, address: &str) -> Arc<ServerActivity> {
        if let Some(activity) = self.0.get(address).and_then(Weak::upgrade) {
            return activity;
        }
        self.0.retain(|_, activity| activity.strong_count() > 0);
        let activity =
            Arc::new(ServerActivity { creation_time: Instant::now(), read_start_ms: 0.into() });
        self.0.insert(address.to_owned(), Arc::downgrade(&activity));
        activity
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_later_read_of_the_same_server_is_evidence() {
        let mut activities = ServerActivities::default();
        let [first, second, other] = ["a:1", "a:1", "b:1"].map(|it| activities.get_activity(it));
        let ping_time = Instant::now() + Duration::from_millis(10);
        first.record_answer(ping_time);
        assert!(!second.has_answered_after(ping_time));
        first.record_answer(ping_time + Duration::from_millis(1));
        assert!(second.has_answered_after(ping_time));
        assert!(!other.has_answered_after(ping_time));
    }
}
