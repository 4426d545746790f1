//! The time until which followers may serve reads.
//!
//! A lease counts from the follower's own request, so a delayed grant cannot lengthen it. It ends by the
//! monotonic clock or by the wall clock, which also counts a suspension of the machine.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use pagestore_manifest::FOLLOWER_LEASE_DURATION;
use pagestore_platform::Environment;
use tokio::time::Instant;

use crate::feed::message::LeaseRequest;

/// A follower stops this much earlier than others assume, since clocks run at different rates.
const CLOCK_MARGIN: Duration = Duration::from_millis(50);

pub(super) struct Lease {
    environment: Environment,
    origin: Instant,
    /// Counts from `origin`.
    monotonic_expiry_us: AtomicU64,
    wall_expiry_us: AtomicU64,
}

impl Lease {
    /// Returns a lease that has expired.
    pub fn new(environment: Environment) -> Self {
        let (monotonic_expiry_us, wall_expiry_us) = Default::default();
        Self { environment, origin: Instant::now(), monotonic_expiry_us, wall_expiry_us }
    }

    #[inline]
    pub fn read_clocks(&self) -> LeaseRequest {
        let monotonic_time_us = self.origin.elapsed().as_micros() as u64;
        LeaseRequest { monotonic_time_us, wall_time: self.environment.get_wall_time() }
    }

    pub fn renew_lease(&self, request: LeaseRequest) {
        let duration_us = (FOLLOWER_LEASE_DURATION - CLOCK_MARGIN).as_micros() as u64;
        self.monotonic_expiry_us
            .store(request.monotonic_time_us.saturating_add(duration_us), SeqCst);
        self.wall_expiry_us.store(request.wall_time.0.saturating_add(duration_us), SeqCst);
    }

    #[inline]
    pub fn is_valid(&self) -> bool {
        let now = self.read_clocks();
        now.monotonic_time_us < self.monotonic_expiry_us.load(SeqCst)
            && now.wall_time.0 < self.wall_expiry_us.load(SeqCst)
    }

    /// Returns a lease with the same expiry, which later renewals of this one do not affect.
    pub fn copy_lease(&self) -> Self {
        Self {
            environment: self.environment.clone(),
            origin: self.origin,
            monotonic_expiry_us: self.monotonic_expiry_us.load(SeqCst).into(),
            wall_expiry_us: self.wall_expiry_us.load(SeqCst).into(),
        }
    }
}
