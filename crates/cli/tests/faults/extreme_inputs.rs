use std::{env::temp_dir, time::Duration};

use pagestore_extreme_inputs::{Input, run_input};

use crate::support::EXECUTABLE;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extreme_inputs_stay_within_the_memory_limit_and_fail_no_other_database() {
    // Scattered writes with the largest past reads, the largest reads and new writers, and long replays
    // with the largest messages.
    for input in [2, 12, 32, 11].map(Input::generate) {
        let report = run_input(EXECUTABLE.as_ref(), &temp_dir(), &input, Duration::from_secs(1))
            .await
            .unwrap();
        assert!(report.is_within_memory_limit(), "{input:?}: {report}");
    }
}
