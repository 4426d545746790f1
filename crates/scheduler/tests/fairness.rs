//! The rules of the scheduler, under the paused clock.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use pagestore_scheduler::{
    Consumer, READ_QUEUE_TIMEOUT, Resource, Scheduler,
    WorkClass::{self, Compaction, Flush, Read},
};
use pagestore_types::DatabaseId;
use pagestore_types::sync::Mutex;
use proptest::prelude::*;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

const SERVICE_TIME: Duration = Duration::from_millis(1);

fn create_consumer(class: WorkClass, database_index: u128) -> Consumer {
    Consumer::new(class, DatabaseId(database_index))
}

/// Runs `task_count` closed loops for each `(consumer, cost, task_count)` for two seconds, and
/// returns each entry's percentage of the granted cost.
async fn measure_percentages(resource: &Resource, loads: &[(Consumer, u64, usize)]) -> Vec<u64> {
    let totals = Arc::new(Mutex::new(vec![0; loads.len()]));
    let mut tasks = JoinSet::<()>::new();
    for (index, &(consumer, cost, task_count)) in loads.iter().enumerate() {
        for _ in 0..task_count {
            let (resource, totals) = (resource.clone(), totals.clone());
            tasks.spawn(async move {
                loop {
                    let _permit = resource.acquire(consumer, cost).await;
                    totals.lock()[index] += cost;
                    sleep(SERVICE_TIME).await;
                }
            });
        }
    }
    sleep(Duration::from_secs(2)).await;
    tasks.shutdown().await;
    assert_eq!(resource.get_usage(), 0);
    let totals = totals.lock();
    let sum: u64 = totals.iter().sum();
    totals.iter().map(|total| (total * 100 + sum / 2) / sum).collect()
}

#[tokio::test(start_paused = true)]
async fn classes_get_their_shares_which_rise_with_backlog() {
    let scheduler = Scheduler::default();
    let resource = scheduler.create_resource("requests", 1);
    let loads = [(create_consumer(Read, 1), 1, 4), (create_consumer(Flush, 1), 1, 100)];
    assert_eq!(measure_percentages(&resource, &loads).await, [80, 20]);
    scheduler.set_backlog(Flush, 1.0);
    assert_eq!(measure_percentages(&resource, &loads).await[1], 67);
}

#[tokio::test(start_paused = true)]
async fn idle_class_accumulates_no_credit() {
    let resource = Resource::new("requests", 1);
    let loads = [(create_consumer(Read, 1), 1, 4), (create_consumer(Flush, 1), 1, 4)];
    measure_percentages(&resource, &loads[..1]).await;
    assert_eq!(measure_percentages(&resource, &loads).await, [80, 20]);
}

#[tokio::test(start_paused = true)]
async fn databases_get_equal_amounts_whatever_their_concurrency_and_request_size() {
    let (first, second) = (create_consumer(Read, 1), create_consumer(Read, 2));
    for (capacity, small_cost, large_cost) in [(10, 6, 10), (1000, 1, 10)] {
        let loads = [(first, small_cost, 1000), (second, large_cost, 100)];
        let percentages = measure_percentages(&Resource::new("bytes", capacity), &loads).await;
        assert!(percentages[0].abs_diff(50) <= 2, "{percentages:?} at capacity {capacity}");
    }
}

#[tokio::test(start_paused = true)]
async fn small_requests_do_not_starve_one_above_the_capacity() {
    for class in [Read, Compaction] {
        let mut loads: Vec<_> =
            (1..=20).map(|index| (create_consumer(Read, index), 1, 2)).collect();
        loads.push((create_consumer(class, 21), 15, 1));
        let percentages = measure_percentages(&Resource::new("bytes", 10), &loads).await;
        assert!(percentages[20] >= 3, "{class:?}: {percentages:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn consumers_that_never_release_leave_room_for_another() {
    let resource = Resource::new("bytes", 6500);
    let mut tasks = JoinSet::<()>::new();
    for index in (1..=16).cycle().take(10_000) {
        let resource = resource.clone();
        tasks.spawn(async move {
            let _permit = resource.acquire(create_consumer(Read, index), 1).await;
            std::future::pending().await
        });
    }
    sleep(SERVICE_TIME).await;
    assert_eq!((resource.get_usage(), resource.has_waiters()), (6400, true));
    assert!(resource.try_acquire(create_consumer(Read, 1), 1).is_none());
    assert!(resource.try_acquire(create_consumer(Read, 17), 100).is_some());
}

/// Offers `rate_per_ms` requests each millisecond for a second. Returns whether each was granted,
/// and how long it waited.
async fn offer_load(
    resource: &Resource,
    consumer: Consumer,
    rate_per_ms: usize,
) -> Vec<(bool, Duration)> {
    let mut tasks = JoinSet::new();
    for _ in 0..1000 {
        for _ in 0..rate_per_ms {
            let (resource, start_time) = (resource.clone(), Instant::now());
            tasks.spawn(async move {
                let permit = resource.acquire_within(consumer, 1, READ_QUEUE_TIMEOUT).await;
                let wait_time = start_time.elapsed();
                sleep(SERVICE_TIME).await;
                (permit.is_ok(), wait_time)
            });
        }
        sleep(SERVICE_TIME).await;
    }
    tasks.join_all().await
}

#[tokio::test(start_paused = true)]
async fn overload_costs_only_the_excess_of_the_heaviest_database() {
    let resource = Resource::new("requests", 10);
    let (heavy, light) = (create_consumer(Read, 1), create_consumer(Read, 2));
    let (heavy_results, light_results, report) = tokio::join!(
        biased;
        offer_load(&resource, heavy, 50),
        offer_load(&resource, light, 2),
        sleep(Duration::from_millis(500)).map(|()| resource.create_report()),
    );
    assert!(light_results.iter().all(|&(is_granted, time)| is_granted && time <= SERVICE_TIME));
    assert!(heavy_results.iter().all(|&(_, time)| time <= READ_QUEUE_TIMEOUT));
    let granted_count = heavy_results.iter().filter(|result| result.0).count();
    assert!(granted_count >= 6500, "{granted_count} requests were granted");
    assert_eq!(resource.create_report().refusal_count as usize, 50_000 - granted_count);
    assert_eq!(report.heaviest_databases[0].0, heavy.database_id);
    assert_eq!(report.saturated_time, Duration::from_millis(500));

    let results = offer_load(&resource, heavy, 4).await;
    assert!(results.iter().all(|&result| result == (true, Duration::ZERO)));
}

#[tokio::test(start_paused = true)]
async fn standing_queue_refuses_new_work_of_its_consumer_at_once() {
    let resource = Resource::new("requests", 1);
    let (first, second) = (create_consumer(Read, 1), create_consumer(Read, 2));
    let _permit = resource.force_acquire(first, 1);
    let acquire = |consumer| resource.acquire_within(consumer, 1, READ_QUEUE_TIMEOUT).boxed();
    let mut oldest = acquire(first);
    assert!((&mut oldest).now_or_never().is_none());
    sleep(READ_QUEUE_TIMEOUT / 2).await;
    assert_eq!(acquire(first).now_or_never().unwrap().unwrap_err().resource_name, "requests");
    assert!(acquire(second).now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn slow_resource_queues_a_burst_but_sheds_an_overload() {
    let (resource, consumer) = (Resource::new("requests", 32), create_consumer(Read, 1));
    let run_request = async |delay| {
        sleep(delay).await;
        let start_time = Instant::now();
        let permit = resource.acquire_unless_overloaded(consumer, 1).await;
        let wait_time = start_time.elapsed();
        sleep(Duration::from_millis(45)).await;
        (permit.is_ok(), wait_time)
    };
    for _ in 0..2 {
        let burst = join_all((0..512).map(|_| run_request(Duration::ZERO))).await;
        assert!(burst.iter().all(|&(is_granted, _)| is_granted));
        // Three and a half times the capacity, for three seconds.
        let overload = join_all((0..6000).map(|index| run_request(SERVICE_TIME * index / 2))).await;
        assert!(overload[2000..].iter().all(|&(_, wait_time)| wait_time <= READ_QUEUE_TIMEOUT));
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn short_queue_of_a_slow_resource_is_served_or_refused_after_a_second() {
    let (resource, consumer) = (Resource::new("requests", 4), create_consumer(Read, 1));
    let start_time = Instant::now();
    let run_request = async |_| {
        let _permit = resource.acquire_unless_overloaded(consumer, 1).await;
        assert!(start_time.elapsed() < Duration::from_millis(1100), "{:?}", start_time.elapsed());
        sleep(Duration::from_millis(45)).await;
    };
    join_all((0..512).map(run_request)).await;
}

proptest! {
    #[test]
    fn usage_stays_within_the_capacity_and_nothing_leaks(
        steps in prop::collection::vec((0..5_u8, 0..5_usize, 1..4_u128, 0..60_u64), 0..200),
    ) {
        let resource = Resource::new("bytes", 100);
        let (mut permits, mut requests) = (Vec::new(), Vec::new());
        for (action, class_index, database_index, amount) in steps {
            let consumer = create_consumer(WorkClass::ALL[class_index], database_index);
            let index = amount as usize;
            match action {
                0 => permits.extend(resource.try_acquire(consumer, amount)),
                1 if !permits.is_empty() => drop(permits.swap_remove(index % permits.len())),
                2 if !requests.is_empty() => drop(requests.swap_remove(index % requests.len())),
                3 if !permits.is_empty() => {
                    let mut part = permits[0].split_off(amount);
                    part.set_cost(part.get_cost() / 2);
                    permits[0].merge(part);
                }
                _ => {
                    requests.push(resource.acquire(consumer, amount).boxed());
                    requests.retain_mut(|it| it.now_or_never().map(|it| permits.push(it)).is_none());
                }
            }
            let held: u64 = permits.iter().map(|permit| permit.get_cost()).sum();
            prop_assert!((held..=100).contains(&resource.get_usage()));
        }
        permits.clear();
        for _ in 0..requests.len() {
            requests.retain_mut(|request| request.now_or_never().is_none());
        }
        let report = resource.create_report();
        prop_assert_eq!((requests.len(), resource.get_usage(), report.waiter_count), (0, 0, 0));
        prop_assert_eq!(report.heaviest_databases, []);
    }
}

#[test]
fn tasks_of_the_server_keep_their_share_of_a_long_run_queue() {
    use pagestore_scheduler::RunQueue;

    const POLL_COUNT: usize = 10_000;
    for database_count in [10, 1000] {
        let (mut queue, server) =
            (RunQueue::new("cpus", 1), Consumer::for_server(WorkClass::Commit));
        let databases =
            (1..=database_count).map(|id| Consumer::new(WorkClass::Commit, DatabaseId(id)));
        databases.chain([server]).for_each(|consumer| queue.push_item(consumer, 50_000, consumer));
        let mut server_count = 0;
        for _ in 0..POLL_COUNT {
            let consumer = queue.pop_item().unwrap();
            server_count += usize::from(consumer == server);
            queue.push_item(consumer, 50_000, consumer);
        }
        assert!(
            (POLL_COUNT / 10..POLL_COUNT / 3).contains(&server_count),
            "{server_count} polls at database_count {database_count}"
        );
    }
}
