//! The view that one simulated process has of its host and the network.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io::{self, ErrorKind},
    task::Poll,
};

use async_trait::async_trait;
use pagestore_types::Timestamp;
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng, rngs::SmallRng};

use super::{
    SimulatedNetwork,
    state::{ListenerState, ProcessId},
    stream::SimulatedStream,
};
use crate::{AcceptedConnection, Listener, Network, Stream, environment::Host};

/// 2030-01-01T00:00:00Z, the wall time at which every simulated network starts.
const START_WALL_TIME_US: u64 = 1_893_456_000_000_000;
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

pub(super) struct SimulatedProcess {
    network: SimulatedNetwork,
    id: ProcessId,
    random: Mutex<SmallRng>,
}

impl SimulatedProcess {
    pub fn start(network: SimulatedNetwork, host: &str) -> Self {
        let mut state = network.state.lock();
        let host_index = state.register_host(host);
        let id = ProcessId { host_index, incarnation: state.hosts[host_index].incarnation };
        let random = Mutex::new(SmallRng::from_rng(&mut state.random));
        drop(state);
        Self { network, id, random }
    }
}

impl Host for SimulatedProcess {
    fn get_wall_time(&self) -> Timestamp {
        let state = self.network.state.lock();
        let true_time_us = START_WALL_TIME_US + state.start_time.elapsed().as_micros() as u64;
        Timestamp(
            true_time_us.saturating_add_signed(state.hosts[self.id.host_index].clock_offset_us),
        )
    }

    fn generate_u64(&self) -> u64 {
        self.random.lock().next_u64()
    }
}

fn parse_address(address: &str) -> io::Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.ok_or_else(|| {
        io::Error::new(ErrorKind::InvalidInput, format!("address {address:?} must be host:port"))
    })
}

#[async_trait]
impl Network for SimulatedProcess {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let (remote_host, _) = parse_address(address)?;
        let round_trip_time = self.network.state.lock().generate_latency() * 2;
        tokio::time::sleep(round_trip_time).await;
        // Both the `SYN` and its answer wait for the links.
        for _ in 0..2 {
            let queueing_delay = {
                let mut state = self.network.state.lock();
                let remote = state.register_host(remote_host);
                state.enqueue_packet(self.id.host_index, remote, 0)
            };
            if !queueing_delay.is_zero() {
                tokio::time::sleep(queueing_delay).await;
            }
        }
        let endpoint = poll_fn(|context| {
            let mut state = self.network.state.lock();
            let (local, remote) = (self.id.host_index, state.register_host(remote_host));
            if state.is_running(self.id)
                && state.is_link_open(local, remote)
                && state.is_link_open(remote, local)
            {
                Poll::Ready(state.open_connection(self.id, address))
            } else {
                state.wait_for_change(context)
            }
        });
        let endpoint = endpoint.await.ok_or(ErrorKind::ConnectionRefused)?;
        Ok(Box::new(SimulatedStream::new(self.network.clone(), self.id, endpoint)))
    }

    /// Binds the port of `address` on this process's host, whatever host `address` names.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (_, port) = parse_address(address)?;
        let ports = if port == 0 { FIRST_EPHEMERAL_PORT..=u16::MAX } else { port..=port };
        poll_fn(|context| {
            let mut state = self.network.state.lock();
            if !state.is_running(self.id) {
                return state.wait_for_change(context);
            }
            let host = &state.hosts[self.id.host_index].name;
            let mut addresses = ports.clone().map(|port| format!("{host}:{port}"));
            let address = addresses
                .find(|address| !state.listeners.contains_key(address))
                .ok_or(ErrorKind::AddrInUse)?;
            let listener =
                ListenerState { process: self.id, backlog: VecDeque::new(), acceptor: None };
            state.listeners.insert(address.clone(), listener);
            let network = self.network.clone();
            Poll::Ready(Ok(Box::new(SimulatedListener { network, process: self.id, address }) as _))
        })
        .await
    }
}

struct SimulatedListener {
    network: SimulatedNetwork,
    process: ProcessId,
    address: String,
}

#[async_trait]
impl Listener for SimulatedListener {
    async fn accept(&mut self) -> io::Result<Box<dyn AcceptedConnection>> {
        let endpoint = poll_fn(|context| {
            let mut state = self.network.state.lock();
            if !state.is_running(self.process) {
                return state.wait_for_change(context);
            }
            let listener = state.listeners.get_mut(&self.address);
            let listener = listener.expect("the listener of a running process is registered");
            listener.acceptor = Some(context.waker().clone());
            listener.backlog.pop_front().map_or(Poll::Pending, Poll::Ready)
        });
        let endpoint = endpoint.await;
        Ok(Box::new(SimulatedStream::new(self.network.clone(), self.process, endpoint)))
    }

    fn get_local_address(&self) -> String {
        self.address.clone()
    }
}

impl Drop for SimulatedListener {
    fn drop(&mut self) {
        let is_self = |address: &str, process| address == self.address && process == self.process;
        self.network.state.lock().close_listeners(is_self);
    }
}
