//! The network, wall clock, random generator and failpoints of one process.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use pagestore_types::Timestamp;
use rand::{RngCore, TryRngCore, rngs::OsRng};

use crate::{
    ClockReading, ClockSource, Failpoints, Network, TcpNetwork, TimeBounds,
    cluster_clock::ClusterClock,
};

/// The nondeterministic inputs of one process. Monotonic time comes from `tokio::time`.
#[derive(Clone)]
pub struct Environment {
    pub network: Arc<dyn Network>,
    pub failpoints: Failpoints,
    host: Arc<dyn Host>,
    cluster_clock: Arc<ClusterClock>,
}

/// The wall clock and the random generator of a real or simulated machine.
pub(crate) trait Host: Send + Sync {
    fn get_wall_time(&self) -> Timestamp;
    fn generate_u64(&self) -> u64;
}

impl Environment {
    /// Returns an environment with TCP, the system clock and a cryptographically secure generator.
    pub fn system() -> Self {
        Self::new(Arc::new(TcpNetwork::default()), Arc::new(SystemHost))
    }

    pub(crate) fn new(network: Arc<dyn Network>, host: Arc<dyn Host>) -> Self {
        Self { network, failpoints: Failpoints::default(), host, cluster_clock: Arc::default() }
    }

    /// Returns the wall-clock time, which can jump in either direction.
    pub fn get_wall_time(&self) -> Timestamp {
        let offset_us = self.failpoints.get_clock_offset_us();
        Timestamp(self.host.get_wall_time().0.saturating_add_signed(offset_us))
    }

    /// Returns bounds that contain the true time if at most one clock of the cluster is wrong.
    pub fn get_cluster_time(&self) -> TimeBounds {
        self.cluster_clock.get_time(self.get_wall_time())
    }

    /// Replaces the last reading of a remote clock, unless the response was too slow to improve it.
    pub fn record_clock_reading(&self, source: ClockSource, reading: ClockReading) {
        self.cluster_clock.record_reading(source, reading);
    }

    pub fn generate_u64(&self) -> u64 {
        self.host.generate_u64()
    }

    pub fn generate_u128(&self) -> u128 {
        u128::from(self.generate_u64()) << 64 | u128::from(self.generate_u64())
    }

    /// Returns a uniformly random duration from half of `duration` to all of it.
    pub fn apply_jitter(&self, duration: Duration) -> Duration {
        let fraction = self.generate_u64() as f64 / u64::MAX as f64;
        duration / 2 + (duration / 2).mul_f64(fraction)
    }
}

impl fmt::Debug for Environment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Environment").finish_non_exhaustive()
    }
}

struct SystemHost;

impl Host for SystemHost {
    fn get_wall_time(&self) -> Timestamp {
        SystemTime::now().into()
    }

    /// A generator in user space would repeat its parent's values after `fork`, and two writers
    /// with equal tokens would share an epoch.
    fn generate_u64(&self) -> u64 {
        OsRng.unwrap_err().next_u64()
    }
}
