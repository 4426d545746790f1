//! A server without a storage engine, and closed-loop clients for it.
//!
//! The server has one thread per connection. A request is a little-endian 32-bit page number, and
//! its reply is that page of a constant array.

use std::{
    cell::RefCell,
    io::{self, IoSlice, Read},
    net::{Ipv4Addr, TcpListener, TcpStream},
    pin::Pin,
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

use futures::{TryStreamExt, stream::FuturesUnordered};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};

use crate::cluster::cpu_layout::{CpuLayout, list_allowed_cpus, pin_current_thread};

pub(super) const PAGE_BYTES: usize = pagestore_types::PageSize::DEFAULT.as_usize();
pub(crate) const MAX_DEPTH: usize = 32;
const ARRAY_BYTES: usize = 1 << 30;
pub(super) const REQUEST_BYTES: usize = size_of::<u32>();
const MAX_CONNECTION_COUNT: usize = 8192;
/// How long the clients wait for their last replies.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub connection_count: usize,
    /// The requests in flight on each connection.
    pub depth: usize,
    pub duration_s: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct SocketResult {
    pub reads_per_s: f64,
    pub cpu_us_per_read: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct RemoteResult {
    pub reads_per_s: f64,
    pub mb_per_s: f64,
    pub mean_latency_ms: f64,
}

pub(crate) fn create_page_array() -> Vec<u8> {
    vec![1; ARRAY_BYTES]
}

/// Runs the server on the CPUs of the first page server, and the clients on the generator's.
pub(crate) fn measure_loopback(
    layout: &CpuLayout,
    array: &[u8],
    load: Load,
) -> io::Result<SocketResult> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    thread::scope(|scope| {
        let (mut sockets, mut servers) = (Vec::new(), Vec::new());
        for _ in 0..load.connection_count {
            sockets.push(TcpStream::connect(listener.local_addr()?)?);
            let (socket, _) = listener.accept()?;
            servers.push(thread::Builder::new().spawn_scoped(scope, || {
                pin_current_thread(&layout.servers[0])?;
                serve_connection(socket, array)
            })?);
        }
        let (read_count, elapsed_s) = run_client_threads(sockets, &layout.generator, load)?;
        let cpu_us_per_read = sum_results(servers)? * 1e6 / read_count;
        Ok(SocketResult { reads_per_s: read_count / elapsed_s, cpu_us_per_read })
    })
}

/// Spreads the connections over the servers at `addresses`.
pub(crate) fn measure_remote(addresses: &[String], load: Load) -> io::Result<RemoteResult> {
    let connect = |address: &String| {
        TcpStream::connect(address)
            .map_err(|error| io::Error::new(error.kind(), format!("{address}: {error}")))
    };
    let sockets = addresses.iter().cycle().take(load.connection_count).map(connect);
    let (read_count, elapsed_s) =
        run_client_threads(sockets.collect::<io::Result<_>>()?, &list_allowed_cpus()?, load)?;
    let reads_per_s = read_count / elapsed_s;
    Ok(RemoteResult {
        reads_per_s,
        mb_per_s: reads_per_s * PAGE_BYTES as f64 / 1e6,
        mean_latency_ms: (load.connection_count * load.depth) as f64 * 1e3 / reads_per_s,
    })
}

/// Serves until the process ends. Connections above the limit are closed at once.
pub(crate) fn serve_forever(address: &str) -> io::Result<()> {
    let listener = TcpListener::bind(address)?;
    let array = create_page_array();
    let permits = tokio::sync::Semaphore::new(MAX_CONNECTION_COUNT);
    eprintln!("serving constant pages on {}", listener.local_addr()?);
    thread::scope(|scope| {
        for socket in listener.incoming() {
            let (socket, array) = (socket?, &array);
            if let Ok(permit) = permits.try_acquire() {
                let serve = move || serve_connection(socket, array).map(|_| drop(permit));
                thread::Builder::new().spawn_scoped(scope, serve)?;
            }
        }
        Ok(())
    })
}

/// Answers requests until the client disconnects. Returns the thread's CPU time in seconds.
fn serve_connection(mut socket: TcpStream, array: &[u8]) -> io::Result<f64> {
    socket.set_nodelay(true)?;
    let mut requests = [0; MAX_DEPTH * REQUEST_BYTES];
    let mut replies = Vec::with_capacity(MAX_DEPTH);
    while let byte_count @ 1.. = socket.read(&mut requests)? {
        let whole_count = byte_count.next_multiple_of(REQUEST_BYTES);
        socket.read_exact(&mut requests[byte_count..whole_count])?;
        replies.clear();
        replies.extend(
            requests[..whole_count]
                .as_chunks()
                .0
                .iter()
                .map(|&request| IoSlice::new(select_page(array, request))),
        );
        let mut remaining_replies = &mut replies[..];
        while !remaining_replies.is_empty() {
            let written_count = io::Write::write_vectored(&mut socket, remaining_replies)?;
            IoSlice::advance_slices(&mut remaining_replies, written_count);
        }
    }
    let cpu_time = clock_gettime(ClockId::ThreadCPUTime);
    Ok(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9)
}

pub(super) fn select_page(array: &[u8], request: [u8; REQUEST_BYTES]) -> &[u8] {
    let pages = array.as_chunks::<PAGE_BYTES>().0;
    &pages[u32::from_le_bytes(request) as usize % pages.len()]
}

/// Runs one client thread per CPU. Returns the reply count and the elapsed seconds.
fn run_client_threads(
    mut sockets: Vec<TcpStream>,
    cpus: &[usize],
    load: Load,
) -> io::Result<(f64, f64)> {
    let start_time = Instant::now();
    let deadline = start_time + Duration::from_secs_f64(load.duration_s);
    let read_count = thread::scope(|scope| {
        let threads = (1..=cpus.len()).rev().map(|remaining_count| {
            let own_sockets = sockets.split_off(sockets.len() - sockets.len() / remaining_count);
            scope.spawn(move || {
                pin_current_thread(cpus)?;
                run_clients(own_sockets, load.depth, deadline)
            })
        });
        sum_results(threads.collect())
    })?;
    Ok((read_count, start_time.elapsed().as_secs_f64()))
}

fn sum_results(threads: Vec<ScopedJoinHandle<'_, io::Result<f64>>>) -> io::Result<f64> {
    Ok(join_threads(threads)?.into_iter().sum())
}

pub(super) fn join_threads<T>(
    threads: Vec<ScopedJoinHandle<'_, io::Result<T>>>,
) -> io::Result<Vec<T>> {
    threads.into_iter().map(|thread| thread.join().expect("the thread does not panic")).collect()
}

pub(super) fn convert_to_async(socket: TcpStream) -> io::Result<tokio::net::TcpStream> {
    socket.set_nonblocking(true)?;
    tokio::net::TcpStream::from_std(socket)
}

/// Reads once into `buffer`, which other sockets share. Returns the byte count, or 0 at EOF.
pub(super) async fn discard_available_bytes(
    socket: &mut (impl AsyncRead + Unpin),
    buffer: &RefCell<Vec<u8>>,
) -> io::Result<usize> {
    std::future::poll_fn(|context| {
        let buffer = &mut *buffer.borrow_mut();
        let mut target = ReadBuf::new(buffer);
        let result = Pin::new(&mut *socket).poll_read(context, &mut target);
        result.map_ok(|()| target.filled().len())
    })
    .await
}

/// Keeps `depth` requests in flight on each socket until `deadline`. Returns the reply count.
fn run_clients(sockets: Vec<TcpStream>, depth: usize, deadline: Instant) -> io::Result<f64> {
    // All sockets read into one buffer, which therefore stays in the CPU cache.
    let buffer = RefCell::new(vec![0; MAX_DEPTH * PAGE_BYTES]);
    let run_client = async |socket: TcpStream| {
        socket.set_nodelay(true)?;
        let mut socket = convert_to_async(socket)?;
        let (mut sent_count, mut received_bytes, mut requests) = (0, 0, Vec::new());
        loop {
            if Instant::now() < deadline {
                let new_count = received_bytes / PAGE_BYTES + depth - sent_count;
                requests.resize(new_count * REQUEST_BYTES, 0);
                rand::fill(&mut requests[..]);
                socket.write_all(&requests).await?;
                sent_count += new_count;
            } else if received_bytes == sent_count * PAGE_BYTES {
                return Ok(sent_count as f64);
            }
            match discard_available_bytes(&mut socket, &buffer).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                byte_count => received_bytes += byte_count,
            }
        }
    };
    let clients = FuturesUnordered::from_iter(sockets.into_iter().map(&run_client));
    let total = clients.try_fold(0.0, async |total, count| Ok(total + count));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        tokio::time::timeout_at((deadline + DRAIN_TIMEOUT).into(), total).await?
    })
}
