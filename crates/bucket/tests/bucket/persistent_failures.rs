//! What tells a store that fails only some requests from one with outages.

use std::time::Duration;

use pagestore_bucket::{Interception, MemoryStore, RequestFilter};
use pagestore_platform::{Environment, SimulatedNetwork};
use tokio::time::{sleep, timeout};

/// Repeats a write, while requests with `key_part` have the fault for `fault_duration` of every 18 s.
async fn has_persistent_failure(
    key_part: &str,
    interception: Interception,
    fault_duration: Duration,
) -> bool {
    let store = MemoryStore::new();
    let (bucket, environment) =
        (store.connect(), Environment::simulated(&SimulatedNetwork::new(0), "node"));
    let repeat_write = async {
        loop {
            _ = bucket.put("logs/header", "content").await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let repeat_fault = async {
        loop {
            let fault = store.intercept_requests(RequestFilter::for_keys(key_part), interception);
            sleep(fault_duration).await;
            drop(fault);
            if let Some(pause) = Duration::from_secs(18).checked_sub(fault_duration) {
                sleep(pause).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = repeat_fault => unreachable!(),
        () = repeat_write => unreachable!(),
        result = timeout(Duration::from_secs(600), bucket.wait_for_persistent_failure(&environment)) => result.is_ok(),
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_outages_of_any_length_are_no_persistent_failure() {
    for interception in [Interception::Fail, Interception::Stall] {
        for duration in (4000..17_000).step_by(100).map(Duration::from_millis) {
            let result = has_persistent_failure("", interception, duration).await;
            assert!(!result, "{interception:?} for {duration:?}");
        }
        assert!(has_persistent_failure("logs/", interception, Duration::from_secs(60)).await);
    }
}
