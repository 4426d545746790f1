//! Seeded in-memory hosts, processes and connections.
//!
//! On a single-threaded runtime with a paused clock, the seed and the order of calls determine
//! every random value, latency and read boundary.

mod link;
mod process;
mod state;
mod stream;

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use parking_lot::Mutex;

pub use self::link::LinkCapacity;
use self::{link::LinkQueue, process::SimulatedProcess, state::NetworkState};
use crate::Environment;

/// A network of named hosts, and the faults that can be injected into it.
///
/// A process on host `server-1` listens on `server-1:<port>`. Clones share one network.
#[derive(Clone)]
pub struct SimulatedNetwork {
    state: Arc<Mutex<NetworkState>>,
}

impl Environment {
    /// Starts a new process on `host` and returns its environment.
    pub fn simulated(network: &SimulatedNetwork, host: &str) -> Self {
        let process = Arc::new(SimulatedProcess::start(network.clone(), host));
        Self::new(process.clone(), process)
    }
}

impl SimulatedNetwork {
    /// Creates a network with a one-way latency of 0 to 2 ms and 256 KiB stream buffers.
    ///
    /// Call it inside the runtime whose clock the hosts' wall clocks should follow.
    pub fn new(seed: u64) -> Self {
        Self { state: Arc::new(Mutex::new(NetworkState::new(seed))) }
    }

    /// Sets the range of the one-way latency in milliseconds, the resolution of tokio's timers.
    pub fn set_latency_ms(&self, latency_ms: RangeInclusive<u64>) {
        self.state.lock().latency_ms = latency_ms;
    }

    /// Sets how many unread bytes one direction of a stream holds before writes wait.
    pub fn set_buffer_bytes(&self, buffer_bytes: usize) {
        self.change_state(|state| state.buffer_bytes = buffer_bytes);
    }

    /// Limits what `host` sends to and receives from other hosts. `None` removes the limit.
    pub fn set_link_capacity(&self, host: &str, capacity: Option<LinkCapacity>) {
        self.state.lock().get_host_mut(host).link_queue = capacity.map(LinkQueue::new);
    }

    /// Returns how long a packet to or from `host` would wait for its link now.
    pub fn measure_queueing_delay(&self, host: &str) -> Duration {
        let mut state = self.state.lock();
        state
            .get_host_mut(host)
            .link_queue
            .as_ref()
            .map_or(Duration::ZERO, LinkQueue::measure_delay)
    }

    /// Returns how many bytes `host` has written to streams so far.
    pub fn count_sent_bytes(&self, host: &str) -> u64 {
        self.state.lock().get_host_mut(host).sent_bytes
    }

    /// Adds `delay` to everything that host `from` sends to host `to`.
    pub fn set_link_delay(&self, from: &str, to: &str, delay: Duration) {
        let mut state = self.state.lock();
        let link = (state.register_host(from), state.register_host(to));
        state.link_delays.insert(link, delay);
    }

    /// Adds `delay` to everything that `host` sends on the connections that it has accepted.
    pub fn set_response_delay(&self, host: &str, delay: Duration) {
        let mut state = self.state.lock();
        let host_index = state.register_host(host);
        state.response_delays.insert(host_index, delay);
    }

    /// Withholds everything that host `from` sends to host `to` until the link is healed.
    pub fn block_link(&self, from: &str, to: &str) {
        self.change_state(|state| {
            let link = (state.register_host(from), state.register_host(to));
            state.blocked_links.insert(link);
        });
    }

    /// Blocks both directions between two hosts.
    pub fn partition_hosts(&self, first: &str, second: &str) {
        self.block_link(first, second);
        self.block_link(second, first);
    }

    /// Blocks both directions between `host` and every other host.
    pub fn isolate_host(&self, host: &str) {
        self.change_state(|state| state.get_host_mut(host).is_isolated = true);
    }

    /// Ends the isolation of `host` and unblocks its links. Withheld data is delivered.
    pub fn heal_host(&self, host: &str) {
        self.change_state(|state| {
            let host_index = state.register_host(host);
            state.hosts[host_index].is_isolated = false;
            state.blocked_links.retain(|(from, to)| *from != host_index && *to != host_index);
        });
    }

    /// Ends every isolation and unblocks every link.
    pub fn heal_all(&self) {
        self.change_state(|state| {
            state.hosts.iter_mut().for_each(|host| host.is_isolated = false);
            state.blocked_links.clear();
        });
    }

    /// Returns how many connections all hosts have opened so far.
    pub fn count_opened_connections(&self) -> u64 {
        self.state.lock().next_connection_id
    }

    /// Resets every connection of `host` and discards the data in flight.
    pub fn reset_connections(&self, host: &str) {
        self.change_state(|state| {
            let host_index = state.register_host(host);
            state.reset_connections(host_index);
        });
    }

    /// Suspends or resumes all network calls on `host`. Its timers keep running, and its listeners
    /// keep completing handshakes, as the kernel does for a stopped process.
    pub fn set_paused(&self, host: &str, is_paused: bool) {
        self.change_state(|state| state.get_host_mut(host).is_paused = is_paused);
    }

    /// Kills every process on `host`: its listeners and streams close, and its network calls never
    /// return again. [`Environment::simulated`] starts a replacement.
    ///
    /// The tasks of a killed process keep running, so the caller must also disconnect its bucket
    /// and replace its disk. For a power loss that peers do not notice, isolate the host first.
    pub fn crash_host(&self, host: &str) {
        self.change_state(|state| {
            let host_index = state.register_host(host);
            state.crash_host(host_index);
        });
    }

    /// Moves the wall clock of `host` forward or, if `offset_ms` is negative, backward.
    pub fn shift_wall_clock(&self, host: &str, offset_ms: i64) {
        self.state.lock().get_host_mut(host).clock_offset_us += offset_ms * 1000;
    }

    fn change_state(&self, change: impl FnOnce(&mut NetworkState)) {
        let mut state = self.state.lock();
        change(&mut state);
        state.wake_all();
    }
}
