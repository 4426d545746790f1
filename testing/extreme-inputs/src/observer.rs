//! Reads from and commits to a small database, on a thread of its own, and checks every answer.

use std::{
    cell::RefCell,
    fmt, fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pagestore_client::{
    Client, ClientConfig, CreateOptions, DatabaseId, Operation, RecordBatchBuilder,
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

const REQUEST_INTERVAL: Duration = Duration::from_millis(1);
const OWN_STATISTICS: &str = "/proc/thread-self/schedstat";
const IDLE_MEASUREMENT_DURATION: Duration = Duration::from_millis(200);

/// The most by which a latency has exceeded the idle median.
#[derive(Clone, Copy, Default)]
pub(crate) struct Delays {
    read: Duration,
    commit: Duration,
    /// The CPU time of the reactor during one read, less the time for which the observer waited for
    /// a CPU. Other processes do not lengthen it.
    reactor: Duration,
    /// The median of that time, with each read weighted by its own time. A few long turns among
    /// many short ones therefore raise it, if they take half of the reactor's time.
    pub median_reactor: Duration,
}

impl Delays {
    pub fn get_max_delay(self) -> Duration {
        self.read.max(self.commit)
    }
}

impl fmt::Display for Delays {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [read, commit, reactor, median] =
            [self.read, self.commit, self.reactor, self.median_reactor].map(|it| it.as_millis());
        write!(
            formatter,
            "read +{read} ms ({reactor} ms of CPU time, median {median}), commit +{commit} ms"
        )
    }
}

#[derive(Clone)]
pub(crate) struct Observer {
    config: ClientConfig,
    database_id: DatabaseId,
    server_pid: u32,
    idle_medians: [Duration; 3],
}

impl Observer {
    pub async fn create(config: ClientConfig, server_pid: u32) -> Result<Self> {
        let client = Client::connect(config.clone()).await?;
        let database_id =
            client.create_database("observed".parse()?, CreateOptions::default()).await?.id;
        let observer = Self { config, database_id, server_pid, idle_medians: Default::default() };
        let ((), latencies) =
            observer.observe_during(async { sleep(IDLE_MEASUREMENT_DURATION).await }).await?;
        Ok(Self { idle_medians: latencies.map(|sorted| sorted[sorted.len() / 2]), ..observer })
    }

    /// Observes until `load` ends or times out.
    pub async fn measure_delays(&self, load: impl Future<Output = Result<()>>) -> Result<Delays> {
        let (outcome, latencies) = self.observe_during(load).await?;
        outcome?;
        let [read, commit, reactor] = std::array::from_fn(|index| {
            latencies[index][latencies[index].len() - 1].saturating_sub(self.idle_medians[index])
        });
        Ok(Delays { read, commit, reactor, median_reactor: compute_weighted_median(&latencies[2]) })
    }

    /// Returns the result of `load`, and the sorted samples for the fields of [`Delays`].
    async fn observe_during<T>(
        &self,
        load: impl Future<Output = T>,
    ) -> Result<(T, [Vec<Duration>; 3])> {
        let (observer, stop) = (self.clone(), CancellationToken::new());
        let stop_guard = stop.clone().drop_guard();
        let (start_sender, start_receiver) = oneshot::channel();
        let thread = tokio::task::spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(observer.send_requests(start_sender, &stop))
        });
        // A delay of the observer's connection would not be measured. If that fails, so does `thread`.
        let _ = start_receiver.await;
        let outcome = load.await;
        drop(stop_guard);
        Ok((outcome, thread.await??))
    }

    async fn send_requests(
        self,
        start_sender: oneshot::Sender<()>,
        stop: &CancellationToken,
    ) -> Result<[Vec<Duration>; 3]> {
        let database =
            Client::connect(self.config.clone()).await?.open_database(self.database_id).await?;
        let writer = database.open_writer().await?;
        let increment_counter = async || {
            let mut records = RecordBatchBuilder::default();
            records.push(0, Operation::Add { offset: 0, value: 1 });
            writer.submit(writer.get_submitted_lsn().next(), 1, records.finish())?.await?;
            Ok(())
        };
        let reactor_times = RefCell::new(Vec::new());
        let reactor_statistics = RefCell::new(find_reactor_statistics(self.server_pid)?);
        let read_reactor_time =
            || read_scheduler_times(&reactor_statistics.borrow()).map(|it| it[0]);
        let check_counter = async || {
            let lsn = writer.get_durable_lsn();
            let [_, earlier_wait] = read_scheduler_times(OWN_STATISTICS.as_ref())?;
            let (start_time, earlier_time) = (Instant::now(), read_reactor_time());
            let page = database.read_page(0, lsn).await?;
            let time = read_reactor_time();
            let [_, wait] = read_scheduler_times(OWN_STATISTICS.as_ref())?;
            let reactor_time = match (earlier_time, time) {
                (Ok(earlier_time), Ok(time)) => time - earlier_time,
                // The server replaces a thread that is preempted, or stuck, in a task for 12 ms. The
                // successor has served the read, and its total time is an upper bound.
                _ => {
                    reactor_statistics.replace(find_reactor_statistics(self.server_pid)?);
                    read_reactor_time().unwrap_or(Duration::MAX).min(start_time.elapsed())
                }
            };
            reactor_times.borrow_mut().push(reactor_time.saturating_sub(wait - earlier_wait));
            ensure!(page[..8] == lsn.0.to_le_bytes(), "the observed page is wrong at lsn {lsn}");
            Ok(())
        };
        increment_counter().await?;
        let _ = start_sender.send(());
        let (reads, commits) = tokio::try_join!(
            measure_latencies(check_counter, stop),
            measure_latencies(increment_counter, stop)
        )?;
        let mut reactor_times = reactor_times.into_inner();
        reactor_times.sort_unstable();
        Ok([reads, commits, reactor_times])
    }
}

/// Returns the `schedstat` file of the newest reactor thread.
fn find_reactor_statistics(server_pid: u32) -> Result<PathBuf> {
    let threads = fs::read_dir(format!("/proc/{server_pid}/task"))?.flatten().map(|it| it.path());
    let is_reactor =
        |path: &PathBuf| fs::read(path.join("comm")).is_ok_and(|name| name == b"reactor-0\n");
    let reactor = threads.filter(is_reactor).last();
    Ok(reactor.context("the server has no reactor thread")?.join("schedstat"))
}

/// Returns the CPU time of a thread, and the time for which it has waited for a CPU.
fn read_scheduler_times(statistics: &Path) -> Result<[Duration; 2]> {
    let text = fs::read_to_string(statistics)?;
    let mut fields = text.split(' ');
    let mut parse_next = || fields.next().unwrap_or_default().parse().map(Duration::from_nanos);
    Ok([parse_next()?, parse_next()?])
}

fn compute_weighted_median(sorted_times: &[Duration]) -> Duration {
    let half_total = sorted_times.iter().sum::<Duration>() / 2;
    let mut sum = Duration::ZERO;
    let median = sorted_times.iter().find(|&&time| {
        sum += time;
        sum >= half_total
    });
    median.copied().unwrap_or_default()
}

/// Returns at least one latency.
async fn measure_latencies(
    operation: impl AsyncFn() -> Result<()>,
    stop: &CancellationToken,
) -> Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    while latencies.is_empty() || !stop.is_cancelled() {
        let start_time = Instant::now();
        operation().await?;
        latencies.push(start_time.elapsed());
        sleep(REQUEST_INTERVAL).await;
    }
    latencies.sort_unstable();
    Ok(latencies)
}
