//! Measures open-loop random reads from a `SystemDisk` while large files are being written.
//!
//! `cargo run --release -p pagestore-platform --example disk_benchmark -- --directory /var/tmp`

use std::{
    error::Error,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use pagestore_platform::{Disk, DiskFile, DiskOptions, RuntimeConfig, Runtimes, SystemDisk};
use tokio::{task::JoinSet, time};

const FILE_BYTES: usize = 64 << 20;
const READ_BYTES: usize = 8200;
/// Reads arrive in one burst per tick, the resolution of tokio's timers.
const TICK: Duration = Duration::from_millis(1);

#[derive(Parser)]
struct Arguments {
    /// A directory on the device to measure.
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 16)]
    file_count: usize,
    #[arg(long, default_value_t = 8)]
    reactor_count: usize,
    #[arg(long, default_value_t = 64_000)]
    reads_per_second: usize,
    #[arg(long, default_value_t = 400)]
    write_mb_per_second: u32,
    #[arg(long, default_value_t = 3)]
    duration_s: u32,
    #[arg(long)]
    no_direct_io: bool,
    #[arg(long)]
    no_io_uring: bool,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let reactor_count = arguments.reactor_count;
    let runtimes = Runtimes::start(RuntimeConfig { reactor_count, ..RuntimeConfig::default() })?;
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let options =
        DiskOptions { direct_io: !arguments.no_direct_io, io_uring: !arguments.no_io_uring };
    let disk = Arc::new(SystemDisk::open(directory.path(), options)?);
    let main_runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    main_runtime.block_on(run_benchmark(&arguments, &runtimes, disk))
}

async fn run_benchmark(
    arguments: &Arguments,
    runtimes: &Runtimes,
    disk: Arc<SystemDisk>,
) -> Result<(), Box<dyn Error>> {
    let content: Bytes = rand::random_iter::<u8>().take(FILE_BYTES).collect();
    let mut files = Vec::new();
    for index in 0..arguments.file_count {
        let path = PathBuf::from(format!("read-{index}"));
        disk.write_file(&path, vec![content.clone()], Box::new(())).await?;
        files.push(disk.open_file(&path, Box::new(())).await?);
    }

    let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time());
    let duration = Duration::from_secs(arguments.duration_s.into());
    let writer = write_files(disk.clone(), content, arguments.write_mb_per_second, duration);
    let writer = runtimes.get_background().get_runtime().spawn(writer);
    let mut readers = JoinSet::new();
    let burst_size = arguments.reads_per_second / 1000 / arguments.reactor_count;
    for reactor in runtimes.get_reactors() {
        readers.spawn_on(read_files(files.clone(), burst_size, duration), reactor);
    }
    let mut latencies_us = Histogram::<u64>::new(3)?;
    for latency in readers.join_all().await.into_iter().flatten() {
        latencies_us.record(latency?.as_micros() as u64)?;
    }
    let (elapsed_s, cpu_time) =
        (start_time.elapsed().as_secs_f64(), get_cpu_time() - start_cpu_time);
    println!(
        "{:?}: {:.0} reads/s, p50 {} us, p99 {} us, p99.9 {} us, {:.1} us CPU per read, {:.0} MB/s written",
        disk.get_options(),
        latencies_us.len() as f64 / elapsed_s,
        latencies_us.value_at_quantile(0.5),
        latencies_us.value_at_quantile(0.99),
        latencies_us.value_at_quantile(0.999),
        cpu_time.as_micros() as f64 / latencies_us.len() as f64,
        writer.await?? as f64 / start_time.elapsed().as_secs_f64() / 1e6,
    );
    Ok(())
}

/// Returns the latency of every read, measured from the start of its burst.
async fn read_files(
    files: Vec<Arc<dyn DiskFile>>,
    burst_size: usize,
    duration: Duration,
) -> Vec<io::Result<Duration>> {
    let (mut reads, mut latencies) = (JoinSet::new(), Vec::new());
    let mut ticks = time::interval(TICK);
    for _ in 0..duration.as_millis() {
        ticks.tick().await;
        let start_time = Instant::now();
        for _ in 0..burst_size {
            let file = files[rand::random_range(0..files.len())].clone();
            let offset = rand::random_range(0..FILE_BYTES - READ_BYTES) as u64;
            reads.spawn(async move {
                file.read_range(offset, READ_BYTES, Box::new(())).await?;
                Ok(start_time.elapsed())
            });
        }
        latencies.extend(std::iter::from_fn(|| reads.try_join_next()).flatten());
    }
    latencies.extend(reads.join_all().await);
    latencies
}

/// Writes and removes one file at a time, and returns the number of bytes written.
async fn write_files(
    disk: Arc<SystemDisk>,
    content: Bytes,
    mb_per_second: u32,
    duration: Duration,
) -> io::Result<usize> {
    if mb_per_second == 0 {
        return Ok(0);
    }
    let (start_time, path) = (Instant::now(), Path::new("written"));
    let mut ticks = time::interval(Duration::from_micros(FILE_BYTES as u64) / mb_per_second);
    let mut byte_count = 0;
    while start_time.elapsed() < duration {
        ticks.tick().await;
        disk.write_file(path, vec![content.clone()], Box::new(())).await?;
        disk.remove_file(path, Box::new(())).await?;
        byte_count += content.len();
    }
    Ok(byte_count)
}

fn get_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
