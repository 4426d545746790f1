//! The members that this owner has recently found silent or restarted.

use std::{collections::BTreeMap, time::Duration};

use pagestore_types::Incarnation;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::link::TICK_INTERVAL;

/// How long a member that has failed is kept out of new ensembles.
const EXCLUSION_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::owner) struct MemberHealth {
    last_failure_times: Mutex<BTreeMap<Incarnation, Instant>>,
    pub(super) new_failure: Notify,
}

impl MemberHealth {
    /// A link calls it at every tick for as long as the failure lasts.
    pub(super) fn report_failure(&self, member: Incarnation) {
        if self.last_failure_times.lock().insert(member, Instant::now()).is_none() {
            self.new_failure.notify_one();
        }
    }

    pub fn is_failing(&self, member: Incarnation) -> bool {
        let times = self.last_failure_times.lock();
        times.get(&member).is_some_and(|time| time.elapsed() <= TICK_INTERVAL * 2)
    }

    pub(super) fn list_excluded_members(&self) -> Vec<Incarnation> {
        let mut times = self.last_failure_times.lock();
        times.retain(|_, time| time.elapsed() < EXCLUSION_PERIOD);
        times.keys().copied().collect()
    }
}
