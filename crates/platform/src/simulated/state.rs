//! The shared state of a simulated network.
//!
//! Invariants:
//! - One mutex guards everything, and all collections iterate in a deterministic order.
//! - A pending call has left its waker here, and every injected fault or repair wakes all of them.
//! - A pipe delivers its segments in order, and nothing follows `Payload::End`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::Instant;

use super::link::LinkQueue;

pub(super) type HostIndex = usize;

/// A process is alive while its `incarnation` equals that of its host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ProcessId {
    pub host_index: HostIndex,
    pub incarnation: u64,
}

#[derive(Default)]
pub(super) struct HostState {
    pub name: String,
    pub incarnation: u64,
    pub is_isolated: bool,
    pub is_paused: bool,
    pub clock_offset_us: i64,
    pub link_queue: Option<LinkQueue>,
    pub sent_bytes: u64,
}

pub(super) enum Payload {
    Data(Bytes),
    End,
}

pub(super) struct Segment {
    pub arrival_time: Instant,
    pub payload: Payload,
}

/// One direction of a connection.
#[derive(Default)]
pub(super) struct Pipe {
    pub segments: VecDeque<Segment>,
    pub buffered_bytes: usize,
    pub is_write_closed: bool,
    pub is_read_closed: bool,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
}

pub(super) struct ConnectionState {
    pub processes: [ProcessId; 2],
    /// `pipes[side]` carries what `processes[side]` writes.
    pub pipes: [Pipe; 2],
    pub is_reset: bool,
}

/// One end of a connection. The connecting process has side 0.
#[derive(Clone, Copy)]
pub(super) struct Endpoint {
    pub connection_id: u64,
    pub side: usize,
}

pub(super) struct ListenerState {
    pub process: ProcessId,
    pub backlog: VecDeque<Endpoint>,
    pub acceptor: Option<Waker>,
}

pub(super) struct NetworkState {
    pub random: SmallRng,
    pub start_time: Instant,
    pub latency_ms: RangeInclusive<u64>,
    pub buffer_bytes: usize,
    pub hosts: Vec<HostState>,
    pub blocked_links: BTreeSet<(HostIndex, HostIndex)>,
    /// By the sending and the receiving host.
    pub link_delays: BTreeMap<(HostIndex, HostIndex), Duration>,
    /// By the host that has accepted the connection. It applies to what that host sends.
    pub response_delays: BTreeMap<HostIndex, Duration>,
    pub listeners: BTreeMap<String, ListenerState>,
    pub connections: BTreeMap<u64, ConnectionState>,
    pub next_connection_id: u64,
    fault_waiters: Vec<Waker>,
}

impl NetworkState {
    pub fn new(seed: u64) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            start_time: Instant::now(),
            latency_ms: 0..=2,
            buffer_bytes: 256 * 1024,
            hosts: Vec::new(),
            blocked_links: BTreeSet::new(),
            link_delays: BTreeMap::new(),
            response_delays: BTreeMap::new(),
            listeners: BTreeMap::new(),
            connections: BTreeMap::new(),
            next_connection_id: 0,
            fault_waiters: Vec::new(),
        }
    }

    /// Returns the index of the host `name`, adding the host if it is new.
    pub fn register_host(&mut self, name: &str) -> HostIndex {
        self.hosts.iter().position(|host| host.name == name).unwrap_or_else(|| {
            self.hosts.push(HostState { name: name.to_owned(), ..HostState::default() });
            self.hosts.len() - 1
        })
    }

    pub fn get_host_mut(&mut self, name: &str) -> &mut HostState {
        let host_index = self.register_host(name);
        &mut self.hosts[host_index]
    }

    pub fn get_connection_mut(&mut self, endpoint: Endpoint) -> &mut ConnectionState {
        let connection = self.connections.get_mut(&endpoint.connection_id);
        connection.expect("a connection exists until both of its endpoints are closed")
    }

    pub fn is_running(&self, process: ProcessId) -> bool {
        let host = &self.hosts[process.host_index];
        host.incarnation == process.incarnation && !host.is_paused
    }

    pub fn is_link_open(&self, from: HostIndex, to: HostIndex) -> bool {
        from == to
            || !(self.hosts[from].is_isolated
                || self.hosts[to].is_isolated
                || self.blocked_links.contains(&(from, to)))
    }

    pub fn generate_latency(&mut self) -> Duration {
        Duration::from_millis(self.random.random_range(self.latency_ms.clone()))
    }

    /// Charges a packet to the links of both hosts, and returns how long it waits for the slower one.
    pub fn enqueue_packet(
        &mut self,
        from: HostIndex,
        to: HostIndex,
        byte_count: usize,
    ) -> Duration {
        self.hosts[from].sent_bytes += byte_count as u64;
        if from == to || !self.is_link_open(from, to) {
            return Duration::ZERO;
        }
        let [first_delay, second_delay] = [from, to].map(|host_index| {
            let queue = self.hosts[host_index].link_queue.as_mut();
            queue.map_or(Duration::ZERO, |queue| queue.enqueue_packet(byte_count))
        });
        first_delay.max(second_delay)
    }

    /// Suspends the calling task until the next injected fault or repair.
    pub fn wait_for_change<T>(&mut self, context: &Context<'_>) -> Poll<T> {
        if !self.fault_waiters.iter().any(|waiter| waiter.will_wake(context.waker())) {
            self.fault_waiters.push(context.waker().clone());
        }
        Poll::Pending
    }

    /// Queues a connection at the listener on `address`, if one exists, and returns side 0.
    pub fn open_connection(&mut self, process: ProcessId, address: &str) -> Option<Endpoint> {
        let listener = self.listeners.get_mut(address)?;
        let connection_id = self.next_connection_id;
        self.next_connection_id += 1;
        let processes = [process, listener.process];
        let connection = ConnectionState { processes, pipes: Default::default(), is_reset: false };
        self.connections.insert(connection_id, connection);
        listener.backlog.push_back(Endpoint { connection_id, side: 1 });
        wake_task(&mut listener.acceptor);
        Some(Endpoint { connection_id, side: 0 })
    }

    pub fn send_payload(&mut self, endpoint: Endpoint, payload: Payload) {
        let hosts = self.get_connection_mut(endpoint).processes.map(|process| process.host_index);
        let (sender, receiver) = (hosts[endpoint.side], hosts[1 - endpoint.side]);
        let response_delay = self.response_delays.get(&sender).filter(|_| endpoint.side == 1);
        let delay: Duration =
            self.link_delays.get(&(sender, receiver)).into_iter().chain(response_delay).sum();
        let byte_count = if let Payload::Data(data) = &payload { data.len() } else { 0 };
        let queueing_delay = self.enqueue_packet(sender, receiver, byte_count);
        let arrival_time = Instant::now() + self.generate_latency() + delay + queueing_delay;
        let pipe = &mut self.get_connection_mut(endpoint).pipes[endpoint.side];
        if pipe.is_write_closed {
            return;
        }
        match &payload {
            Payload::Data(data) => pipe.buffered_bytes += data.len(),
            Payload::End => pipe.is_write_closed = true,
        }
        pipe.segments.push_back(Segment { arrival_time, payload });
        wake_task(&mut pipe.reader);
    }

    /// Closes both directions of `endpoint`. Data that it has already sent is still delivered.
    pub fn close_endpoint(&mut self, endpoint: Endpoint) {
        if !self.connections.contains_key(&endpoint.connection_id) {
            return;
        }
        self.send_payload(endpoint, Payload::End);
        let pipes = &mut self.get_connection_mut(endpoint).pipes;
        pipes[1 - endpoint.side].is_read_closed = true;
        wake_task(&mut pipes[1 - endpoint.side].writer);
        if pipes[endpoint.side].is_read_closed {
            self.connections.remove(&endpoint.connection_id);
        }
    }

    pub fn close_listeners(&mut self, is_selected: impl Fn(&str, ProcessId) -> bool) {
        let listeners = self
            .listeners
            .extract_if(.., |address, listener| is_selected(address, listener.process));
        let endpoints: Vec<_> = listeners.flat_map(|(_, listener)| listener.backlog).collect();
        endpoints.into_iter().for_each(|endpoint| self.close_endpoint(endpoint));
    }

    pub fn reset_connections(&mut self, host_index: HostIndex) {
        for endpoint in self.list_endpoints(host_index) {
            self.get_connection_mut(endpoint).is_reset = true;
        }
    }

    pub fn crash_host(&mut self, host_index: HostIndex) {
        self.hosts[host_index].incarnation += 1;
        self.hosts[host_index].is_paused = false;
        self.close_listeners(|_, process| process.host_index == host_index);
        for endpoint in self.list_endpoints(host_index) {
            self.close_endpoint(endpoint);
        }
    }

    fn list_endpoints(&self, host_index: HostIndex) -> Vec<Endpoint> {
        let mut endpoints = Vec::new();
        for (&connection_id, connection) in &self.connections {
            let sides = (0..2).filter(|side| connection.processes[*side].host_index == host_index);
            endpoints.extend(sides.map(|side| Endpoint { connection_id, side }));
        }
        endpoints
    }

    pub fn wake_all(&mut self) {
        self.fault_waiters.drain(..).for_each(Waker::wake);
        for pipe in self.connections.values_mut().flat_map(|connection| &mut connection.pipes) {
            wake_task(&mut pipe.reader);
            wake_task(&mut pipe.writer);
        }
    }
}

pub(super) fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}
