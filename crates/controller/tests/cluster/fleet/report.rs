//! What a simulated fault has cost, and the limits that hold for every fault.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;

use super::traffic::{RequestKind, Sample};

/// A request that takes longer than this was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(10);
pub const MAX_CONVERGENCE_DURATION: Duration = Duration::from_secs(60);

/// The extremes of the values that are sampled during a run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Peaks {
    pub operation_count: usize,
    pub server_database_count: usize,
    pub store_requests_per_s: usize,
}

#[derive(Debug, Default, PartialEq)]
pub struct Report {
    /// The slowest commit of any database.
    pub max_pause: Duration,
    /// From the end of the fault until the end of the last paused request.
    pub recovery_duration: Duration,
    /// From the end of the fault until the databases are where they belong.
    pub convergence_duration: Duration,
    pub baseline_commit_p99: Duration,
    /// Of the databases on unaffected servers, from the start of the fault.
    pub unaffected_commit_p99: Duration,
    /// Of the databases on unaffected servers, while there is a leader.
    pub unaffected_open_p99: Duration,
    pub failover_count: usize,
    pub move_count: usize,
    pub peaks: Peaks,
}

fn compute_p99<'a>(samples: impl Iterator<Item = &'a Sample>) -> Duration {
    let mut durations: Vec<_> = samples.map(|sample| sample.duration).collect();
    durations.sort();
    durations.get(durations.len() * 99 / 100).copied().unwrap_or_default()
}

impl Report {
    pub fn from_samples(
        samples: &[Sample],
        fault_period: Range<Instant>,
        leaderless_period: Range<Instant>,
        is_affected: impl Fn(usize) -> bool,
    ) -> Self {
        let iter_samples = |kind| samples.iter().filter(move |sample| sample.kind == kind);
        let compute_unaffected_p99 = |kind, excluded_period: Range<Instant>| {
            compute_p99(iter_samples(kind).filter(|sample| {
                let is_excluded = sample.start_time < excluded_period.end
                    && sample.start_time + sample.duration >= excluded_period.start;
                sample.start_time >= fault_period.start
                    && !is_excluded
                    && !sample.server_index.is_some_and(&is_affected)
            }))
        };
        let commits = || iter_samples(RequestKind::Commit);
        let paused = samples.iter().filter(|sample| sample.duration > PAUSE_THRESHOLD);
        let recovery_time = paused.map(|sample| sample.start_time + sample.duration).max();
        Self {
            max_pause: commits().map(|sample| sample.duration).max().unwrap(),
            recovery_duration: recovery_time.map_or(Duration::ZERO, |time| time - fault_period.end),
            baseline_commit_p99: compute_p99(
                commits().filter(|it| it.start_time + it.duration < fault_period.start),
            ),
            unaffected_commit_p99: compute_unaffected_p99(
                RequestKind::Commit,
                fault_period.start..fault_period.start,
            ),
            unaffected_open_p99: compute_unaffected_p99(RequestKind::Open, leaderless_period),
            ..Self::default()
        }
    }

    #[track_caller]
    pub fn assert_recovered(&self) {
        assert!(self.recovery_duration <= MAX_RECOVERY_DURATION, "{self:#?}");
        assert!(self.convergence_duration <= MAX_CONVERGENCE_DURATION, "{self:#?}");
        assert!(self.unaffected_open_p99 <= Duration::from_millis(100), "{self:#?}");
    }

    /// Checks that the controller has left the fleet alone.
    #[track_caller]
    pub fn assert_no_intervention(&self) {
        assert_eq!((self.failover_count, self.move_count), (0, 0), "{self:#?}");
    }
}
