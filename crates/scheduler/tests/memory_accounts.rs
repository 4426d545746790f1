//! The accounts bound the sum of their resources, keep their guarantees, and lose no waiter.

use std::{pin::Pin, thread};

use futures::FutureExt;
use pagestore_scheduler::{Consumer, MemoryAccount, MemoryAccounts, Permit, Resource, WorkClass};
use pagestore_types::DatabaseId;
use proptest::prelude::*;

const TOTAL_BYTES: u64 = 1000;
const MIN_CACHE_BYTES: u64 = 50;
/// The account, the guarantee and the maximum of each resource. The maxima sum to far more than the total.
const LAYOUT: [(MemoryAccount, u64, u64); 5] = [
    (MemoryAccount::Commits, 100, 400),
    (MemoryAccount::Commits, 100, 800),
    (MemoryAccount::Jobs, 100, 500),
    (MemoryAccount::Io, 150, 150),
    (MemoryAccount::Metadata, 100, 600),
];

fn create_accounts() -> (MemoryAccounts, [Resource; LAYOUT.len()]) {
    let accounts = MemoryAccounts::new(TOTAL_BYTES, MIN_CACHE_BYTES);
    let resources = LAYOUT.map(|(account, guaranteed_bytes, max_bytes)| {
        accounts.create_resource(account, "test_bytes", guaranteed_bytes, max_bytes)
    });
    (accounts, resources)
}

fn create_consumer(id: u128) -> Consumer {
    Consumer::new(WorkClass::Commit, DatabaseId(id))
}

fn sum_capacities(accounts: &MemoryAccounts) -> u64 {
    MemoryAccount::ALL.map(|account| accounts.get_balance(account).capacity_bytes).iter().sum()
}

type Request = Pin<Box<dyn Future<Output = Permit>>>;

fn start_request(resource: &Resource, consumer: Consumer, cost: u64) -> Request {
    let resource = resource.clone();
    Box::pin(async move { resource.acquire(consumer, cost).await })
}

/// Moves the granted requests to `permits`.
fn collect_grants(requests: &mut Vec<Request>, permits: &mut Vec<Permit>) {
    requests.retain_mut(|request| request.now_or_never().map(|it| permits.push(it)).is_none());
}

proptest! {
    #[test]
    fn capacities_sum_to_the_total_and_every_request_is_granted_in_the_end(
        steps in prop::collection::vec((0..10_u8, 0..LAYOUT.len(), 1..20_u128, 1..=100_u64, any::<prop::sample::Index>()), 1..300),
    ) {
        let (accounts, resources) = create_accounts();
        let (mut permits, mut requests) = (Vec::new(), Vec::new());
        for (action, resource_index, id, cost, index) in steps {
            let (resource, consumer) = (&resources[resource_index], create_consumer(id));
            match action {
                0..3 => {
                    let is_guaranteed = !resource.has_waiters()
                        && resource.get_consumer_usage(consumer) == 0
                        && resource.get_usage() + cost <= LAYOUT[resource_index].1;
                    let permit = resource.try_acquire(consumer, cost);
                    prop_assert!(permit.is_some() || !is_guaranteed);
                    permits.extend(permit);
                }
                3..6 => requests.push(start_request(resource, consumer, cost)),
                6 if !requests.is_empty() => drop(requests.remove(index.index(requests.len()))),
                7.. if !permits.is_empty() => drop(permits.remove(index.index(permits.len()))),
                _ => {}
            }
            collect_grants(&mut requests, &mut permits);
            prop_assert_eq!(sum_capacities(&accounts), TOTAL_BYTES);
            let used_bytes: u64 = resources.iter().map(Resource::get_usage).sum();
            prop_assert!(used_bytes + MIN_CACHE_BYTES <= TOTAL_BYTES);
            prop_assert_eq!(accounts.get_balance(MemoryAccount::Io).capacity_bytes, 150);
        }
        while !requests.is_empty() {
            prop_assert!(permits.pop().is_some(), "requests wait although nothing is held");
            collect_grants(&mut requests, &mut permits);
        }
        permits.clear();
        prop_assert_eq!(accounts.get_lendable_bytes(), 400);
    }
}

#[tokio::test]
async fn a_repayment_grants_the_waiter_of_another_account() {
    let (_accounts, [_, commits, jobs, ..]) = create_accounts();
    let commit = commits.try_acquire(create_consumer(1), 500).unwrap();
    let _job = jobs.try_acquire(create_consumer(2), 100).unwrap();
    let mut request = start_request(&jobs, create_consumer(3), 200);
    assert!((&mut request).now_or_never().is_none());
    drop(commit);
    assert!(request.now_or_never().is_some());
}

#[tokio::test]
async fn an_overdraft_stops_all_borrowing_but_no_guarantee() {
    let (accounts, [small_commits, large_commits, jobs, ..]) = create_accounts();
    let _commit = large_commits.try_acquire(create_consumer(1), 500).unwrap();
    let job = jobs.try_acquire(create_consumer(2), 300).expect("an empty resource grants a permit");
    assert_eq!(accounts.get_lendable_bytes(), 0);
    let _small_commit = small_commits.try_acquire(create_consumer(3), 60).unwrap();
    assert!(small_commits.try_acquire(create_consumer(4), 40).is_some());
    assert!(small_commits.try_acquire(create_consumer(4), 41).is_none());
    drop(job);
    assert_eq!(sum_capacities(&accounts), TOTAL_BYTES);
}

#[tokio::test]
async fn one_consumer_leaves_lendable_memory_to_the_others() {
    let (accounts, [_, commits, ..]) = create_accounts();
    let _permits =
        Vec::from_iter(std::iter::from_fn(|| commits.try_acquire(create_consumer(1), 1)));
    assert!((90..=100).contains(&accounts.get_lendable_bytes()));
}

#[test]
fn concurrent_resources_never_exceed_the_total_and_lose_no_wakeup() {
    let (accounts, resources) = create_accounts();
    let held_bytes = &std::sync::atomic::AtomicU64::new(0);
    thread::scope(|scope| {
        for (resource, id) in resources.iter().cycle().zip(1..=20) {
            scope.spawn(move || {
                for index in 0..2000 {
                    let cost = 60 + (index * 7 + id as u64) % 41;
                    let _permit =
                        futures::executor::block_on(resource.acquire(create_consumer(id), cost));
                    let ordering = std::sync::atomic::Ordering::SeqCst;
                    assert!(
                        held_bytes.fetch_add(cost, ordering) + cost + MIN_CACHE_BYTES
                            <= TOTAL_BYTES
                    );
                    thread::yield_now();
                    held_bytes.fetch_sub(cost, ordering);
                }
            });
        }
    });
    assert_eq!(accounts.get_lendable_bytes(), 400);
}

#[test]
#[should_panic(expected = "exceeds the remaining 400")]
fn guarantees_beyond_the_total_are_rejected() {
    create_accounts().0.create_resource(MemoryAccount::Jobs, "test_bytes", 401, 500);
}
