//! The members that this owner has recently found silent, slow or restarted.

use std::{collections::BTreeMap, time::Duration};

use pagestore_types::Incarnation;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::link::TICK_INTERVAL;

/// How long a member that has failed is kept out of new ensembles.
const EXCLUSION_PERIOD: Duration = Duration::from_secs(10);

struct Report {
    time: Instant,
    /// `None` if the member has only been slow.
    failure_time: Option<Instant>,
}

#[derive(Default)]
pub(in crate::owner) struct MemberHealth {
    last_reports: Mutex<BTreeMap<Incarnation, Report>>,
    pub(super) new_failure: Notify,
}

impl MemberHealth {
    /// A link calls it at every tick for as long as the failure lasts.
    pub(super) fn report_failure(&self, member: Incarnation) {
        self.add_report(member, Some(Instant::now()));
    }

    /// Excludes a member that still counts as responding.
    pub(super) fn report_slowness(&self, member: Incarnation) {
        self.add_report(member, None);
    }

    fn add_report(&self, member: Incarnation, failure_time: Option<Instant>) {
        let mut reports = self.last_reports.lock();
        let failure_time = failure_time.or_else(|| reports.get(&member)?.failure_time);
        if reports.insert(member, Report { time: Instant::now(), failure_time }).is_none() {
            self.new_failure.notify_one();
        }
    }

    pub fn is_failing(&self, member: Incarnation) -> bool {
        let failure_time = self.last_reports.lock().get(&member).and_then(|it| it.failure_time);
        failure_time.is_some_and(|time| time.elapsed() <= TICK_INTERVAL * 2)
    }

    pub(super) fn list_excluded_members(&self) -> Vec<Incarnation> {
        let mut reports = self.last_reports.lock();
        reports.retain(|_, report| report.time.elapsed() < EXCLUSION_PERIOD);
        reports.keys().copied().collect()
    }
}
