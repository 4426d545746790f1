//! Starts a fleet with traffic, observes it, and waits for it to converge.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_bucket::{MemoryFaults, MemoryStore};
use pagestore_client::Client;
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_protocol::control::{ClusterInfo, CreateOptions, ServerState};
use pagestore_types::DatabaseName;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, RngSeed},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    report::{MAX_CONVERGENCE_DURATION, Peaks, Report},
    traffic::{ActiveDatabase, Traffic},
};
use crate::harness::*;

/// Server `i` is in zone `i % ZONE_COUNT`. The leader is in zone 0, and the standby in zone 1.
pub const ZONE_COUNT: usize = 3;
const CLIENT_COUNT: usize = 4;
const CREATE_CONCURRENCY: usize = 512;
const BASELINE_DURATION: Duration = Duration::from_secs(10);
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(500);
/// The run continues for this long after the fleet has converged, to include its cleanup.
const CLEANUP_DURATION: Duration = Duration::from_secs(50);

pub fn read_setting(name: &str, default_value: usize) -> usize {
    let value = std::env::var(format!("PAGESTORE_FLEET_{name}"));
    value.map_or(default_value, |value| value.parse().expect("the value must be an integer"))
}

/// Runs `scenario` with paused time. Unlike `#[tokio::test]` it seeds tokio's own generator, which
/// determines the order in which `watch` channels wake their receivers.
pub fn run_scenario(scenario: impl Future<Output = ()>) {
    let mut builder = Builder::new_current_thread();
    builder.rng_seed(RngSeed::from_bytes(&read_setting("SEED", 0).to_le_bytes()));
    builder.enable_time().start_paused(true).build().unwrap().block_on(Box::pin(scenario));
}

#[derive(Clone, Copy)]
pub struct FleetSize {
    pub server_count: usize,
    pub database_count: usize,
    /// The databases with the lowest indexes have traffic.
    pub active_count: usize,
}

impl FleetSize {
    pub fn from_environment(server_count: usize, database_count: usize) -> Self {
        let server_count = read_setting("SERVER_COUNT", server_count);
        let database_count = read_setting("DATABASE_COUNT", database_count);
        Self { server_count, database_count, active_count: (database_count / 40).max(server_count) }
    }

    pub fn get_count_per_server(self) -> usize {
        self.database_count.div_ceil(self.server_count)
    }
}

pub fn get_database_name(index: usize) -> DatabaseName {
    parse_name(&format!("database-{index}"))
}

pub struct Simulation {
    pub cluster: Cluster,
    pub size: FleetSize,
    pub environment: Environment,
    traffic: Traffic,
    peaks: Arc<Mutex<Peaks>>,
    _observers: JoinSet<()>,
    fault_start_time: Instant,
    leaderless_period: Range<Instant>,
    /// The metrics of the controllers that have crashed.
    earlier_metrics: String,
}

pub fn start_server(cluster: &mut Cluster, index: usize) {
    let zone = format!("zone-{}", index % ZONE_COUNT).parse().unwrap();
    cluster.start_server_with(index, |options| options.settings.zone = Some(zone));
}

impl Simulation {
    pub async fn start_default() -> Self {
        Self::start(FleetSize::from_environment(15, 1500), read_setting("SEED", 0) as u64).await
    }

    /// Returns after the baseline has been measured. The fault starts then.
    pub async fn start(size: FleetSize, seed: u64) -> Self {
        let mut cluster =
            Cluster::with_parts(SimulatedNetwork::new(seed), MemoryStore::with_seed(seed));
        let latency = Duration::from_millis(25)..=Duration::from_millis(35);
        cluster.store.set_faults(MemoryFaults { latency, ..MemoryFaults::default() });
        cluster.start_controller(CONTROLLER).await;
        cluster.get_controller(CONTROLLER).wait_until_active().await;
        cluster.start_controller(STANDBY).await;
        (0..size.server_count).for_each(|index| start_server(&mut cluster, index));
        wait_until(async || cluster.list_database_counts().await.len() == size.server_count).await;

        let environment = Environment::simulated(&cluster.network, "client");
        let traffic = Traffic::start(create_databases(&cluster, size).await, &environment);
        sleep(BASELINE_DURATION).await;
        let (peaks, mut observers) = (Arc::default(), JoinSet::new());
        observers.spawn(observe_store(cluster.store.clone(), Arc::clone(&peaks)));
        let client = create_client(&cluster.network, ADMIN_TOKEN);
        observers.spawn(observe_controller(client, Arc::clone(&peaks)));
        Self {
            cluster,
            size,
            environment,
            traffic,
            peaks,
            _observers: observers,
            fault_start_time: Instant::now(),
            leaderless_period: Instant::now()..Instant::now(),
            earlier_metrics: String::new(),
        }
    }

    pub fn iter_servers(&self) -> Range<usize> {
        0..self.size.server_count
    }

    pub fn start_server(&mut self, index: usize) {
        self.cluster.network.heal_host(get_server_id(index).as_str());
        start_server(&mut self.cluster, index);
    }

    /// Kills a server without closing its connections.
    pub async fn power_off_server(&mut self, index: usize) {
        self.cluster.network.isolate_host(get_server_id(index).as_str());
        self.cluster.kill_server(index).await;
    }

    pub fn power_off_controller(&mut self, host: &str) {
        self.earlier_metrics += &self.cluster.get_controller(host).encode_metrics();
        self.cluster.network.isolate_host(host);
        self.cluster.crash_controller(host);
    }

    pub async fn start_controller(&mut self, host: &'static str) {
        self.cluster.network.heal_host(host);
        self.cluster.start_controller(host).await;
    }

    pub async fn wait_for_leader(&mut self, host: &str) {
        let start_time = Instant::now();
        self.cluster.get_controller(host).wait_until_active().await;
        self.leaderless_period = start_time..Instant::now();
    }

    /// Ends the fault, and waits until every server is active and has its databases again.
    pub async fn finish(self, is_affected: impl Fn(usize) -> bool) -> Report {
        // The traffic has one more database at times.
        let max_count = self.size.get_count_per_server() + 1;
        let is_balanced = |info: &ClusterInfo| {
            let mut servers = info.servers.iter();
            servers.all(|it| it.state == ServerState::Active && it.database_count <= max_count)
        };
        self.finish_with_layout(is_affected, is_balanced).await
    }

    pub async fn finish_with_layout(
        mut self,
        is_affected: impl Fn(usize) -> bool,
        has_expected_layout: impl Fn(&ClusterInfo) -> bool,
    ) -> Report {
        let fault_period = self.fault_start_time..Instant::now();
        let mut convergence_time = fault_period.end;
        while convergence_time.elapsed() < CLEANUP_DURATION {
            let info = self.cluster.client.get_cluster().await;
            if !info
                .as_ref()
                .is_ok_and(|info| info.operation_count <= 1 && has_expected_layout(info))
            {
                convergence_time = Instant::now() + OBSERVATION_INTERVAL;
                let elapsed = fault_period.end.elapsed();
                assert!(elapsed < 3 * MAX_CONVERGENCE_DURATION, "no convergence: {info:#?}");
            }
            sleep(OBSERVATION_INTERVAL).await;
        }
        let samples =
            timeout(CLEANUP_DURATION, self.traffic.stop()).await.expect("requests must end");
        for host in [CONTROLLER, STANDBY] {
            self.earlier_metrics += &self.cluster.get_controller(host).encode_metrics();
        }
        let sum_metric = |name: &str| -> usize {
            let prefix = format!("pagestore_controller_{name} ");
            let values = self.earlier_metrics.lines().filter_map(|line| line.strip_prefix(&prefix));
            values.map(|value| value.parse::<usize>().unwrap()).sum()
        };
        let count_moves =
            |kind| sum_metric(&format!("operation_duration_seconds_count{{kind={kind:?}}}"));
        let report = Report {
            convergence_duration: convergence_time - fault_period.end,
            failover_count: sum_metric("failovers_total"),
            move_count: ["drain", "shutdown", "recovery", "refill", "rebalance"]
                .map(count_moves)
                .iter()
                .sum(),
            peaks: *self.peaks.lock(),
            ..Report::from_samples(&samples, fault_period, self.leaderless_period, is_affected)
        };
        println!("{}: {report:?}", std::thread::current().name().unwrap_or_default());
        report.assert_recovered();
        report
    }
}

/// Creates database `i` on server `i % server_count`, and returns the active ones.
async fn create_databases(cluster: &Cluster, size: FleetSize) -> Vec<ActiveDatabase> {
    let create_idle_database = async |index| {
        let server = Some(get_server_id(index % size.server_count));
        let options = CreateOptions { server, ..CreateOptions::default() };
        cluster.client.create_database(get_database_name(index), options).await.unwrap();
    };
    let idle_indexes = stream::iter(size.active_count..size.database_count);
    idle_indexes.for_each_concurrent(CREATE_CONCURRENCY, create_idle_database).await;

    let clients: [_; CLIENT_COUNT] =
        std::array::from_fn(|_| create_client(&cluster.network, ADMIN_TOKEN));
    let create_active_database = async |index| {
        let (name, server_index) = (get_database_name(index), index % size.server_count);
        let client = clients[index / size.server_count % CLIENT_COUNT].clone();
        let counter = Counter::create(&client, name.as_str(), server_index).await;
        ActiveDatabase { name, server_index, client, counter }
    };
    let creations = stream::iter(0..size.active_count).map(create_active_database);
    creations.buffered(CREATE_CONCURRENCY).collect().await
}

async fn observe_store(store: MemoryStore, peaks: Arc<Mutex<Peaks>>) {
    store.take_requests();
    loop {
        sleep(Duration::from_secs(1)).await;
        let peak = &mut peaks.lock().store_requests_per_s;
        *peak = store.take_requests().len().max(*peak);
    }
}

async fn observe_controller(client: Client, peaks: Arc<Mutex<Peaks>>) {
    loop {
        if let Ok(ClusterInfo { operation_count, servers, .. }) = client.get_cluster().await {
            let mut peaks = peaks.lock();
            peaks.operation_count = peaks.operation_count.max(operation_count);
            let counts = servers.iter().map(|server| server.database_count);
            peaks.server_database_count = counts.fold(peaks.server_database_count, usize::max);
        }
        sleep(OBSERVATION_INTERVAL).await;
    }
}
