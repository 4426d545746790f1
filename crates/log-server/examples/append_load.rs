//! Measures three log servers alone: open-loop appends over loopback TCP, with real `fdatasync`.
//! The latency runs from the intended send time to the second acknowledgement.

use std::{
    collections::VecDeque,
    future::{pending, poll_fn},
    path::{Path, PathBuf},
    sync::Arc,
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use pagestore_bucket::MemoryStore;
use pagestore_commit_log::{CommitLog, LogConfig, LogRecovery};
use pagestore_log_protocol::{MemberConnection, MemberRequest, MemberResponse};
use pagestore_log_server::{LogServer, LogServerServices, LogServerSettings, SystemJournalDisk};
use pagestore_platform::Environment;
use pagestore_protocol::Authenticator;
use pagestore_store_identity::{StoreIdentity, create_cluster};
use pagestore_types::{ENSEMBLE_SIZE, LogId, LogMember, QUORUM_SIZE, envelope::StoredFormat};
use tokio::{
    runtime::{Builder, Handle},
    sync::{mpsc, watch},
};

const ADMIN_TOKEN: &str = "the-admin-token-of-the-append-load-example";
const TRIM_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Parser)]
struct Options {
    /// The parent of the three journals
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 1)]
    log_count: usize,
    /// Segments per second and log
    #[arg(long, default_value_t = 5000.0)]
    rate_per_s: f64,
    #[arg(long, default_value_t = 1024)]
    segment_bytes: usize,
    /// The unmeasured time in which the journals reach their steady size
    #[arg(long, default_value_t = 5)]
    warm_up_s: u64,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

fn start_thread() -> Handle {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let handle = runtime.handle().clone();
    thread::spawn(move || runtime.block_on(pending::<()>()));
    handle
}

async fn start_log_server(directory: &Path, store: &MemoryStore, index: usize) -> LogServer {
    let id = format!("log-server-{index}");
    let bucket = store.connect();
    let environment = Environment::system();
    let services = LogServerServices {
        identity: StoreIdentity::create_trusted(&bucket, &environment),
        environment,
        authenticator: Authenticator::parse(ADMIN_TOKEN).unwrap(),
        bucket,
        disk: Arc::new(SystemJournalDisk::open(&directory.join(&id)).unwrap()),
        journal_runtime: start_thread(),
    };
    create_cluster(&store.connect(), &services.environment).await.unwrap();
    let settings = LogServerSettings::new(id.parse().unwrap(), id.parse().unwrap(), "127.0.0.1:0");
    start_thread().spawn(LogServer::start(settings, services)).await.unwrap().unwrap()
}

/// Sends the times of Poisson arrivals, each when it is due. tokio's timers are too coarse for that.
fn generate_arrivals(rate_per_s: f64, end_time: Instant, sender: mpsc::Sender<Instant>) {
    rustix::thread::set_current_timer_slack(1.try_into().ok()).unwrap();
    let mut time = Instant::now();
    while time < end_time {
        time += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate_per_s);
        thread::sleep(time.saturating_duration_since(Instant::now()));
        sender.blocking_send(time).unwrap();
    }
}

/// Advances `trim_position` as checkpoints would.
async fn trim_log(store: MemoryStore, log_id: LogId, durable_end: watch::Receiver<u64>) {
    let recovery = LogRecovery::new(store.connect(), Environment::system());
    let mut header = recovery.get_header(log_id).await.unwrap();
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        header.trim_position = *durable_end.borrow();
        store.set_object(&format!("logs/{log_id}/header"), header.encode());
    }
}

/// Returns the latencies in microseconds.
async fn run_log(options: Options, store: MemoryStore, members: Vec<LogMember>) -> Histogram<u64> {
    let (environment, owner_id) = (Environment::system(), "owner".parse().unwrap());
    let log =
        CommitLog::create(store.connect(), environment.clone(), owner_id, LogConfig::default());
    let log_id = log.await.unwrap().get_id();
    let mut links = Vec::new();
    for LogMember { address, incarnation, .. } in members {
        let mut connection =
            MemberConnection::connect(&environment, &address, &ADMIN_TOKEN.into()).await.unwrap();
        connection
            .call(&MemberRequest::Open { log_id, incarnation, first_position: 0 })
            .await
            .unwrap();
        links.push((connection, 0));
    }
    let durable_end = watch::Sender::new(0);
    tokio::spawn(trim_log(store, log_id, durable_end.subscribe()));
    let start_time = Instant::now() + Duration::from_secs(options.warm_up_s);
    let end_time = start_time + Duration::from_secs(options.duration_s);
    let (sender, mut arrivals) = mpsc::channel(4096);
    thread::spawn(move || generate_arrivals(options.rate_per_s, end_time, sender));

    let content = Bytes::from(vec![1; options.segment_bytes]);
    let (mut pending_appends, mut position) = (VecDeque::new(), 0);
    let mut latencies = Histogram::new(3).unwrap();
    poll_fn(|context| {
        while let Poll::Ready(Some(time)) = arrivals.poll_recv(context) {
            let request = MemberRequest::Append { position, content: content.clone() };
            links.iter_mut().for_each(|(connection, _)| connection.push_request(&request));
            pending_appends.push_back((position, time));
            position += 1;
        }
        for (connection, synced_end) in &mut links {
            while let Poll::Ready(result) = connection.poll_response(context) {
                let Ok(MemberResponse::Synced { end }) = result else { panic!("{result:?}") };
                *synced_end = end;
            }
        }
        let is_durable =
            |position| links.iter().filter(|link| link.1 > position).count() >= QUORUM_SIZE;
        while let Some((position, time)) =
            pending_appends.pop_front_if(|append| is_durable(append.0))
        {
            durable_end.send_replace(position + 1);
            if time >= start_time {
                latencies.record(time.elapsed().as_micros() as u64).unwrap();
            }
        }
        let is_finished = arrivals.is_closed() && pending_appends.is_empty();
        if is_finished { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    latencies
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (options, store) = (Options::parse(), MemoryStore::new());
    let directory = tempfile::tempdir_in(&options.directory).unwrap();
    let mut servers = Vec::new();
    for index in 0..ENSEMBLE_SIZE {
        servers.push(start_log_server(directory.path(), &store, index).await);
    }
    let members: Vec<_> = servers.iter().map(|server| server.get_member().clone()).collect();
    let logs: Vec<_> = (0..options.log_count)
        .map(|_| start_thread().spawn(run_log(options.clone(), store.clone(), members.clone())))
        .collect();
    let mut latencies = Histogram::<u64>::new(3).unwrap();
    for log in logs {
        latencies += log.await.unwrap();
    }
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.value_at_quantile(quantile) as f64 / 1e3);
    let rate_per_s = latencies.len() / options.duration_s;
    println!("{rate_per_s}/s p50 {p50:.3} p99 {p99:.3} p99.9 {p999:.3} max {max:.1} ms");
}
