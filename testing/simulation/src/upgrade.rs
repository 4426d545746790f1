//! A cluster that starts at the format level of a rolling upgrade, and is finalized under faults.

use std::{rc::Rc, time::Duration};

use pagestore_commit_log::MAX_LEASE_DURATION;
use pagestore_platform::Environment;
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::envelope::FormatLevel;
use tokio::{
    task::{JoinHandle, spawn_local},
    time::{Instant, sleep},
};

use crate::{context::Context, report::Violation, workload::create_client};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Creates the cluster if the scenario has a `finalization_delay`. Returns the task that finalizes
/// it, unless that delay exceeds the scenario's `duration`.
pub(crate) async fn start_upgrade(
    context: &Rc<Context>,
) -> Result<Option<JoinHandle<()>>, Violation> {
    let Some(delay) = context.scenario.finalization_delay else { return Ok(None) };
    let environment = Environment::simulated(&context.network, "installer");
    let bucket = context.store.connect_as("installer");
    create_cluster_at_level(&bucket, &environment, FormatLevel::MIN_WRITABLE)
        .await
        .map_err(|error| format!("the creation of the cluster failed: {error}"))?;
    let is_scheduled = delay <= context.scenario.duration;
    Ok(is_scheduled.then(|| spawn_local(finalize_cluster(context.clone(), delay))))
}

async fn finalize_cluster(context: Rc<Context>, delay: Duration) {
    sleep(delay).await;
    let client = create_client(&context);
    while let Err(error) = client.finalize_cluster().await {
        if !error.is_retryable() {
            context.recorder.check_result("finalization", Err(format!("P4: {error}")));
        }
        sleep(RETRY_DELAY).await;
    }
    let lease_duration = MAX_LEASE_DURATION * u32::from(context.may_have_failed_over.get());
    context.unrecorded_lease_end.set(Some(Instant::now() + lease_duration));
    context.recorder.record_event("cluster finalized", format_args!("{:?}", FormatLevel::LATEST));
}
