//! Measures commit latency and recovery time of the commit log against an in-process object server.
//!
//! The load is open loop. A flush is simulated by `mark_covered` at 32 MiB per database. The run
//! ends with a crash, and every acknowledged commit that no flush covered must be recovered.

use std::{
    error::Error,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_commit_log::{
    CommitLog, CommitPart, Coverage, DurabilityTicket, IoRuntime, LogConfig, LogEntry, LogError,
    LogPayload, LogRecovery, LogRuntimes, RecoveredEntry,
};
use pagestore_object_server::{FaultAction, FaultRule, ObjectServer, ObjectServerConfig};
use pagestore_platform::Environment;
use pagestore_types::{
    Commit, DatabaseId, Generation, LogId, Lsn, RecordBatch, Timestamp, WriterEpoch,
};
use rand::Rng;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinSet,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GENERATION: Generation = Generation(1);
const FLUSH_BYTES: u64 = 32 << 20;
const WARM_UP: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Options {
    /// The parent of the object server's temporary directory
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    #[arg(long, default_value_t = 5.0)]
    duration_s: f64,
    #[arg(long, default_value_t = 5.0)]
    latency_ms: f64,
    /// The probability that the object server stalls a request
    #[arg(long, default_value_t = 0.0)]
    stall_probability: f64,
    #[arg(long, default_value_t = 2000)]
    small_database_count: usize,
    #[arg(long, default_value_t = 5000.0)]
    small_commits_per_second: f64,
    #[arg(long, default_value_t = 1000)]
    small_commit_bytes: usize,
    #[arg(long, default_value_t = 5)]
    bulk_database_count: usize,
    #[arg(long, default_value_t = 9600.0)]
    bulk_commits_per_second: f64,
    #[arg(long, default_value_t = 21_000)]
    bulk_commit_bytes: usize,
    /// The processes that share the recovery
    #[arg(long, default_value_t = 1)]
    survivor_count: usize,
    #[arg(long)]
    segment_interval_us: Option<u64>,
    #[arg(long)]
    bulk_interval_us: Option<u64>,
    #[arg(long)]
    max_inline_backlog_bytes: Option<usize>,
    /// 0 disables hedging
    #[arg(long)]
    segment_hedge_factor: Option<f64>,
    /// 0 disables hedging
    #[arg(long)]
    bulk_hedge_factor: Option<f64>,
    #[arg(long)]
    min_merge_width: Option<usize>,
}

impl Options {
    fn create_log_config(&self) -> LogConfig {
        let mut config = LogConfig::default();
        for (policy, interval_us, hedge_factor) in [
            (&mut config.segment_policy, self.segment_interval_us, self.segment_hedge_factor),
            (&mut config.bulk_policy, self.bulk_interval_us, self.bulk_hedge_factor),
        ] {
            policy.min_interval = interval_us.map_or(policy.min_interval, Duration::from_micros);
            policy.hedge_factor = hedge_factor.or(policy.hedge_factor).filter(|&f| f > 0.0);
        }
        config.max_inline_backlog_bytes =
            self.max_inline_backlog_bytes.unwrap_or(config.max_inline_backlog_bytes);
        config.min_merge_width = self.min_merge_width.unwrap_or(config.min_merge_width);
        config
    }
}

#[derive(Clone, Copy)]
struct Database {
    id: DatabaseId,
    lsn: Lsn,
    flushed_lsn: Lsn,
}

/// Databases with the same traffic.
struct Load {
    name: &'static str,
    first_id: usize,
    database_count: usize,
    commits_per_second: f64,
    commit_bytes: usize,
}

impl Load {
    /// Sends commits at exponential intervals, prints their latency, and returns the final LSNs.
    fn run(&self, log: &CommitLog, duration: Duration, runtime: &Handle) -> Vec<Database> {
        let mut databases: Vec<_> = (self.first_id..self.first_id + self.database_count)
            .map(|id| Database { id: DatabaseId(id as u128), lsn: Lsn(0), flushed_lsn: Lsn(0) })
            .collect();
        if databases.is_empty() {
            return databases;
        }
        let mut random = rand::rng();
        let records: Bytes = (0..self.commit_bytes).map(|_| random.random::<u8>()).collect();
        let mut acknowledgements = JoinSet::new();
        let mut latencies = Histogram::<u64>::new(3).expect("3 digits are supported");
        let (start, mut offset) = (Instant::now(), Duration::ZERO);
        let mut record_latency = |(offset, latency): (Duration, Duration)| {
            if offset >= WARM_UP {
                latencies.record(latency.as_micros() as u64).expect("the histogram resizes");
            }
        };
        while offset < duration {
            std::thread::sleep(offset.saturating_sub(start.elapsed()));
            let database = &mut databases[random.random_range(0..self.database_count)];
            let (ticket, is_flushed) = append_commit(log, database, &records);
            let (log, Database { id, lsn, .. }) = (log.clone(), *database);
            let acknowledge = async move {
                ticket.await.expect("the log is open");
                let latency = start.elapsed() - offset;
                if is_flushed {
                    let writer_epoch = WriterEpoch::ZERO;
                    let coverage = Coverage::Through { flushed_lsn: lsn, writer_epoch };
                    log.mark_covered(id, GENERATION, coverage);
                }
                (offset, latency)
            };
            acknowledgements.spawn_on(acknowledge, runtime);
            while let Some(result) = acknowledgements.try_join_next() {
                record_latency(result.expect("the task does not panic"));
            }
            let interval_s = -(1.0 - random.random::<f64>()).ln() / self.commits_per_second;
            offset += Duration::from_secs_f64(interval_s);
        }
        runtime.block_on(acknowledgements.join_all()).into_iter().for_each(record_latency);
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|q| latencies.value_at_quantile(q) as f64 / 1000.0);
        println!("{}: p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms", self.name);
        databases
    }
}

/// Also returns whether the database is flushed after this commit. An LSN counts bytes.
fn append_commit(
    log: &CommitLog,
    database: &mut Database,
    records: &Bytes,
) -> (DurabilityTicket, bool) {
    let (previous_lsn, lsn) = (database.lsn, Lsn(database.lsn.0 + records.len() as u64));
    let batches = vec![RecordBatch(records.clone())];
    let commit = Arc::new(Commit { previous_lsn, lsn, page_count: 1, batches });
    let payload = LogPayload::Commit { commit, time: Timestamp::ZERO };
    database.lsn = lsn;
    let is_flushed = lsn.0 - database.flushed_lsn.0 >= FLUSH_BYTES;
    if is_flushed {
        database.flushed_lsn = lsn;
    }
    (log.append(LogEntry { database_id: database.id, generation: GENERATION, payload }), is_flushed)
}

/// Returns the bytes that it recovered.
async fn recover_databases(
    bucket: Bucket,
    log_id: LogId,
    databases: Vec<Database>,
) -> Result<u64, LogError> {
    let recovery = &LogRecovery::new(bucket, Environment::system());
    recovery.seal(log_id).await?;
    let recover_database = |Database { id, lsn, flushed_lsn }| async move {
        let mut recovered_lsn = flushed_lsn;
        let reader = recovery.find_entries(log_id, id, GENERATION, flushed_lsn).await?;
        for entry in reader.read_parts(u64::MAX).try_concat().await? {
            let RecoveredEntry::CommitPart(CommitPart { commit, .. }) = entry else {
                panic!("unexpected epoch")
            };
            assert_eq!(commit.previous_lsn, recovered_lsn);
            recovered_lsn = commit.lsn;
        }
        assert_eq!(recovered_lsn, lsn);
        Ok(lsn.0 - flushed_lsn.0)
    };
    let recoveries = stream::iter(databases).map(recover_database).buffer_unordered(64);
    recoveries.try_fold(0, async |sum, byte_count| Ok(sum + byte_count)).await
}

fn count_requests<'a>(buckets: impl IntoIterator<Item = &'a Bucket>) -> u64 {
    let kinds = buckets.into_iter().flat_map(|bucket| bucket.get_statistics().list_by_kind());
    kinds.map(|(_, statistics)| statistics.request_count).sum()
}

fn get_busy_seconds(runtime: &Runtime) -> f64 {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).map(|i| metrics.worker_total_busy_duration(i).as_secs_f64()).sum()
}

fn get_process_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let create_runtime =
        |count| Builder::new_multi_thread().worker_threads(count).enable_all().build();
    let (foreground, background) = (create_runtime(2)?, create_runtime(2)?);
    let auxiliary = create_runtime(4)?;

    let directory = tempfile::tempdir_in(&options.directory)?;
    let mut server_config = ObjectServerConfig::new(directory.path(), "example", "example-secret");
    server_config.latency_ms = options.latency_ms;
    server_config.faults = vec![FaultRule::new(FaultAction::Stall, options.stall_probability)];
    let server = auxiliary.block_on(ObjectServer::start(server_config, &Environment::system()))?;
    let endpoint = format!("http://{}", server.get_address());
    let connect = || Bucket::connect(&BucketConfig::new(&endpoint, "example", "example-secret"));

    let buckets = [connect()?, connect()?];
    let log = foreground.block_on(CommitLog::create_with_runtimes(
        buckets[0].clone(),
        Environment::system(),
        "example".parse()?,
        options.create_log_config(),
        LogRuntimes {
            segments: IoRuntime {
                runtime: foreground.handle().clone(),
                bucket: buckets[0].clone(),
            },
            background: IoRuntime {
                runtime: background.handle().clone(),
                bucket: buckets[1].clone(),
            },
        },
    ))?;
    let small_load = Load {
        name: "small",
        first_id: options.bulk_database_count,
        database_count: options.small_database_count,
        commits_per_second: options.small_commits_per_second,
        commit_bytes: options.small_commit_bytes,
    };
    let bulk_load = Load {
        name: "bulk",
        first_id: 0,
        database_count: options.bulk_database_count,
        commits_per_second: options.bulk_commits_per_second,
        commit_bytes: options.bulk_commit_bytes,
    };
    let duration_s = options.duration_s;
    let run_load =
        |load: &Load| load.run(&log, Duration::from_secs_f64(duration_s), auxiliary.handle());
    let databases = std::thread::scope(|scope| {
        let bulk_thread = scope.spawn(|| run_load(&bulk_load));
        let small_databases = run_load(&small_load);
        [bulk_thread.join().expect("the load does not panic"), small_databases].concat()
    });
    let statistics = log.get_statistics();
    println!(
        "load: {:.0} requests/s, {} hedged, {:.1} MB/s rewritten, {:.2} + {:.2} cores",
        count_requests(&buckets) as f64 / duration_s,
        statistics.hedged_request_count,
        statistics.rewritten_bytes as f64 / 1e6 / duration_s,
        get_busy_seconds(&foreground) / duration_s,
        get_busy_seconds(&background) / duration_s,
    );

    let log_id = log.get_id();
    drop(log);
    let survivors: Vec<_> =
        (0..options.survivor_count).map(|_| connect()).collect::<Result<_, _>>()?;
    let (start, start_cpu_s) = (Instant::now(), get_process_cpu_seconds());
    let mut recoveries = JoinSet::new();
    for (index, bucket) in survivors.iter().enumerate() {
        let share = databases.iter().copied().skip(index).step_by(survivors.len()).collect();
        recoveries.spawn_on(recover_databases(bucket.clone(), log_id, share), auxiliary.handle());
    }
    let results = auxiliary.block_on(recoveries.join_all());
    let byte_count: u64 = results.into_iter().sum::<Result<_, _>>()?;
    println!(
        "recovery: {:.2} s, {:.2} CPU s with the object server, {} requests, {:.0} MB",
        start.elapsed().as_secs_f64(),
        get_process_cpu_seconds() - start_cpu_s,
        count_requests(&survivors),
        byte_count as f64 / 1e6,
    );
    auxiliary.block_on(server.shut_down());
    Ok(())
}
