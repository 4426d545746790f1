//! Charges the kernel's buffers of accepted sockets to a resource, as cgroup v2 does.
//!
//! A socket may queue a small *allowance* for sending without a permit. Beyond that it acquires the
//! memory before it sends, and otherwise waits as it does for a full buffer. A periodic *sweep* returns
//! what the peers have acknowledged, and charges what cannot be reserved: the allowances of stalled
//! sockets, and received bytes. While those exceed half of the capacity, both are restricted.

use std::{
    ffi::c_int,
    os::fd::RawFd,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use pagestore_scheduler::{Consumer, Permit, Resource, WorkClass};
use pagestore_types::{DatabaseId, sync::Mutex};
use tokio::time::{Sleep, sleep};

const MIN_ALLOWANCE_BYTES: u64 = 4 << 10;
const MAX_ALLOWANCE_BYTES: u64 = 64 << 10;
/// A send of at most this size into an almost empty queue is never split. It holds a page of 16 KiB.
const MAX_UNSPLIT_BYTES: u64 = 20 << 10;
/// Permits are multiples of this, so that most sends do not change them.
const CHARGE_STEP_BYTES: u64 = 64 << 10;
/// The receive buffer of a new socket. The kernel enlarges it only for a socket that has received more.
const INITIAL_RECEIVE_BYTES: u64 = 128 << 10;
/// The kernel reports no event when a send queue shrinks, so a sender without memory polls.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(64);
/// These options are missing from the `libc` crate on some targets.
const SO_MEMINFO: c_int = 55;
const SO_BUF_LOCK: c_int = 72;

/// The memory of the sockets of one listener.
pub struct SocketMemory {
    resource: Resource,
    allowance_bytes: AtomicU64,
    next_socket_id: AtomicU64,
    sockets: Mutex<Vec<Weak<Mutex<SocketState>>>>,
    /// The charge for what the last sweep has found beyond the sockets' permits.
    measured_memory: Mutex<Permit>,
}

struct SocketState {
    /// `None` from before the socket is closed.
    descriptor: Option<RawFd>,
    permit: Permit,
    /// The size of the send queue at its last measurement, plus all that has been sent since.
    queued_bytes: u64,
    has_sent: bool,
    /// What has been read since the last sweep.
    read_bytes: u64,
    /// Whether the receive queue may be long, so that each sweep measures it.
    may_have_backlog: bool,
    is_receive_buffer_restricted: bool,
}

impl SocketMemory {
    pub fn new(resource: Resource) -> Arc<Self> {
        let permit = resource.force_acquire(Consumer::for_server(WorkClass::Read), 0);
        Arc::new(Self {
            resource,
            allowance_bytes: AtomicU64::new(MAX_ALLOWANCE_BYTES),
            next_socket_id: AtomicU64::new(1),
            sockets: Mutex::default(),
            measured_memory: Mutex::new(permit),
        })
    }

    pub fn get_resource(&self) -> &Resource {
        &self.resource
    }

    /// The result must be dropped before `descriptor` is closed.
    pub(super) fn add_socket(self: &Arc<Self>, descriptor: RawFd) -> SocketCharge {
        // Each socket is a consumer of its own, so that no stalled one can take all of the memory.
        let id = DatabaseId(self.next_socket_id.fetch_add(1, Relaxed).into());
        let state = Arc::new(Mutex::new(SocketState {
            descriptor: Some(descriptor),
            permit: self.resource.force_acquire(Consumer::new(WorkClass::Read, id), 0),
            queued_bytes: 0,
            has_sent: false,
            read_bytes: 0,
            may_have_backlog: false,
            is_receive_buffer_restricted: false,
        }));
        let mut sockets = self.sockets.lock();
        if sockets.len() == sockets.capacity() {
            sockets.retain(|socket| socket.strong_count() > 0);
        }
        sockets.push(Arc::downgrade(&state));
        SocketCharge { memory: self.clone(), state, retry: None }
    }

    /// Call it about ten times per second. It makes a system call only for a socket that has stopped
    /// sending, holds a permit, or receives bulk data. Returns the number of sockets.
    pub fn sweep_sockets(&self) -> u64 {
        let sockets = Vec::from_iter(self.sockets.lock().iter().filter_map(Weak::upgrade));
        let (mut permit, capacity) = (self.measured_memory.lock(), self.resource.get_capacity());
        let was_short = permit.get_cost() > capacity / 2;
        permit.set_cost(sockets.iter().map(|socket| socket.lock().sweep_queues(was_short)).sum());
        // Few sockets stall between two sweeps, so the allowances together may be twice the capacity.
        let allowance_bytes = match permit.get_cost() > capacity / 2 {
            true => MIN_ALLOWANCE_BYTES,
            false => 2 * capacity / sockets.len().max(1) as u64,
        };
        let allowance_bytes = allowance_bytes.clamp(MIN_ALLOWANCE_BYTES, MAX_ALLOWANCE_BYTES);
        self.allowance_bytes.store(allowance_bytes, Relaxed);
        sockets.len() as u64
    }
}

impl SocketState {
    /// Updates `queued_bytes`, and returns the memory of the receive queue.
    fn measure_queues(&mut self) -> u64 {
        let Some(descriptor) = self.descriptor else { return 0 };
        let mut values = [0_u32; 6];
        let (start, mut length) =
            (values.as_mut_ptr().cast(), size_of_val(&values) as libc::socklen_t);
        // SAFETY: the descriptor is open, and `values` has `length` bytes. A failure leaves zeros.
        unsafe { libc::getsockopt(descriptor, libc::SOL_SOCKET, SO_MEMINFO, start, &mut length) };
        let [received_bytes, _, _, _, _, queued_bytes] = values;
        self.queued_bytes = queued_bytes.into();
        received_bytes.into()
    }

    /// Returns the measured memory that the socket's permit does not cover.
    fn sweep_queues(&mut self, is_memory_short: bool) -> u64 {
        let read_bytes = std::mem::take(&mut self.read_bytes);
        self.may_have_backlog |= read_bytes >= INITIAL_RECEIVE_BYTES;
        let is_stalled = !std::mem::take(&mut self.has_sent) && self.queued_bytes > 0;
        if !is_stalled && !self.may_have_backlog && self.permit.get_cost() == 0 {
            return 0;
        }
        let received_bytes = self.measure_queues();
        let is_restricted = is_memory_short
            && (self.is_receive_buffer_restricted || received_bytes > INITIAL_RECEIVE_BYTES);
        if std::mem::replace(&mut self.is_receive_buffer_restricted, is_restricted) != is_restricted
        {
            match is_restricted {
                // The kernel doubles the value.
                true => self.set_option(libc::SO_RCVBUF, INITIAL_RECEIVE_BYTES as c_int / 2),
                // From Linux 5.14 on, this lets the kernel size the buffer again.
                false => self.set_option(SO_BUF_LOCK, 0),
            }
        }
        self.may_have_backlog &= read_bytes > 0 || received_bytes > 0 || is_restricted;
        self.permit.set_cost(self.permit.get_cost().min(self.queued_bytes));
        received_bytes + self.queued_bytes - self.permit.get_cost()
    }

    fn set_option<T>(&self, name: c_int, value: T) {
        let Some(descriptor) = self.descriptor else { return };
        let (start, length) = ((&raw const value).cast(), size_of::<T>() as libc::socklen_t);
        // SAFETY: the descriptor is open, and `value` has `length` bytes.
        if unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, name, start, length) } != 0 {
            tracing::debug!(name, error = %std::io::Error::last_os_error(), "a socket option is not set");
        }
    }

    /// Returns how many of `byte_count` bytes may be sent now.
    #[inline]
    fn reserve_send(&mut self, memory: &SocketMemory, byte_count: u64) -> u64 {
        let allowance_bytes = memory.allowance_bytes.load(Relaxed);
        let get_room = |state: &Self| {
            (allowance_bytes + state.permit.get_cost()).saturating_sub(state.queued_bytes)
        };
        if get_room(self) < byte_count && self.queued_bytes > 0 {
            self.measure_queues();
        }
        // The peer delays its acknowledgement of a part by 40 ms, and the rest would wait for that.
        if byte_count <= MAX_UNSPLIT_BYTES && self.queued_bytes < MIN_ALLOWANCE_BYTES {
            return byte_count;
        }
        if get_room(self) < byte_count {
            let missing_bytes =
                self.queued_bytes + byte_count - allowance_bytes - self.permit.get_cost();
            let acquire = |cost| memory.resource.try_acquire(self.permit.get_consumer(), cost);
            // A send rarely fits in the socket at once if it is this large.
            let cost = missing_bytes.min(memory.resource.get_capacity() / 8);
            let permit = acquire(cost.next_multiple_of(CHARGE_STEP_BYTES));
            permit
                .or_else(|| acquire(CHARGE_STEP_BYTES))
                .into_iter()
                .for_each(|it| self.permit.merge(it));
        }
        get_room(self).min(byte_count)
    }
}

/// The memory of one socket.
pub(super) struct SocketCharge {
    memory: Arc<SocketMemory>,
    state: Arc<Mutex<SocketState>>,
    /// The timer and the delay of a send that waits for memory.
    retry: Option<(Pin<Box<Sleep>>, Duration)>,
}

impl SocketCharge {
    /// Waits until some of `byte_count` bytes may be sent, and returns how many.
    #[inline]
    pub fn poll_reserve_send(
        &mut self,
        context: &mut Context<'_>,
        byte_count: usize,
    ) -> Poll<usize> {
        loop {
            let allowed_bytes = self.state.lock().reserve_send(&self.memory, byte_count as u64);
            if allowed_bytes > 0 || byte_count == 0 {
                self.retry = None;
                return Poll::Ready(allowed_bytes as usize);
            }
            let start_timer = || (Box::pin(sleep(MIN_RETRY_DELAY)), MIN_RETRY_DELAY);
            let (timer, delay) = self.retry.get_or_insert_with(start_timer);
            ready!(timer.as_mut().poll(context));
            *delay = MAX_RETRY_DELAY.min(*delay * 2);
            timer.set(sleep(*delay));
        }
    }

    /// Calls `replace`, which closes the descriptor if it fails, and keeps it otherwise.
    pub fn replace_socket<T>(
        &self,
        replace: impl FnOnce() -> std::io::Result<T>,
    ) -> std::io::Result<T> {
        let mut state = self.state.lock();
        replace().inspect_err(|_| state.descriptor = None)
    }

    #[inline]
    pub fn record_send(&self, byte_count: usize) {
        let mut state = self.state.lock();
        (state.queued_bytes, state.has_sent) = (state.queued_bytes + byte_count as u64, true);
    }

    /// Small reads are not counted, since they show that the receive queue is short.
    #[inline]
    pub fn record_read(&self, byte_count: usize) {
        if byte_count as u64 >= MIN_ALLOWANCE_BYTES {
            self.state.lock().read_bytes += byte_count as u64;
        }
    }
}

impl Drop for SocketCharge {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        // The output is incomplete anyway, and the kernel would keep the queue of a closed socket.
        if self.retry.is_some() {
            state.set_option(libc::SO_LINGER, libc::linger { l_onoff: 1, l_linger: 0 });
        }
        state.descriptor = None;
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::{Network, Stream, TcpNetwork};

    const CAPACITY_BYTES: u64 = 2 << 20;

    /// Returns `count` accepted streams, each with its peer.
    async fn connect_streams(
        count: usize,
    ) -> (Arc<SocketMemory>, Vec<(Box<dyn Stream>, std::net::TcpStream)>) {
        let memory = SocketMemory::new(Resource::new("socket_bytes", CAPACITY_BYTES));
        let mut listener = TcpNetwork::default().listen("127.0.0.1:0").await.unwrap();
        listener.set_socket_memory(memory.clone());
        let mut pairs = Vec::new();
        for _ in 0..count {
            let peer = std::net::TcpStream::connect(listener.get_local_address()).unwrap();
            pairs.push((listener.accept().await.unwrap().into_stream().await.unwrap(), peer));
        }
        (memory, pairs)
    }

    /// Sends until the stream would wait.
    async fn fill_stream(stream: &mut Box<dyn Stream>) {
        stream.write_all(&[0]).await.unwrap();
        while tokio::task::unconstrained(stream.write(&[0; 1 << 16])).now_or_never().is_some() {}
    }

    fn sum_send_queues(memory: &SocketMemory) -> u64 {
        let measure = |socket: Arc<Mutex<SocketState>>| {
            let mut state = socket.lock();
            state.measure_queues();
            state.queued_bytes
        };
        memory.sockets.lock().iter().filter_map(Weak::upgrade).map(measure).sum()
    }

    #[tokio::test]
    async fn stalled_readers_stay_within_the_capacity_and_stop_no_other_stream() {
        const STALLED_COUNT: u64 = 24;
        let (memory, mut pairs) = connect_streams(STALLED_COUNT as usize + 1).await;
        let (mut stream, mut peer) = pairs.pop().unwrap();
        for (stream, _) in &mut pairs {
            fill_stream(stream).await;
        }
        // Without a limit, each of the sockets would queue megabytes.
        let queued_bytes = sum_send_queues(&memory);
        let max_bytes = CAPACITY_BYTES + STALLED_COUNT * (MAX_ALLOWANCE_BYTES + (8 << 10));
        assert!((CAPACITY_BYTES / 2..max_bytes).contains(&queued_bytes), "{queued_bytes} bytes");
        memory.sweep_sockets();
        memory.sweep_sockets();
        assert!(memory.resource.get_usage() >= sum_send_queues(&memory));

        let content = Vec::from_iter((0..300_000).map(|index| index as u8));
        let reader = tokio::task::spawn_blocking(move || {
            let mut received = Vec::new();
            peer.read_to_end(&mut received).map(|_| received)
        });
        let mut slices = bytes::Buf::chain(&content[..70_001], &content[70_001..]);
        stream.write_all_buf(&mut slices).await.unwrap();
        drop(stream);
        assert!(reader.await.unwrap().unwrap() == content);

        drop(pairs);
        memory.sweep_sockets();
        assert_eq!(memory.resource.get_usage(), 0);
        assert_eq!(memory.allowance_bytes.load(Relaxed), MAX_ALLOWANCE_BYTES);
    }

    #[tokio::test]
    async fn an_idle_socket_sends_one_whole_page_while_the_memory_is_exhausted() {
        const RESPONSE_BYTES: usize = 32 + (8 << 10);
        let (memory, mut pairs) = connect_streams(1).await;
        let consumer = Consumer::for_server(WorkClass::Read);
        let _permit = memory.resource.force_acquire(consumer, 2 * CAPACITY_BYTES);
        memory.allowance_bytes.store(MIN_ALLOWANCE_BYTES, Relaxed);
        assert_eq!(pairs[0].0.write(&[0; RESPONSE_BYTES]).await.unwrap(), RESPONSE_BYTES);
    }

    #[tokio::test]
    async fn the_unread_bytes_of_a_bulk_sender_are_charged_until_they_are_read() {
        const READ_BYTES: usize = 1 << 20;
        const UNREAD_BYTES: usize = 32 << 10;
        let (memory, mut pairs) = connect_streams(1).await;
        let (mut stream, mut peer) = pairs.pop().unwrap();
        let writer = tokio::task::spawn_blocking(move || {
            peer.write_all(&vec![0; READ_BYTES + UNREAD_BYTES])
        });
        stream.read_exact(&mut vec![0; READ_BYTES]).await.unwrap();
        writer.await.unwrap().unwrap();
        let wait_for_charge = async {
            while memory.resource.get_usage() < UNREAD_BYTES as u64 {
                sleep(Duration::from_millis(100)).await;
                memory.sweep_sockets();
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait_for_charge).await.unwrap();
        stream.read_exact(&mut [0; UNREAD_BYTES]).await.unwrap();
        memory.sweep_sockets();
        assert!(memory.resource.get_usage() < UNREAD_BYTES as u64);
    }
}
