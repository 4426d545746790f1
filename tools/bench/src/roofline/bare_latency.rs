//! The latency of a workload's arrivals on servers without a storage engine.
//!
//! The clients have the generator's threads, CPUs, arrival times and pacer, and one connection per
//! slot. Only the workload's last stream gives samples; earlier streams are the warm-up.

use std::{
    cell::RefCell,
    collections::{HashMap, VecDeque},
    fs::File,
    io::{self, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::Path,
    rc::Rc,
    thread,
    time::{Duration, Instant},
};

use futures::{TryStreamExt, future::try_join_all, stream::FuturesUnordered};
use rustix::{
    fs::{OFlags, fcntl_setfl},
    io::Errno,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::tcp::OwnedReadHalf,
    runtime,
    task::spawn_local,
};

use super::bare_socket::{
    DRAIN_TIMEOUT, MAX_DEPTH, PAGE_BYTES, REQUEST_BYTES, convert_to_async, discard_available_bytes,
    join_threads, select_page,
};
use crate::{
    cluster::cpu_layout::{CpuLayout, pin_current_thread},
    generator::{Schedule, assign_slots, pacer::Pacer},
    measurements::LatencySample,
    plan::Plan,
    report::statistics::Summary,
};

/// The time that the client threads get to start before time 0 of the workload.
const START_DELAY_S: f64 = 0.1;
/// The `record_bytes` of the `commit-latency` workload.
const COMMIT_BYTES: usize = 128;
const ACKNOWLEDGEMENT_BYTES: usize = size_of::<u64>();
/// The offset of the store's writes wraps at this size.
const LOG_FILE_BYTES: usize = 64 << 20;

/// The intended send time and the stream index of each unanswered request of one connection.
type PendingRequests = RefCell<VecDeque<(f64, usize)>>;

pub(crate) struct OpenLoopLoad {
    pub plan: Plan,
    pub layout: CpuLayout,
    pub thread_count: usize,
}

impl OpenLoopLoad {
    /// Serves pages of `array` from one pinned event loop per CPU of the first page server.
    pub fn measure_reads(&self, array: &[u8]) -> io::Result<Summary> {
        let (clients, mut servers) = connect_socket_pairs(self.plan.slots.len())?;
        thread::scope(|scope| {
            let cpus = &self.layout.servers[0];
            let threads = Vec::from_iter(cpus.iter().enumerate().map(|(index, &cpu)| {
                let sockets = servers.drain(..servers.len() / (cpus.len() - index)).collect();
                scope.spawn(move || {
                    pin_current_thread(&[cpu])?;
                    run_event_loop(sockets, array)
                })
            }));
            let summary = self.run_client_threads(clients, REQUEST_BYTES, PAGE_BYTES);
            join_threads(threads).and(summary)
        })
    }

    /// Sends commits through a relay thread on the CPUs of the first page server to a store thread
    /// on those of the object server, which writes to a file in `directory`. `plan` has one slot.
    pub fn measure_commits(&self, directory: &Path) -> io::Result<Summary> {
        let buffer = vec![1; LOG_FILE_BYTES + PAGE_BYTES];
        let content = &buffer[buffer.as_ptr().align_offset(PAGE_BYTES)..][..LOG_FILE_BYTES];
        let file = create_log_file(directory, content)?;
        let (mut clients, mut servers) = connect_socket_pairs(2)?;
        let (mut relay_to_store, store_socket) = (clients.remove(1), servers.remove(1));
        let relay_socket = servers.remove(0);
        thread::scope(|scope| {
            let relay = scope.spawn(move || {
                pin_current_thread(&self.layout.servers[0])?;
                serve_commits(relay_socket, |commit| {
                    relay_to_store.write_all(commit)?;
                    relay_to_store.read_exact(&mut [0; ACKNOWLEDGEMENT_BYTES])
                })
            });
            let store = scope.spawn(move || {
                pin_current_thread(&self.layout.support)?;
                let mut offset = 0;
                serve_commits(store_socket, |_| {
                    file.write_all_at(&content[..PAGE_BYTES], offset as u64)?;
                    offset = (offset + PAGE_BYTES) % LOG_FILE_BYTES;
                    file.sync_data()
                })
            });
            let summary = self.run_client_threads(clients, COMMIT_BYTES, ACKNOWLEDGEMENT_BYTES);
            join_threads(vec![store, relay]).and(summary)
        })
    }

    /// `sockets` has one entry per slot. Returns the latencies in milliseconds.
    fn run_client_threads(
        &self,
        sockets: Vec<TcpStream>,
        request_bytes: usize,
        reply_bytes: usize,
    ) -> io::Result<Summary> {
        let mut sockets = HashMap::<_, _>::from_iter(sockets.into_iter().enumerate());
        let assignments = assign_slots(&self.plan, self.thread_count);
        let timeout = Duration::from_secs_f64(self.plan.workload.duration_s) + DRAIN_TIMEOUT;
        let start_time = Instant::now();
        let latencies = thread::scope(|scope| {
            let threads = assignments.iter().enumerate().map(|(thread_index, slot_indexes)| {
                let own_sockets = slot_indexes.iter().filter_map(|slot| sockets.remove_entry(slot));
                let own_sockets = own_sockets.collect();
                let (cpus, may_poll) =
                    self.layout.select_generator_cpus(thread_index, self.thread_count);
                scope.spawn(move || {
                    pin_current_thread(&cpus)?;
                    let sizes = (request_bytes, reply_bytes);
                    let clients = run_clients(&self.plan, own_sockets, sizes, may_poll, start_time);
                    create_runtime()?
                        .block_on(async { tokio::time::timeout(timeout, clients).await? })
                })
            });
            join_threads(threads.collect())
        })?;
        Ok(Summary::compute(&mut latencies.concat()))
    }
}

/// Returns the client ends and the server ends of `pair_count` loopback connections.
pub(crate) fn connect_socket_pairs(
    pair_count: usize,
) -> io::Result<(Vec<TcpStream>, Vec<TcpStream>)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let connect_pair = |_| {
        let (client, server) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        Ok((client, server))
    };
    (0..pair_count).map(connect_pair).collect()
}

fn create_runtime() -> io::Result<runtime::LocalRuntime> {
    runtime::Builder::new_current_thread().enable_all().build_local(Default::default())
}

/// Answers page requests on all `sockets` until their clients disconnect.
fn run_event_loop(sockets: Vec<TcpStream>, array: &[u8]) -> io::Result<()> {
    let serve_connection = async |socket| {
        let mut socket = convert_to_async(socket)?;
        let mut requests = [0; MAX_DEPTH * REQUEST_BYTES];
        while let byte_count @ 1.. = socket.read(&mut requests).await? {
            let whole_count = byte_count.next_multiple_of(REQUEST_BYTES);
            socket.read_exact(&mut requests[byte_count..whole_count]).await?;
            for &request in requests[..whole_count].as_chunks().0 {
                socket.write_all(select_page(array, request)).await?;
            }
        }
        Ok(())
    };
    let connections = FuturesUnordered::from_iter(sockets.into_iter().map(&serve_connection));
    create_runtime()?.block_on(connections.try_collect())
}

/// Writes and syncs `content`, so that an overwrite allocates no block. `content` must be aligned
/// for `O_DIRECT`, which the file has unless its file system rejects the flag.
fn create_log_file(directory: &Path, content: &[u8]) -> io::Result<File> {
    std::fs::create_dir_all(directory)?;
    let file = tempfile::tempfile_in(directory)?;
    match fcntl_setfl(&file, OFlags::DIRECT) {
        Ok(()) | Err(Errno::INVAL) => {}
        Err(error) => return Err(error.into()),
    }
    file.write_all_at(content, 0)?;
    file.sync_all()?;
    Ok(file)
}

/// Acknowledges each commit after `persist_commit` returns, until the client disconnects.
fn serve_commits(
    mut socket: TcpStream,
    mut persist_commit: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut commit = [0; COMMIT_BYTES];
    while let byte_count @ 1.. = socket.read(&mut commit)? {
        socket.read_exact(&mut commit[byte_count..])?;
        persist_commit(&commit)?;
        socket.write_all(&[0; ACKNOWLEDGEMENT_BYTES])?;
    }
    Ok(())
}

/// Sends a random request at each arrival of the slots that key `sockets`. Returns the latencies
/// of the last stream in milliseconds, from the intended send time.
async fn run_clients(
    plan: &Plan,
    sockets: HashMap<usize, TcpStream>,
    (request_bytes, reply_bytes): (usize, usize),
    may_poll: bool,
    start_time: Instant,
) -> io::Result<Vec<f32>> {
    let get_time = move || start_time.elapsed().as_secs_f64() - START_DELAY_S;
    let mut schedule = Schedule::new(plan, &Vec::from_iter(sockets.keys().copied()));
    let pacer = Pacer::new(may_poll)?;
    let sampled_stream_index = plan.streams.len() - 1;
    let buffer = Rc::new(RefCell::new(vec![0; MAX_DEPTH * PAGE_BYTES]));
    let receive_replies = async move |mut reader: OwnedReadHalf, pending: Rc<PendingRequests>| {
        let (mut latencies, mut received_bytes) = (Vec::new(), 0);
        while let byte_count @ 1.. = discard_available_bytes(&mut reader, &buffer).await? {
            received_bytes += byte_count;
            for (time_s, stream_index) in pending.borrow_mut().drain(..received_bytes / reply_bytes)
            {
                if stream_index == sampled_stream_index {
                    latencies.push(LatencySample::new(time_s, get_time()).latency_ms);
                }
            }
            received_bytes %= reply_bytes;
        }
        let is_complete = pending.borrow().is_empty();
        is_complete.then_some(latencies).ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))
    };

    let (mut connections, mut receivers) = (HashMap::new(), Vec::new());
    for (slot_index, socket) in sockets {
        let (reader, writer) = convert_to_async(socket)?.into_split();
        let pending = Rc::<PendingRequests>::default();
        connections.insert(slot_index, (writer, pending.clone()));
        let receive_replies = receive_replies.clone();
        receivers.push(spawn_local(async move { receive_replies(reader, pending).await }));
    }
    let mut request = vec![0; request_bytes];
    while let Some((time_s, stream_index, slot_index)) = schedule.pop_arrival(plan) {
        while get_time() < time_s {
            pacer.wait_at_most(time_s - get_time()).await;
        }
        let (writer, pending) = connections.get_mut(&slot_index).expect("the slot has a socket");
        let max_in_flight = plan.workload.streams[stream_index].max_in_flight;
        if max_in_flight.is_none_or(|limit| pending.borrow().len() < limit as usize) {
            pending.borrow_mut().push_back((time_s, stream_index));
            rand::fill(&mut request[..]);
            writer.write_all(&request).await?;
        }
    }
    // Dropping a writer shuts down its direction, so the server closes after its last reply.
    drop(connections);
    let latencies = try_join_all(receivers).await?.into_iter().collect::<io::Result<Vec<_>>>()?;
    Ok(latencies.concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        arrivals::ArrivalProcess, cluster::cpu_layout::list_allowed_cpus,
        roofline::benchmarks::BENCHMARKS, workload::Workload,
    };

    /// Returns the load of a built-in benchmark, shortened to 0.2 s and at most 20 databases.
    fn create_load(benchmark_name: &str, rate_per_s: f64) -> OpenLoopLoad {
        let benchmark = BENCHMARKS.iter().find(|benchmark| benchmark.name == benchmark_name);
        let mut workload: Workload = benchmark.unwrap().workload.parse().unwrap();
        workload.groups[0].database_count = workload.groups[0].database_count.min(20);
        let time_scale = 0.2 / workload.duration_s;
        workload.duration_s = 0.2;
        for stream in &mut workload.streams {
            stream.rate_per_s = rate_per_s;
            stream.start_s *= time_scale;
            stream.end_s = stream.end_s.map(|end_s| end_s * time_scale);
        }
        let layout = CpuLayout::divide(&list_allowed_cpus().unwrap(), 1, 3);
        OpenLoopLoad { plan: Plan::new(workload), layout, thread_count: 2 }
    }

    fn count_arrivals(plan: &Plan, stream_index: usize) -> usize {
        let count_slot_arrivals = |slot_index| {
            let mut process = ArrivalProcess::new(plan, stream_index, slot_index);
            std::iter::from_fn(|| process.draw_next_time(plan)).count()
        };
        plan.list_own_slots().map(count_slot_arrivals).sum()
    }

    #[test]
    fn each_read_after_the_warm_up_gives_one_sample() {
        let load = create_load("open-loop-reads", 5000.0);
        let summary = load.measure_reads(&vec![1; 4 * PAGE_BYTES]).unwrap();
        assert_eq!(summary.count, count_arrivals(&load.plan, 1));
        assert!(summary.p50.is_some() && summary.p50 <= summary.p99, "{summary:?}");
    }

    #[test]
    fn commits_above_max_in_flight_are_skipped_and_the_log_file_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let load = create_load("commit-latency", 1e6);
        let summary = load.measure_commits(directory.path()).unwrap();
        assert!((1..count_arrivals(&load.plan, 0)).contains(&summary.count), "{summary:?}");
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
