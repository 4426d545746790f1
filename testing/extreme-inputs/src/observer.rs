//! Reads from and commits to a small database, on a thread of its own, and checks every answer.

use std::{cell::RefCell, fmt, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use pagestore_client::{
    Client, ClientConfig, CreateOptions, DatabaseId, Operation, RecordBatchBuilder,
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const REQUEST_INTERVAL: Duration = Duration::from_millis(1);
const IDLE_MEASUREMENT_DURATION: Duration = Duration::from_millis(200);

/// The most by which a latency has exceeded the idle median.
#[derive(Clone, Copy, Default)]
pub(crate) struct Delays {
    read: Duration,
    commit: Duration,
    /// The CPU time of the reactor during one read. Other processes do not lengthen it.
    reactor: Duration,
}

impl Delays {
    pub fn get_max_delay(self) -> Duration {
        self.read.max(self.commit)
    }
}

impl fmt::Display for Delays {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [read, commit, reactor] =
            [self.read, self.commit, self.reactor].map(|it| it.as_millis());
        write!(formatter, "read +{read} ms ({reactor} ms of CPU time), commit +{commit} ms")
    }
}

#[derive(Clone)]
pub(crate) struct Observer {
    config: ClientConfig,
    database_id: DatabaseId,
    /// The `schedstat` file of the reactor thread.
    reactor_statistics: PathBuf,
    idle_medians: [Duration; 3],
}

impl Observer {
    pub async fn create(config: ClientConfig, server_pid: u32) -> Result<Self> {
        let client = Client::connect(config.clone()).await?;
        let database_id =
            client.create_database("observed".parse()?, CreateOptions::default()).await?.id;
        let mut threads =
            fs::read_dir(format!("/proc/{server_pid}/task"))?.flatten().map(|it| it.path());
        let reactor = threads
            .find(|path| fs::read(path.join("comm")).is_ok_and(|name| name == b"reactor-0\n"));
        let reactor_statistics =
            reactor.context("the server has no reactor thread")?.join("schedstat");
        let observer =
            Self { config, database_id, reactor_statistics, idle_medians: Default::default() };
        let ((), latencies) = observer.observe_during(sleep(IDLE_MEASUREMENT_DURATION)).await?;
        Ok(Self { idle_medians: latencies.map(|sorted| sorted[sorted.len() / 2]), ..observer })
    }

    /// Observes until `load` ends or times out.
    pub async fn measure_delays(&self, load: impl Future<Output = Result<()>>) -> Result<Delays> {
        let (outcome, latencies) = self.observe_during(load).await?;
        outcome?;
        let [read, commit, reactor] = std::array::from_fn(|index| {
            latencies[index][latencies[index].len() - 1].saturating_sub(self.idle_medians[index])
        });
        Ok(Delays { read, commit, reactor })
    }

    /// Returns the result of `load`, and the sorted samples for the fields of [`Delays`].
    async fn observe_during<T>(
        &self,
        load: impl Future<Output = T>,
    ) -> Result<(T, [Vec<Duration>; 3])> {
        let (observer, stop) = (self.clone(), CancellationToken::new());
        let stop_guard = stop.clone().drop_guard();
        let thread = tokio::task::spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(observer.send_requests(&stop))
        });
        let outcome = load.await;
        drop(stop_guard);
        Ok((outcome, thread.await??))
    }

    fn read_reactor_time(&self) -> Result<Duration> {
        let fields = fs::read_to_string(&self.reactor_statistics)?;
        Ok(Duration::from_nanos(fields.split(' ').next().unwrap_or_default().parse()?))
    }

    async fn send_requests(self, stop: &CancellationToken) -> Result<[Vec<Duration>; 3]> {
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
        let check_counter = async || {
            let (lsn, earlier_time) = (writer.get_durable_lsn(), self.read_reactor_time()?);
            let page = database.read_page(0, lsn).await?;
            reactor_times.borrow_mut().push(self.read_reactor_time()? - earlier_time);
            ensure!(page[..8] == lsn.0.to_le_bytes(), "the observed page is wrong at lsn {lsn}");
            Ok(())
        };
        increment_counter().await?;
        let (reads, commits) = tokio::try_join!(
            measure_latencies(check_counter, stop),
            measure_latencies(increment_counter, stop)
        )?;
        let mut reactor_times = reactor_times.into_inner();
        reactor_times.sort_unstable();
        Ok([reads, commits, reactor_times])
    }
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
