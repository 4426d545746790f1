//! What this machine can do without a storage engine.
//!
//! The bare socket server has one thread per connection and answers each request with a page from
//! an array. It runs on the CPUs that a page server gets, and its clients on the generator's.

use std::{
    cell::RefCell,
    io::{self, IoSlice, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    path::Path,
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

use futures::{TryStreamExt, stream::FuturesUnordered};
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::io::AsyncWriteExt;

use crate::{
    cluster::cpu_layout::{CpuLayout, pin_current_thread},
    workload::PAGE_BYTES,
};

const ARRAY_BYTES: usize = 1 << 30;
const MEASUREMENT_DURATION: Duration = Duration::from_secs(3);
const MAX_DEPTH: usize = 32;
/// A request is a little-endian page number.
const REQUEST_BYTES: usize = size_of::<u32>();

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ceiling {
    /// 64 connections with 32 requests in flight each.
    pub pipelined: SocketResult,
    /// 1,000 connections with one request in flight each.
    pub unpipelined: SocketResult,
    /// The mean round trip of one connection with one request in flight.
    pub round_trip_ms: f64,
    /// Sequential writes with one `fdatasync` at the end, where the servers keep their data.
    pub disk_write_mb_per_s: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct SocketResult {
    pub reads_per_s: f64,
    pub cpu_us_per_read: f64,
}

impl Ceiling {
    pub fn measure(layout: &CpuLayout, data_directory: &Path) -> io::Result<Self> {
        let array = vec![1; ARRAY_BYTES];
        let measure = |connection_count, depth| {
            measure_sockets(layout, &array, connection_count, depth, MEASUREMENT_DURATION)
        };
        Ok(Self {
            pipelined: measure(64, MAX_DEPTH)?,
            unpipelined: measure(1000, 1)?,
            round_trip_ms: 1e3 / measure(1, 1)?.reads_per_s,
            disk_write_mb_per_s: measure_disk_writes(data_directory, &array)?,
        })
    }
}

fn measure_disk_writes(directory: &Path, content: &[u8]) -> io::Result<f64> {
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::tempfile_in(directory)?;
    let start_time = Instant::now();
    file.write_all(content)?;
    file.sync_data()?;
    Ok(content.len() as f64 / 1e6 / start_time.elapsed().as_secs_f64())
}

fn measure_sockets(
    layout: &CpuLayout,
    array: &[u8],
    connection_count: usize,
    depth: usize,
    duration: Duration,
) -> io::Result<SocketResult> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let page_count = (array.len() / PAGE_BYTES) as u32;
    thread::scope(|scope| {
        let thread_count = layout.get_generator_thread_count();
        let mut client_sockets = Vec::from_iter((0..thread_count).map(|_| Vec::new()));
        let mut servers = Vec::new();
        for index in 0..connection_count {
            client_sockets[index % thread_count].push(TcpStream::connect(listener.local_addr()?)?);
            let (socket, _) = listener.accept()?;
            servers.push(thread::Builder::new().spawn_scoped(scope, || {
                pin_current_thread(&layout.servers[0])?;
                serve_connection(socket, array)
            })?);
        }
        let start_time = Instant::now();
        let clients = client_sockets.into_iter().map(|sockets| {
            scope.spawn(move || {
                pin_current_thread(&layout.generator)?;
                run_clients(sockets, page_count, depth, start_time + duration)
            })
        });
        let read_count = sum_results(clients.collect())?;
        let reads_per_s = read_count / start_time.elapsed().as_secs_f64();
        Ok(SocketResult { reads_per_s, cpu_us_per_read: sum_results(servers)? * 1e6 / read_count })
    })
}

fn sum_results(threads: Vec<ScopedJoinHandle<'_, io::Result<f64>>>) -> io::Result<f64> {
    threads.into_iter().map(|thread| thread.join().expect("the thread does not panic")).sum()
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
        replies.extend(requests[..whole_count].as_chunks().0.iter().map(|&request| {
            IoSlice::new(&array[u32::from_le_bytes(request) as usize * PAGE_BYTES..][..PAGE_BYTES])
        }));
        let mut remaining_replies = &mut replies[..];
        while !remaining_replies.is_empty() {
            let written_count = socket.write_vectored(remaining_replies)?;
            IoSlice::advance_slices(&mut remaining_replies, written_count);
        }
    }
    let cpu_time = clock_gettime(ClockId::ThreadCPUTime);
    Ok(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9)
}

/// Keeps `depth` requests in flight on each socket until `deadline`. Returns the reply count.
fn run_clients(
    sockets: Vec<TcpStream>,
    page_count: u32,
    depth: usize,
    deadline: Instant,
) -> io::Result<f64> {
    let buffer = RefCell::new(vec![0; MAX_DEPTH * PAGE_BYTES]);
    let run_client = async |socket: TcpStream| {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let mut socket = tokio::net::TcpStream::from_std(socket)?;
        let (mut sent_count, mut received_bytes, mut requests) = (0, 0, Vec::new());
        loop {
            if Instant::now() < deadline {
                let new_count = received_bytes / PAGE_BYTES + depth - sent_count;
                let pages = (0..new_count).map(|_| rand::rng().random_range(0..page_count));
                requests.clear();
                requests.extend(pages.flat_map(u32::to_le_bytes));
                socket.write_all(&requests).await?;
                sent_count += new_count;
            } else if received_bytes == sent_count * PAGE_BYTES {
                return Ok(sent_count as f64);
            }
            let read_reply = |context: &mut std::task::Context<'_>| {
                let buffer = &mut *buffer.borrow_mut();
                let mut target = tokio::io::ReadBuf::new(buffer);
                let socket = std::pin::Pin::new(&mut socket);
                tokio::io::AsyncRead::poll_read(socket, context, &mut target)
                    .map_ok(|()| target.filled().len())
            };
            match std::future::poll_fn(read_reply).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                byte_count => received_bytes += byte_count,
            }
        }
    };
    let clients = FuturesUnordered::from_iter(sockets.into_iter().map(&run_client));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    runtime.block_on(clients.try_fold(0.0, async |total, count| Ok(total + count)))
}
