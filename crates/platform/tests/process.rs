//! Failpoints, backoff and the runtimes of a process.

use std::time::Duration;

use pagestore_platform::{
    Backoff, Environment, FailpointAction, Failpoints, RuntimeConfig, Runtimes,
};
use pagestore_types::DatabaseId;
use rustix::{process::getpriority_process, thread::gettid};

#[tokio::test]
async fn failpoint_matches_name_and_database_until_released() {
    let failpoints = Failpoints::default();
    let handle = failpoints.arm("upload", Some(DatabaseId(1)), FailpointAction::Fail);
    assert!(failpoints.reach("upload", Some(DatabaseId(1))).await.is_err());
    assert!(failpoints.reach("upload", Some(DatabaseId(2))).await.is_ok());
    assert!(failpoints.reach("download", Some(DatabaseId(1))).await.is_ok());
    assert_eq!(handle.get_hit_count(), 1);
    drop(handle);
    assert!(failpoints.reach("upload", Some(DatabaseId(1))).await.is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failpoint_holds_its_caller_until_released() {
    for action in [FailpointAction::Pause, FailpointAction::Spin, FailpointAction::Block] {
        let failpoints = Failpoints::default();
        let handle = failpoints.arm("upload", None, action);
        let task = tokio::spawn(async move { failpoints.reach("upload", None).await });
        handle.wait_until_reached().await;
        assert!(!task.is_finished());
        handle.release();
        assert_eq!(task.await.unwrap(), Ok(()));
    }
}

#[test]
fn backoff_doubles_up_to_its_limit() {
    let (initial_limit, max_limit) = (Duration::from_millis(10), Duration::from_millis(50));
    let mut backoff = Backoff::new(&Environment::system(), initial_limit, max_limit);
    for limit in [10, 20, 40, 50, 50].map(Duration::from_millis) {
        assert!((limit / 2..=limit).contains(&backoff.generate_delay()));
    }
    backoff.reset();
    assert!(backoff.generate_delay() <= initial_limit);
}

#[test]
fn only_background_threads_have_low_priority() {
    let get_nice_value = || getpriority_process(Some(gettid())).unwrap();
    let config = RuntimeConfig { reactor_count: 1, ..RuntimeConfig::default() };
    let runtimes = Runtimes::start(config).unwrap();
    for (runtime, expected) in [
        (&runtimes.get_reactors()[0], get_nice_value()),
        (runtimes.get_foreground(), get_nice_value()),
        (runtimes.get_background(), get_nice_value().max(10)),
    ] {
        let worker = runtime.spawn(async move { get_nice_value() });
        assert_eq!(runtimes.block_on(worker).unwrap(), expected);
        assert_eq!(runtimes.block_on(runtime.spawn_blocking(get_nice_value)).unwrap(), expected);
    }
}
