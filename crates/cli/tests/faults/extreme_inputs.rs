use std::{env::temp_dir, time::Duration};

use pagestore_extreme_inputs::{
    Input, ManyDatabasesInput, ServerLimits, StoreFault, run_input, run_many_databases,
};

use crate::support::EXECUTABLE;

/// Five times the limit of a release build. A replay that is not sliced takes 300 ms in that build.
const MAX_CPU_DELAY: Duration = Duration::from_millis(100);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extreme_inputs_stay_within_the_memory_limit_and_delay_no_other_database() {
    // Scattered writes with the largest past reads, the largest reads and new writers, and long replays
    // with the largest messages. Seeds 0 and 14 replay long histories from memory.
    for input in [2, 12, 32, 11, 0, 14].map(Input::generate) {
        let report = run_input(EXECUTABLE.as_ref(), &temp_dir(), &input, Duration::from_secs(1))
            .await
            .unwrap();
        assert!(report.is_within_memory_limit(), "{input:?}: {report}");
        assert!(report.get_median_cpu_delay() <= MAX_CPU_DELAY, "{input:?}: {report}");
    }
}

/// Response times, and refusals after the flood, depend on the machine, so only the command judges them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extreme_inputs_of_many_cold_databases_stay_within_the_memory_limit() {
    let limits = ServerLimits { memory_bytes: 512 << 20, cgroup_directory: None };
    let store_fault = StoreFault::Latency(Duration::from_millis(20));
    // The largest reads of incompressible pages.
    let input =
        ManyDatabasesInput { database_count: 32, store_fault, ..ManyDatabasesInput::generate(48) };
    let (executable, duration) = (EXECUTABLE.as_ref(), Duration::from_secs(1));
    let report =
        run_many_databases(executable, &temp_dir(), &input, &limits, duration).await.unwrap();
    assert!(report.peak_resident_bytes <= limits.memory_bytes, "{input:?}: {report}");
}
