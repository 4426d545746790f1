//! Tells whether a server that the controller reaches is cut off from its clients.
//!
//! A client reports in its lookups that it has no connection to a server. The cause may be the
//! client's own network, and any token can send a report. Reports therefore never fence a process, and
//! move only the databases that they name. Every time is a reading of the failure detector's clock.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pagestore_types::DatabaseId;

/// It exceeds the longest interval between the lookups of a client.
const MAX_REPORT_GAP: Duration = Duration::from_secs(6);
const MAX_REPORT_AGE: Duration = Duration::from_millis(1500);
/// A connection that is reset and opened again causes fewer reports, within a shorter time.
const MIN_REPORT_COUNT: u32 = 3;
const MIN_SERIES_DURATION: Duration = Duration::from_secs(1);

/// The quarantine doubles whenever the fault recurs within `MAX_QUARANTINE_DURATION` of its end.
const MIN_QUARANTINE_DURATION: Duration = Duration::from_secs(20);
const MAX_QUARANTINE_DURATION: Duration = Duration::from_secs(320);
const PROBATION_DURATION: Duration = Duration::from_secs(20);
/// Reports about fewer databases may all come from one tenant, so they do not affect where other
/// databases are placed.
pub(super) const MIN_WIDESPREAD_COUNT: usize = 3;

struct ReportSeries {
    first_time: Duration,
    last_time: Duration,
    report_count: u32,
}

/// The reports about one process. It has at most one entry for each database of that process.
#[derive(Default)]
pub(super) struct ClientReports(BTreeMap<DatabaseId, ReportSeries>);

impl ClientReports {
    pub fn record_report(&mut self, id: DatabaseId, now: Duration) {
        let new_series = ReportSeries { first_time: now, last_time: now, report_count: 0 };
        let series = self.0.entry(id).or_insert(new_series);
        (series.last_time, series.report_count) = (now, series.report_count.saturating_add(1));
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.0.retain(|_, series| now - series.last_time <= MAX_REPORT_GAP);
    }

    fn iter_current(&self, now: Duration) -> impl Iterator<Item = (&DatabaseId, &ReportSeries)> {
        self.0.iter().filter(move |(_, series)| now - series.last_time <= MAX_REPORT_AGE)
    }

    pub fn count_reported(&self, now: Duration) -> usize {
        self.iter_current(now).count()
    }

    /// Yields the databases whose clients keep failing to connect.
    pub fn iter_unreachable(&self, now: Duration) -> impl Iterator<Item = DatabaseId> {
        let is_persistent = |series: &ReportSeries| {
            series.report_count >= MIN_REPORT_COUNT
                && series.last_time - series.first_time >= MIN_SERIES_DURATION
        };
        self.iter_current(now).filter(move |(_, series)| is_persistent(series)).map(|(&id, _)| id)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ClientAccess {
    #[default]
    Normal,
    /// More of its databases were unreachable than had traffic. Those do not return to it, nor does any other if the reports are widespread.
    Quarantine,
    /// Only a client can show that the fault has ended, so databases return one at a time.
    Probation,
}

/// The [`ClientAccess`] of a server. It outlasts a process, as a fault of the network does.
#[derive(Default)]
pub(super) struct ClientAccessHistory {
    pub access: ClientAccess,
    quarantine_duration: Duration,
    quarantine_end_time: Duration,
    /// The most databases with traffic since the latest report. Their clients were never cut off.
    unaffected_count: usize,
    /// The most databases that were unreachable at once since the access was last normal.
    max_unreachable_count: usize,
    /// Those that have been unreachable since then, until the reports are widespread.
    pub reported_ids: BTreeSet<DatabaseId>,
}

impl ClientAccessHistory {
    pub fn is_widespread(&self) -> bool {
        self.max_unreachable_count >= MIN_WIDESPREAD_COUNT
    }

    /// Returns whether a quarantine has begun.
    pub fn update_access(
        &mut self,
        unreachable_ids: &[DatabaseId],
        active_count: usize,
        now: Duration,
    ) -> bool {
        let (previous_access, unreachable_count) = (self.access, unreachable_ids.len());
        let min_count = if previous_access == ClientAccess::Normal { active_count } else { 0 };
        if unreachable_count > min_count {
            self.max_unreachable_count = self.max_unreachable_count.max(unreachable_count);
            if !self.is_widespread() {
                self.reported_ids.extend(unreachable_ids);
            }
            if now > self.quarantine_end_time + MAX_QUARANTINE_DURATION {
                self.quarantine_duration = Duration::ZERO;
            }
            if previous_access != ClientAccess::Quarantine {
                self.quarantine_duration = (self.quarantine_duration * 2)
                    .clamp(MIN_QUARANTINE_DURATION, MAX_QUARANTINE_DURATION);
            }
            self.quarantine_end_time = now + self.quarantine_duration;
            (self.access, self.unaffected_count) = (ClientAccess::Quarantine, 0);
            return previous_access != ClientAccess::Quarantine;
        }
        let has_recovered = active_count > self.unaffected_count
            || now >= self.quarantine_end_time + PROBATION_DURATION;
        match previous_access {
            ClientAccess::Quarantine if now < self.quarantine_end_time => {
                self.unaffected_count = self.unaffected_count.max(active_count);
            }
            ClientAccess::Quarantine => self.access = ClientAccess::Probation,
            ClientAccess::Probation if has_recovered => {
                (self.access, self.max_unreachable_count) = (ClientAccess::Normal, 0);
                self.reported_ids.clear();
            }
            ClientAccess::Probation | ClientAccess::Normal => {}
        }
        false
    }
}
