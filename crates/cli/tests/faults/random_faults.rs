use std::time::Duration;

use clap::ValueEnum;
use pagestore_fault_runner::{FaultKind, LoadConfig, RunConfig, run_with_faults};

use crate::support::{EXECUTABLE, get_server_arguments};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn process_faults_under_load_break_no_promise_and_leak_nothing() {
    run_each_fault_kind(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn process_faults_with_log_servers_break_no_promise_and_leak_nothing() {
    run_each_fault_kind(4).await;
}

async fn run_each_fault_kind(log_server_count: usize) {
    let is_possible = |kind: &&FaultKind| log_server_count > 0 || !kind.requires_log_servers();
    let mut directory = tempfile::tempdir().unwrap();
    // The history and the logs are the only record of a failed run.
    directory.disable_cleanup(true);
    println!("the history and the logs are in {}", directory.path().display());
    let config = RunConfig {
        executable: EXECUTABLE.into(),
        directory: directory.path().to_owned(),
        minio_executable: std::env::var_os("MINIO").map(Into::into),
        server_arguments: get_server_arguments(),
        log_server_count,
        seed: 0,
        fault_count: FaultKind::value_variants().iter().filter(is_possible).count(),
        fault_kinds: Vec::new(),
        fault_concurrency: 3,
        max_fault_duration: Duration::from_secs(3),
        load: LoadConfig { database_count: 8 },
    };
    let report = run_with_faults(&config).await.unwrap();
    println!("{report}");
    assert!(report.violations.is_empty());
    for request in ["commit", "read", "move", "delete"] {
        assert!(report.success_counts.contains_key(request), "no {request} succeeded");
    }
    directory.disable_cleanup(false);
}
