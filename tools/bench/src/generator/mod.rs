//! The load generator: one thread per CPU, each with its own runtime, client and databases.

mod arena;
mod assignment;
mod database;
pub(crate) mod pacer;
mod selection;
mod traffic;
mod worker;

use std::{sync::Arc, thread};

use futures::future::try_join_all;
use hdrhistogram::Histogram;
use pagestore_client::{Client, DatabaseId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use self::worker::{Command, WorkerConfig, run_worker};
pub(crate) use self::{
    assignment::assign_slots,
    database::{DatabaseActivity, Origin},
    traffic::Schedule,
};
use crate::{
    BenchError,
    cluster::cpu_layout::CpuLayout,
    context::RunContext,
    measurements::{Measurements, UnsampledCounts},
};

const COMMAND_QUEUE_LENGTH: usize = 64;
const MAX_HISTOGRAM_NS: u64 = 1000 * 1_000_000_000;

/// Approximate durations in nanoseconds, for the progress display and the send lag.
pub(crate) struct LiveStatistics {
    pub reads: Histogram<u64>,
    pub commits: Histogram<u64>,
    pub send_lag: Histogram<u64>,
}

impl Default for LiveStatistics {
    fn default() -> Self {
        let create = || Histogram::new_with_max(MAX_HISTOGRAM_NS, 2).expect("the bounds are valid");
        Self { reads: create(), commits: create(), send_lag: create() }
    }
}

impl LiveStatistics {
    pub fn add(&mut self, other: &Self) {
        self.reads += &other.reads;
        self.commits += &other.commits;
        self.send_lag += &other.send_lag;
    }
}

#[inline]
fn record_duration(histogram: &mut Histogram<u64>, duration_s: f64) {
    histogram.saturating_record((duration_s * 1e9) as u64);
}

pub(crate) fn get_quantile_ms(histogram: &Histogram<u64>, quantile: f64) -> f64 {
    histogram.value_at_quantile(quantile) as f64 / 1e6
}

/// The generator's threads. Dropping the pool ends them.
pub(crate) struct GeneratorPool {
    context: Arc<RunContext>,
    workers: Vec<(mpsc::Sender<Command>, Arc<Mutex<LiveStatistics>>)>,
    worker_index_by_slot: Vec<usize>,
}

impl GeneratorPool {
    pub fn start(
        context: &Arc<RunContext>,
        layout: &CpuLayout,
        thread_count: usize,
    ) -> Result<Self, BenchError> {
        let mut worker_index_by_slot = vec![0; context.plan.slots.len()];
        let mut workers = Vec::new();
        for (index, slot_indexes) in
            assign_slots(&context.plan, thread_count).into_iter().enumerate()
        {
            slot_indexes.iter().for_each(|&slot_index| worker_index_by_slot[slot_index] = index);
            let (sender, receiver) = mpsc::channel(COMMAND_QUEUE_LENGTH);
            let (cpus, may_poll) = layout.select_generator_cpus(index, thread_count);
            let config = WorkerConfig {
                context: context.clone(),
                client: Client::new(context.create_client_config())
                    .map_err(BenchError::for_request("create a client"))?,
                slot_indexes,
                cpus,
                may_poll,
                statistics: Arc::default(),
            };
            workers.push((sender, config.statistics.clone()));
            thread::Builder::new()
                .name(format!("generator-{index}"))
                .spawn(move || {
                    run_worker(config, receiver).expect("a generator thread cannot start")
                })
                .map_err(BenchError::for_system("start a generator thread"))?;
        }
        Ok(Self { context: context.clone(), workers, worker_index_by_slot })
    }

    /// Creates a database in an empty slot and loads its initial pages.
    pub async fn create_database(
        &self,
        slot_index: usize,
        origin: Origin,
    ) -> Result<Arc<DatabaseActivity>, BenchError> {
        let worker_index = self.worker_index_by_slot[slot_index];
        let result =
            self.call(worker_index, |reply| Command::Create { slot_index, origin, reply }).await?;
        let name = self.context.plan.format_slot(slot_index);
        result.map_err(BenchError::for_request(format!("create and load {name}")))
    }

    /// Returns the origin of a branch at the durable LSN that the parent's sender knows.
    pub async fn prepare_branch(
        &self,
        parent_slot_index: usize,
        parent_id: DatabaseId,
    ) -> Result<Origin, BenchError> {
        let worker_index = self.worker_index_by_slot[parent_slot_index];
        let log = self.call(worker_index, |reply| Command::BranchLog { parent_id, reply }).await?;
        Ok(Origin::Branch { parent_id, log: Box::new(log) })
    }

    /// Runs all streams and waits for their operations. The clock must have started.
    pub async fn run_streams(&self) -> Result<(), BenchError> {
        let calls =
            (0..self.workers.len()).map(|index| self.call(index, |reply| Command::Run { reply }));
        try_join_all(calls).await.map(drop)
    }

    /// Returns what the threads have recorded since the previous call.
    pub fn take_statistics(&self) -> LiveStatistics {
        let mut total = LiveStatistics::default();
        for (_, statistics) in &self.workers {
            // The replacement is allocated first, so the lock is held only for the swap.
            let mut taken = LiveStatistics::default();
            std::mem::swap(&mut taken, &mut statistics.lock());
            total.add(&taken);
        }
        total
    }

    /// Checks every database's final state, verifies the sampled pages and returns the samples.
    pub async fn finish(&self) -> Result<Measurements, BenchError> {
        let calls = (0..self.workers.len())
            .map(|index| self.call(index, |reply| Command::Finish { reply }));
        let unsampled_counts = vec![UnsampledCounts::default(); self.context.plan.streams.len()];
        let mut measurements = Measurements { unsampled_counts, ..Measurements::default() };
        try_join_all(calls).await?.into_iter().for_each(|result| measurements.add(result));
        Ok(measurements)
    }

    async fn call<T>(
        &self,
        worker_index: usize,
        create_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, BenchError> {
        let (reply, result) = oneshot::channel();
        // If the thread has ended, the command is dropped, and `result` fails.
        let _ = self.workers[worker_index].0.send(create_command(reply)).await;
        result.await.map_err(|_| BenchError::GeneratorPanicked)
    }
}
