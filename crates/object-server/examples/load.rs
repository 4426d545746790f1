//! Measures the latency of commit-log writes beside layer uploads and random disk reads.
//!
//! The object server runs in this process, on its own threads. Writes are open loop, so latency
//! counts from the scheduled time. Log segments are deleted as a commit log would trim them.

use std::{
    error::Error,
    fs::File,
    io::Write,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use bytesize::ByteSize;
use clap::Parser;
use hdrhistogram::Histogram;
use pagestore_bucket::{Bucket, BucketConfig, WriteOutcome};
use pagestore_object_server::{ObjectServer, ObjectServerConfig};
use pagestore_platform::Environment;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Runtime, task::JoinSet};

/// The allocator of the `pagestore` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LAYER_SIZE: usize = 32 << 20;
const READ_FILE_SIZE: usize = 256 << 20;
const READ_SIZE: usize = 8192;

/// The CPU time of the runtime that runs the client.
static CLIENT_CPU_US: AtomicI64 = AtomicI64::new(0);

#[derive(Parser)]
struct Options {
    /// A directory on the disk to measure. The data is removed afterwards
    directory: PathBuf,
    #[arg(long, default_value = "4s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 700.0)]
    segments_per_second: f64,
    /// Segment sizes are log-uniform between the minimum and the maximum
    #[arg(long, default_value = "30KB")]
    min_segment_size: ByteSize,
    #[arg(long, default_value = "1MB")]
    max_segment_size: ByteSize,
    /// How many segments are kept before they are deleted
    #[arg(long, default_value_t = 700)]
    retained_segments: u64,
    /// Each layer has 32 MiB
    #[arg(long, default_value_t = 9.0)]
    layers_per_second: f64,
    /// Closed-loop writers that each replace one manifest
    #[arg(long, default_value_t = 0)]
    manifest_writers: usize,
    /// Threads that make 8 KiB direct reads at depth 1 from a file on the same disk
    #[arg(long, default_value_t = 4)]
    disk_readers: usize,
    #[arg(long, default_value_t = 0.0)]
    latency_ms: f64,
    #[arg(long, default_value_t = 2)]
    bulk_io_depth: u16,
}

/// Latencies in microseconds.
#[derive(Clone)]
struct Latencies(Arc<Mutex<Histogram<u64>>>);

impl Latencies {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(Histogram::new(3).expect("3 digits are supported"))))
    }

    fn record_since(&self, start_time: Instant) {
        *self.0.lock() += start_time.elapsed().as_micros() as u64;
    }

    fn print_summary(&self, name: &str, duration: Duration) {
        let histogram = self.0.lock();
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|it| histogram.value_at_quantile(it) as f64 / 1e3);
        let rate = histogram.len() as f64 / duration.as_secs_f64();
        if rate > 0.0 {
            println!("{name:9} {rate:6.0}/s  p50 {p50:6.2}  p99 {p99:6.2}  max {max:6.2} ms");
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    pagestore_platform::raise_descriptor_limit()?;
    let directory = tempfile::tempdir_in(&options.directory)?;
    let read_file = create_read_file(directory.path())?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .on_thread_stop(|| {
            let time = clock_gettime(ClockId::ThreadCPUTime);
            CLIENT_CPU_US.fetch_add(time.tv_sec * 1_000_000 + time.tv_nsec / 1000, Relaxed);
        })
        .enable_all()
        .build()?;
    let config = ObjectServerConfig {
        latency_ms: options.latency_ms,
        bulk_io_depth: options.bulk_io_depth,
        ..ObjectServerConfig::new(directory.path(), "load", "load")
    };
    let server = runtime.block_on(ObjectServer::start(config, &Environment::system()))?;
    let url = format!("http://{}", server.get_address());
    let bucket = Bucket::connect(&BucketConfig::new(url, "load", "load"))?;

    let mut content = vec![0; LAYER_SIZE];
    rand::fill(&mut content[..]);
    let load = Load { runtime: &runtime, bucket, content: content.into(), options: &options };
    let [segments, layers, manifests, reads] = std::array::from_fn(|_| Latencies::new());
    thread::scope(|scope| {
        scope.spawn(|| load.write_segments(&segments));
        scope.spawn(|| load.write_layers(&layers));
        scope.spawn(|| load.replace_manifests(&manifests));
        for _ in 0..options.disk_readers {
            scope.spawn(|| read_randomly(&read_file, options.duration, &reads));
        }
    });
    segments.print_summary("segments", options.duration);
    layers.print_summary("layers", options.duration);
    manifests.print_summary("manifests", options.duration);
    reads.print_summary("reads", options.duration);
    runtime.block_on(server.shut_down());
    drop(runtime);
    let core_count = CLIENT_CPU_US.load(Relaxed) as f64 / options.duration.as_micros() as f64;
    println!("client CPU {core_count:.3} cores");
    Ok(())
}

struct Load<'a> {
    runtime: &'a Runtime,
    bucket: Bucket,
    content: Bytes,
    options: &'a Options,
}

impl Load<'_> {
    fn write_segments(&self, latencies: &Latencies) {
        const TRIM_BATCH_SIZE: u64 = 100;
        let Options { min_segment_size, max_segment_size, retained_segments, .. } = *self.options;
        let size_ratio = max_segment_size.0 as f64 / min_segment_size.0 as f64;
        let format_key = |index: u64| format!("logs/0/{index:016x}");
        self.run_at_rate(self.options.segments_per_second, |index, start_time| {
            let (bucket, latencies) = (self.bucket.clone(), latencies.clone());
            let size = min_segment_size.0 as f64 * size_ratio.powf(rand::random());
            let content = self.content.slice(..size as usize);
            async move {
                let outcome = bucket.create(&format_key(index), content).await;
                assert!(matches!(outcome, Ok(WriteOutcome::Written(_))), "{outcome:?}");
                latencies.record_since(start_time);
                if index % TRIM_BATCH_SIZE == 0 {
                    let end = index.saturating_sub(retained_segments);
                    let keys: Vec<_> =
                        (end.saturating_sub(TRIM_BATCH_SIZE)..end).map(format_key).collect();
                    bucket.delete(&keys).await.expect("the trim must succeed");
                }
            }
        });
    }

    fn write_layers(&self, latencies: &Latencies) {
        self.run_at_rate(self.options.layers_per_second, |index, start_time| {
            let (bucket, latencies) = (self.bucket.clone(), latencies.clone());
            let content = self.content.clone();
            async move {
                bucket
                    .put(&format!("layers/{index}"), content)
                    .await
                    .expect("the PUT must succeed");
                latencies.record_since(start_time);
            }
        });
    }

    fn replace_manifests(&self, latencies: &Latencies) {
        let end_time = Instant::now() + self.options.duration;
        let mut tasks = JoinSet::new();
        for index in 0..self.options.manifest_writers {
            let (bucket, latencies) = (self.bucket.clone(), latencies.clone());
            let writer = async move {
                let key = format!("manifests/{index}");
                let mut outcome = bucket.create(&key, "").await;
                for counter in (0u64..).take_while(|_| Instant::now() < end_time) {
                    let Ok(WriteOutcome::Written(version)) = outcome else { panic!("{outcome:?}") };
                    let start_time = Instant::now();
                    outcome =
                        bucket.replace(&key, &version, format!("{counter:500}").into_bytes()).await;
                    latencies.record_since(start_time);
                }
            };
            tasks.spawn_on(writer, self.runtime.handle());
        }
        self.runtime.block_on(tasks.join_all());
    }

    fn run_at_rate<F: Future<Output = ()> + Send + 'static>(
        &self,
        rate: f64,
        create_task: impl Fn(u64, Instant) -> F,
    ) {
        rustix::thread::set_current_timer_slack(std::num::NonZero::new(1)).expect("1 ns is valid");
        let (mut tasks, first_time) = (JoinSet::new(), Instant::now());
        for index in 0..(rate * self.options.duration.as_secs_f64()) as u64 {
            let start_time = first_time + Duration::from_secs_f64(index as f64 / rate);
            thread::sleep(start_time.saturating_duration_since(Instant::now()));
            tasks.spawn_on(create_task(index, start_time), self.runtime.handle());
        }
        self.runtime.block_on(tasks.join_all());
    }
}

fn create_read_file(directory: &Path) -> std::io::Result<File> {
    let path = directory.join("random-reads");
    let mut file = File::create(&path)?;
    file.write_all(&vec![1; READ_FILE_SIZE])?;
    file.sync_all()?;
    File::options().read(true).custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32).open(path)
}

fn read_randomly(file: &File, duration: Duration, latencies: &Latencies) {
    #[repr(align(4096))]
    struct Page([u8; READ_SIZE]);

    let (mut page, end_time) = (Page([0; READ_SIZE]), Instant::now() + duration);
    while Instant::now() < end_time {
        let offset = rand::random_range(0..READ_FILE_SIZE / READ_SIZE) * READ_SIZE;
        let start_time = Instant::now();
        file.read_exact_at(&mut page.0, offset as u64).expect("the read must succeed");
        latencies.record_since(start_time);
    }
}
