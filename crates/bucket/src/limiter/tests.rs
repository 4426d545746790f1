//! Open-loop loads on a store of finite capacity, on the paused clock.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until},
};

use super::RequestPriority::{self, Background, Critical, Foreground, Urgent};
use crate::{
    Bucket, Interception, LimitStatistics, MemoryCapacity, MemoryFaults, MemoryStore,
    RequestFilter, RequestKind,
};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
/// As in a server, whose memory bounds the operations of each kind. A load drops what exceeds it.
const MAX_OPERATION_COUNT: usize = 1024;

/// The start time and the latency of each successful operation.
type Samples = Vec<(Instant, Duration)>;

struct Load {
    bucket: Bucket,
    kind: RequestKind,
    key_prefix: &'static str,
    rate: f64,
}

impl Load {
    fn for_reads(bucket: &Bucket, priority: RequestPriority, rate: f64) -> Self {
        let bucket = bucket.clone().with_priority(priority);
        Self { bucket, kind: RequestKind::Get, key_prefix: "databases/", rate }
    }

    /// Starts operations at random times for `duration`, and returns those that have ended by then.
    async fn run_operations(&self, seed: u64, duration: Duration) -> Samples {
        let (mut random, mut start_time) = (StdRng::seed_from_u64(seed), Instant::now());
        let (end_time, samples) = (start_time + duration, Arc::new(Mutex::new(Samples::new())));
        let permits = Arc::new(Semaphore::new(MAX_OPERATION_COUNT));
        while start_time < end_time {
            start_time += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / self.rate);
            sleep_until(start_time.min(end_time)).await;
            let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
            let key = format!("{}{}", self.key_prefix, random.random::<u16>());
            let (bucket, kind, samples) = (self.bucket.clone(), self.kind, samples.clone());
            tokio::spawn(async move {
                let (_permit, start_time) = (permit, Instant::now());
                let result = match kind {
                    RequestKind::Get => bucket.get(&key).await.map(drop),
                    _ => bucket.put(&key, "content").await,
                };
                samples.lock().extend(result.map(|()| (start_time, start_time.elapsed())));
            });
        }
        samples.lock().clone()
    }
}

async fn run_loads(loads: &[Load], seed: u64, duration: Duration) -> Vec<Samples> {
    let runs =
        (0..).zip(loads).map(|(index, load)| load.run_operations(seed << 8 | index, duration));
    join_all(runs).await
}

/// Returns the rate of the operations that have ended in the last `period`, and the p99 of their latency.
fn summarize_samples(samples: &Samples, period: Duration) -> (f64, Duration) {
    let recent = samples.iter().filter(|(time, latency)| (*time + *latency).elapsed() <= period);
    let mut latencies = Vec::from_iter(recent.map(|(_, latency)| *latency));
    latencies.sort();
    let p99 = latencies.get(latencies.len() * 99 / 100).copied().unwrap_or(Duration::MAX);
    (latencies.len() as f64 / period.as_secs_f64(), p99)
}

fn create_store(seed: u64, latency_ms: u32) -> MemoryStore {
    let store = MemoryStore::with_seed(seed);
    let latency = MILLISECOND * latency_ms / 2..=MILLISECOND * latency_ms * 3 / 2;
    store.set_faults(MemoryFaults { latency, ..MemoryFaults::default() });
    store
}

fn create_capacity(requests_per_s: f64, burst_time: Option<Duration>) -> MemoryCapacity {
    MemoryCapacity { requests_per_s, key_prefix: "", kinds: &RequestKind::ALL, burst_time }
}

/// Offers three times the capacity of a random store from 1 to 8 nodes, and then half of it.
async fn check_overload(seed: u64, is_throttling: bool) {
    let mut random = StdRng::seed_from_u64(seed);
    let (latency_ms, node_count) = (random.random_range(2..40), 1 << random.random_range(0..4));
    let capacity = random.random_range(if is_throttling { 300.0..1500.0 } else { 1000.0..2000.0 });
    let burst_time = is_throttling.then(|| MILLISECOND * random.random_range(50..1000));
    let store = create_store(seed, latency_ms);
    store.set_capacity(Some(create_capacity(capacity, burst_time)));
    let nodes = Vec::from_iter((0..node_count).map(|_| store.connect()));
    let create_loads = |shares: [f64; 4]| {
        let classes = [Critical, Urgent, Foreground, Background].into_iter().zip(shares);
        Vec::from_iter(classes.flat_map(|(priority, share)| {
            nodes
                .iter()
                .map(move |it| Load::for_reads(it, priority, capacity * share / node_count as f64))
        }))
    };
    let summarize_classes = |samples: Vec<Samples>, period| {
        Vec::from_iter(samples.chunks(node_count).map(|it| summarize_samples(&it.concat(), period)))
    };
    let normal_loads = create_loads([0.1, 0.1, 0.15, 0.15]);
    run_loads(&normal_loads, seed, 3 * SECOND).await;
    let count_refusals = async {
        sleep(5 * SECOND).await;
        store.take_throttled_request_count();
    };
    let loads = create_loads([0.1, 0.1, 1.4, 1.4]);
    let (samples, ()) = tokio::join!(run_loads(&loads, seed, 20 * SECOND), count_refusals);
    let refusal_rate = store.take_throttled_request_count() as f64 / 15.0;
    let classes = summarize_classes(samples, 15 * SECOND);
    let goodput: f64 = classes.iter().map(|(rate, _)| rate).sum();
    let context = format!(
        "seed {seed}, {node_count} nodes, {latency_ms} ms, capacity {capacity:.0}, burst {burst_time:?}: \
         goodput {goodput:.0}, {refusal_rate:.1} refusals/s, {classes:.0?}"
    );
    assert!(goodput >= 0.9 * capacity && refusal_rate <= 0.02 * goodput, "{context}");
    assert!(classes[0].1 <= SECOND * 3 / 4 && classes[1].1 <= 2 * SECOND, "{context}");
    assert!(classes[2].0 >= 2.0 * classes[3].0 && classes[3].0 >= 0.05 * capacity, "{context}");

    // The backlog of the loads drains with the spare half of the capacity.
    let backlog_count = (2 * node_count * MAX_OPERATION_COUNT) as f64;
    let duration = Duration::from_secs_f64(backlog_count / (0.4 * capacity)) + 8 * SECOND;
    let classes = summarize_classes(run_loads(&normal_loads, seed, duration).await, 2 * SECOND);
    assert!(
        classes.iter().all(|it| it.1 <= MILLISECOND * (2 * latency_ms + 20)),
        "{context}; {classes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn throttling_store_at_three_times_its_capacity_serves_by_priority() {
    for seed in 0..8 {
        check_overload(seed, true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn queueing_store_at_three_times_its_capacity_serves_by_priority() {
    for seed in 0..8 {
        check_overload(seed, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn store_with_the_latency_of_amazon_s3_is_never_limited() {
    let (store, mut random) = (MemoryStore::new(), StdRng::seed_from_u64(1));
    let bucket = store.connect();
    let check_limits = async {
        loop {
            // Log-normal, with a median of 30 ms and a p99 of 150 ms. One request in 200 is refused.
            let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
            let latency = (30 * MILLISECOND).mul_f64(5_f64.powf(normal / 2.326));
            store.set_faults(MemoryFaults {
                throttling_probability: 0.005,
                ..MemoryFaults::with_latency(latency)
            });
            sleep(MILLISECOND).await;
            let LimitStatistics { rate_limit_count, concurrency_limit_count, .. } =
                bucket.get_limit_statistics();
            assert_eq!((rate_limit_count, concurrency_limit_count), (0, 0));
        }
    };
    let run_phases = async {
        for (seed, rate) in (0..).zip([10.0, 8000.0, 100.0, 1000.0, 20_000.0, 10.0]) {
            Load::for_reads(&bucket, Background, rate).run_operations(seed, 4 * SECOND).await;
        }
    };
    tokio::select! {
        () = check_limits => {}
        () = run_phases => {}
    }
}

#[tokio::test(start_paused = true)]
async fn latency_and_refusals_that_do_not_depend_on_the_load_cause_no_collapse() {
    let slow_faults =
        MemoryFaults { latency: 200 * MILLISECOND..=400 * MILLISECOND, ..MemoryFaults::default() };
    let create_refusals = |throttling_probability| MemoryFaults {
        throttling_probability,
        ..MemoryFaults::with_latency(10 * MILLISECOND)
    };
    // Above 5% of refusals, the rate is lowered from time to time to find out whether that helps.
    for (faults, min_rate) in [
        (slow_faults, 1900.0),
        (create_refusals(0.02), 1900.0),
        (create_refusals(0.06), 1000.0),
        (create_refusals(0.15), 1000.0),
    ] {
        let store = create_store(1, 10);
        let load = Load::for_reads(&store.connect(), Foreground, 2000.0);
        load.run_operations(0, SECOND).await;
        store.set_faults(faults.clone());
        let samples = load.run_operations(1, 15 * SECOND).await;
        let (rate, p99) = summarize_samples(&samples, 10 * SECOND);
        assert!(rate >= min_rate, "rate {rate} and p99 {p99:?} with {faults:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn outage_gets_few_retries_and_its_end_reaches_all_operations_quickly() {
    const OPERATION_COUNT: usize = 500;
    let (failure, throttling) = (
        MemoryFaults { error_probability: 1.0, ..MemoryFaults::with_latency(10 * MILLISECOND) },
        MemoryFaults {
            throttling_probability: 1.0,
            ..MemoryFaults::with_latency(10 * MILLISECOND)
        },
    );
    for faults in [failure, throttling] {
        for duration in (100..3900).step_by(170).map(Duration::from_millis) {
            let store = MemoryStore::new();
            let bucket = store.connect();
            store.set_faults(faults.clone());
            let end_outage = async {
                sleep(duration).await;
                store.set_faults(MemoryFaults::with_latency(10 * MILLISECOND));
                (store.take_requests().len(), Instant::now())
            };
            let keys = Vec::from_iter((0..OPERATION_COUNT).map(|index| index.to_string()));
            let reads = join_all(keys.iter().map(|key| bucket.get(key)));
            let ((request_count, end_time), results) = tokio::join!(end_outage, reads);
            let context =
                format!("{request_count} requests in {duration:?}, then {:?}", end_time.elapsed());
            assert!(results.iter().all(Result::is_ok), "{context}");
            assert!(
                request_count <= OPERATION_COUNT * (1 + duration.as_secs() as usize) + 50,
                "{context}"
            );
            assert!(end_time.elapsed() <= 500 * MILLISECOND, "{context}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_log_writes_delay_no_other_request() {
    let store = create_store(1, 10);
    let capacity = create_capacity(100.0, Some(SECOND / 4));
    store.set_capacity(Some(MemoryCapacity {
        key_prefix: "logs/",
        kinds: &[RequestKind::Put],
        ..capacity
    }));
    let bucket = store.connect();
    let create_load =
        |kind, key_prefix| Load { bucket: bucket.clone(), kind, key_prefix, rate: 300.0 };
    let loads = [
        create_load(RequestKind::Put, "logs/"),
        create_load(RequestKind::Get, "logs/"),
        create_load(RequestKind::Put, "databases/"),
    ];
    let samples = run_loads(&loads, 1, 10 * SECOND).await;
    assert!((90.0..110.0).contains(&summarize_samples(&samples[0], 8 * SECOND).0));
    assert!(samples[1..].concat().iter().all(|(_, latency)| *latency <= 17 * MILLISECOND));
}

#[tokio::test(start_paused = true)]
async fn object_that_is_always_refused_or_fails_delays_no_other() {
    let store = create_store(1, 10);
    let capacity = create_capacity(0.001, Some(Duration::ZERO));
    store.set_capacity(Some(MemoryCapacity { key_prefix: "refused", ..capacity }));
    let _failure = store.intercept_requests(RequestFilter::for_keys("failing"), Interception::Fail);
    let bucket = store.connect();
    let repeat_read = async |key| loop {
        _ = bucket.get(key).await;
    };
    let load = Load::for_reads(&bucket, Background, 30.0);
    let samples = tokio::select! {
        _ = join_all([["refused"; 20], ["failing"; 20]].concat().into_iter().map(repeat_read)) => unreachable!(),
        samples = load.run_operations(1, 20 * SECOND) => samples,
    };
    assert!(samples.len() > 500 && samples.iter().all(|(_, latency)| *latency <= 17 * MILLISECOND));
}
