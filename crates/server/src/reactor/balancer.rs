//! Moves connections from busy reactors to idle ones.
//!
//! Traffic is skewed, so equal connection counts are not equal load. Every [`BALANCE_INTERVAL`] the
//! balancer pairs the busiest reactors with the least busy ones, and orders each of the former to
//! shed half the difference. Connections claim parts of an order at the end of their slices, so no
//! list of connections is needed. A *load* is the busy fraction of a period.
//!
//! A saturated reactor builds a backlog, so it does not wait for that interval. It sheds connections
//! after [`SATURATION_CHECK_INTERVAL`] if another has clearly more room.
//!
//! Three rules prevent oscillation: a small difference is left alone, an order expires with its
//! interval, and a connection that has moved stays for [`MIGRATION_COOLDOWN`].

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_platform::{Executor, get_runtime_busy_time};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};

const BALANCE_INTERVAL: Duration = Duration::from_millis(250);
const SATURATION_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// The loads of such a short period vary more, so they must differ by this multiple of the threshold.
const SATURATION_THRESHOLD_FACTOR: f64 = 1.5;
const MIGRATION_COOLDOWN: Duration = Duration::from_millis(500);
/// A migration costs about as much as a read, so an order is not divided into more parts than this.
const MAX_MIGRATIONS_PER_ORDER: usize = 128;
/// A reactor with this load spends the rest of its time polling its sockets.
const SATURATION_LOAD: f64 = 0.9;
/// The smallest difference in load between two reactors that starts a migration.
pub(crate) const DEFAULT_BALANCE_THRESHOLD: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq)]
struct MigrationOrder {
    target_index: usize,
    /// The load that is still to be moved.
    remaining_load: f64,
    /// A connection with up to this load may move even if that overshoots the order.
    forced_load: f64,
    migration_count: usize,
}

/// What the connections of one reactor share with the balancer.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct ReactorLoad {
    /// The total duration of slices.
    busy_ns: AtomicU64,
    /// A hint that `order` is set, so that a slice normally takes no lock.
    has_order: AtomicBool,
    order: Mutex<Option<MigrationOrder>>,
}

impl ReactorLoad {
    #[inline]
    pub fn record_busy_time(&self, duration: Duration) {
        self.busy_ns.fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    /// Adds the polls of `future`, which must run on this reactor, to its load. Connections then make room for it.
    pub async fn measure_future<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| {
            let start_time = Instant::now();
            let poll = future.as_mut().poll(context);
            self.record_busy_time(start_time.elapsed());
            poll
        })
        .await
    }

    fn replace_order(&self, order: Option<MigrationOrder>) -> Option<MigrationOrder> {
        self.has_order.store(order.is_some(), Relaxed);
        std::mem::replace(&mut self.order.lock(), order)
    }

    /// Returns the reactor to which a connection with `load` must move, if any.
    fn claim_migration(&self, load: f64) -> Option<usize> {
        let mut slot = self.order.lock();
        // Moving up to twice `remaining_load` lowers the higher load of the pair.
        let order = slot.as_mut().filter(|order| {
            order.remaining_load > 0.0 && load <= order.forced_load.max(1.5 * order.remaining_load)
        })?;
        order.remaining_load -= load;
        order.migration_count += 1;
        if order.migration_count == MAX_MIGRATIONS_PER_ORDER {
            order.remaining_load = 0.0;
        }
        self.has_order.store(order.remaining_load > 0.0, Relaxed);
        Some(order.target_index)
    }
}

/// Measures the load of one connection on its current reactor.
pub(crate) struct ConnectionLoad {
    reactor: Arc<ReactorLoad>,
    earliest_migration: Instant,
    window_start: Instant,
    busy_time: Duration,
}

impl ConnectionLoad {
    pub fn new(reactor: Arc<ReactorLoad>, has_migrated: bool) -> Self {
        let now = Instant::now();
        let delay = if has_migrated { MIGRATION_COOLDOWN } else { BALANCE_INTERVAL };
        Self {
            reactor,
            earliest_migration: now + delay,
            window_start: now,
            busy_time: Duration::ZERO,
        }
    }

    /// Records a slice. Returns the index of the reactor to which the connection must move, if any.
    #[inline]
    pub fn record_slice(&mut self, start: Instant, end: Instant) -> Option<usize> {
        let duration = end - start;
        self.reactor.record_busy_time(duration);
        let mut window = end - self.window_start;
        if window > 2 * BALANCE_INTERVAL {
            // Shrinking the window and its content alike makes older slices count less.
            self.busy_time = self.busy_time.mul_f64(BALANCE_INTERVAL.div_duration_f64(window));
            (window, self.window_start) = (BALANCE_INTERVAL, end - BALANCE_INTERVAL);
        }
        self.busy_time += duration;
        if !self.reactor.has_order.load(Relaxed) || end < self.earliest_migration {
            return None;
        }
        self.reactor.claim_migration(self.busy_time.div_duration_f64(window))
    }
}

/// The cumulative busy times of the workers.
#[derive(Clone)]
struct BusyTimes {
    sample_time: Instant,
    slice_times: Vec<Duration>,
    /// Of the reactors that are no service workers. It includes disk submissions and the scheduler.
    runtime_time: Duration,
    task_time: Duration,
}

/// The mean busy fractions that decide whether the service workers get connections.
#[derive(Clone, Copy, Default)]
struct Demand {
    /// Of the other reactors.
    reactors: f64,
    /// What commits and flushes use of the service workers' CPUs.
    pool: f64,
}

impl Demand {
    /// Updates a moving average with the demand of the last check interval. A pause between two flushes must
    /// not attract a busy connection, which would wait behind the next ones until its cooldown ends.
    fn add_sample(&mut self, sample: Self) {
        let weight = SATURATION_CHECK_INTERVAL.div_duration_f64(BALANCE_INTERVAL);
        self.reactors += weight * (sample.reactors - self.reactors);
        self.pool += weight * (sample.pool - self.pool);
    }
}

impl BusyTimes {
    fn compute_demand(&self, earlier: &Self, primary_count: usize) -> Demand {
        let elapsed = self.sample_time - earlier.sample_time;
        let service_count = (self.slice_times.len() - primary_count).max(1);
        let runtime_load = (self.runtime_time - earlier.runtime_time).div_duration_f64(elapsed);
        let task_load = (self.task_time - earlier.task_time).div_duration_f64(elapsed);
        Demand {
            reactors: runtime_load / primary_count as f64,
            pool: task_load / service_count as f64,
        }
    }

    /// Returns the loads since `earlier`, with the penalty of the service workers, and their ratio to the
    /// time in slices.
    fn compute_loads(
        &self,
        earlier: &Self,
        primary_count: usize,
        demand: Demand,
    ) -> (Vec<f64>, f64) {
        let elapsed = self.sample_time - earlier.sample_time;
        let times = self.slice_times.iter().zip(&earlier.slice_times);
        let mut loads =
            Vec::from_iter(times.map(|(&time, &start)| (time - start).div_duration_f64(elapsed)));
        let runtime_load = (self.runtime_time - earlier.runtime_time).div_duration_f64(elapsed);
        // The work outside slices is caused by them, and moves with them.
        let slice_load = loads[..primary_count].iter().sum::<f64>().max(f64::EPSILON);
        let overhead_factor = (runtime_load / slice_load).clamp(1.0, 2.0);
        loads.iter_mut().for_each(|load| *load *= overhead_factor);
        add_service_penalty(&mut loads, primary_count, demand.reactors, demand.pool);
        (loads, overhead_factor)
    }
}

/// Issues migration orders. The reactors beyond `primary_count` are the service workers of `executor`.
/// It never returns.
pub(crate) async fn balance_reactors(
    reactors: Vec<Arc<ReactorLoad>>,
    runtimes: Vec<Handle>,
    primary_count: usize,
    executor: Executor,
    threshold: f64,
) {
    let sample_times = || BusyTimes {
        sample_time: Instant::now(),
        slice_times: Vec::from_iter(
            reactors.iter().map(|it| Duration::from_nanos(it.busy_ns.load(Relaxed))),
        ),
        runtime_time: runtimes[..primary_count].iter().map(get_runtime_busy_time).sum(),
        task_time: executor.get_task_time(),
    };
    let mut interval_start = sample_times();
    let (mut previous, mut demand) = (interval_start.clone(), Demand::default());
    loop {
        sleep(SATURATION_CHECK_INTERVAL).await;
        let current = sample_times();
        demand.add_sample(current.compute_demand(&previous, primary_count));
        let (recent_loads, overhead_factor) =
            current.compute_loads(&previous, primary_count, demand);
        let saturation_threshold = SATURATION_THRESHOLD_FACTOR * threshold;
        if has_avoidable_saturation(&recent_loads, saturation_threshold) {
            issue_orders(&reactors, &recent_loads, saturation_threshold, overhead_factor);
            interval_start = current.clone();
        } else if current.sample_time - interval_start.sample_time >= BALANCE_INTERVAL {
            let (loads, overhead_factor) =
                current.compute_loads(&interval_start, primary_count, demand);
            issue_orders(&reactors, &loads, threshold, overhead_factor);
            interval_start = current.clone();
        }
        previous = current;
    }
}

fn has_avoidable_saturation(loads: &[f64], threshold: f64) -> bool {
    let max_load = loads.iter().copied().fold(0.0, f64::max);
    max_load >= SATURATION_LOAD && loads.iter().any(|load| max_load - load >= threshold)
}

/// Makes the service workers look busy, so that they shed their connections, unless the mean busy
/// fraction of the others, `demand`, is close to saturation and commits and flushes, which use
/// `pool_demand` of their CPUs, leave room. Unused ones are left out.
fn add_service_penalty(loads: &mut Vec<f64>, primary_count: usize, demand: f64, pool_demand: f64) {
    let penalty = ((SATURATION_LOAD - demand) * 12.0)
        .max(pool_demand + 4.0 * pool_demand * pool_demand)
        .clamp(0.0, 1.0);
    if penalty >= demand.min(1.0) && loads[primary_count..].iter().all(|&load| load == 0.0) {
        loads.truncate(primary_count);
    }
    loads[primary_count..].iter_mut().for_each(|load| *load += penalty);
}

/// A connection knows only the time of its slices, which is `overhead_factor` times less than its load.
fn issue_orders(
    reactors: &[Arc<ReactorLoad>],
    loads: &[f64],
    threshold: f64,
    overhead_factor: f64,
) {
    let expired_orders: Vec<_> = reactors.iter().map(|it| it.replace_order(None)).collect();
    let mut indexes: Vec<_> = (0..loads.len()).collect();
    indexes.sort_by(|&left, &right| loads[left].total_cmp(&loads[right]));
    for (&source_index, &target_index) in indexes.iter().rev().zip(&indexes) {
        let difference = loads[source_index] - loads[target_index];
        if difference < threshold {
            return;
        }
        // Only large connections are left. One of two may move although that does not help at
        // once, because its new reactor can then shed its small ones.
        let is_stuck = expired_orders[source_index].is_some_and(|order| order.migration_count == 0);
        reactors[source_index].replace_order(Some(MigrationOrder {
            target_index,
            remaining_load: difference / 2.0 / overhead_factor,
            forced_load: if is_stuck { loads[source_index] / 2.0 / overhead_factor } else { 0.0 },
            migration_count: 0,
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OVERHEAD_FACTOR: f64 = 1.6;

    /// Runs 10 intervals. Returns the highest reactor load and the last interval with a migration.
    fn simulate_balancing(mut connections: Vec<(usize, f64)>) -> (f64, Option<usize>) {
        let reactors: Vec<Arc<ReactorLoad>> = (0..4).map(|_| Arc::default()).collect();
        let (mut loads, mut last_migration) = ([0.0; 4], None);
        for interval in 0..10 {
            loads = [0.0; 4];
            connections.iter().for_each(|&(index, load)| loads[index] += load);
            issue_orders(&reactors, &loads, DEFAULT_BALANCE_THRESHOLD, OVERHEAD_FACTOR);
            for (index, load) in connections.iter_mut().rev() {
                if let Some(target_index) =
                    reactors[*index].claim_migration(*load / OVERHEAD_FACTOR)
                {
                    (*index, last_migration) = (target_index, Some(interval));
                }
            }
        }
        (loads.into_iter().fold(0.0, f64::max), last_migration)
    }

    #[test]
    fn two_large_connections_are_separated_and_migrations_end() {
        let small_connections = (0..1000).map(|index| (index % 4, 0.0012));
        let connections = [(0, 0.4), (0, 0.4)].into_iter().chain(small_connections);
        let (max_load, last_migration) = simulate_balancing(connections.collect());
        assert!(max_load < 0.6, "{max_load}");
        assert!(last_migration < Some(8), "{last_migration:?}");
    }

    #[test]
    fn service_workers_attract_connections_only_near_saturation() {
        let adjust = |mut loads: Vec<f64>| {
            let demand = loads[0];
            add_service_penalty(&mut loads, 2, demand, 0.0);
            loads
        };
        assert_eq!(adjust(vec![0.5, 0.5, 0.0]), [0.5, 0.5]);
        assert_eq!(adjust(vec![0.25, 0.25, 0.25]), [0.25, 0.25, 1.25]);
        assert_eq!(adjust(vec![0.9, 0.9, 0.0]), [0.9, 0.9, 0.0]);
    }

    #[test]
    fn service_workers_attract_no_connection_in_a_pause_between_flushes() {
        let is_attractive = |demand: Demand| {
            let mut loads = vec![0.95, 0.95, 0.0];
            add_service_penalty(&mut loads, 2, demand.reactors, demand.pool);
            loads.len() == 3 && has_avoidable_saturation(&loads, 0.15)
        };
        let (mut demand, pause) = (Demand::default(), Demand { reactors: 0.95, pool: 0.1 });
        (0..100).for_each(|_| demand.add_sample(Demand { reactors: 0.8, pool: 0.4 }));
        for (sample_count, expected) in [(2, false), (20, true)] {
            (0..sample_count).for_each(|_| demand.add_sample(pause));
            assert_eq!((is_attractive(pause), is_attractive(demand)), (true, expected));
        }
    }

    #[test]
    fn saturation_is_avoidable_only_if_another_reactor_has_room() {
        let cases = [[0.95, 0.6], [0.95, 0.9], [0.7, 0.2]];
        assert_eq!(cases.map(|loads| has_avoidable_saturation(&loads, 0.15)), [true, false, false]);
    }

    #[tokio::test]
    async fn polls_of_a_measured_future_count_as_load() {
        let (load, poll_duration) = (ReactorLoad::default(), Duration::from_millis(2));
        load.measure_future(async {
            let start_time = Instant::now();
            while start_time.elapsed() < poll_duration {}
        })
        .await;
        assert!(Duration::from_nanos(load.busy_ns.load(Relaxed)) >= poll_duration);
    }

    #[test]
    fn sole_connection_stays_on_its_reactor() {
        assert_eq!(simulate_balancing(vec![(2, 0.9)]), (0.9, None));
    }

    #[tokio::test(start_paused = true)]
    async fn connection_does_not_move_during_its_cooldown() {
        let reactors: Vec<Arc<ReactorLoad>> = vec![Arc::default(), Arc::default()];
        issue_orders(&reactors, &[0.9, 0.1], DEFAULT_BALANCE_THRESHOLD, 1.0);
        let (mut load, now) = (ConnectionLoad::new(reactors[0].clone(), true), Instant::now());
        let early_time = now + MIGRATION_COOLDOWN / 2;
        assert_eq!(load.record_slice(early_time, early_time), None);
        assert_eq!(load.record_slice(now + MIGRATION_COOLDOWN, now + MIGRATION_COOLDOWN), Some(1));
    }
}
