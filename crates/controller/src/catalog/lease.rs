//! The time after a write of the head in which no standby takes over.

use std::time::Duration;

use pagestore_platform::Environment;
use pagestore_types::Timestamp;
use tokio::time::Instant;

pub(super) const LEASE_DURATION: Duration = Duration::from_secs(2);

/// The time before a write of the head. The monotonic clock stops while a machine is suspended, and the
/// wall clock can be set back, so the lease ends by either.
#[derive(Clone)]
pub(crate) struct LeaseStart {
    environment: Environment,
    time: Instant,
    wall_time: Timestamp,
}

impl LeaseStart {
    pub(super) fn read_clocks(environment: &Environment) -> Self {
        let (time, wall_time) = (Instant::now(), environment.get_wall_time());
        Self { environment: environment.clone(), time, wall_time }
    }

    pub(super) fn read_clocks_again(&self) -> Self {
        Self::read_clocks(&self.environment)
    }

    pub(super) fn is_lease_valid(&self) -> bool {
        self.time.elapsed() < LEASE_DURATION
            && self.environment.get_wall_time() < self.wall_time.saturating_add(LEASE_DURATION)
    }
}
