//! Times an action that someone else performs on a node, from the node's `/health` endpoint.

use std::time::Duration;

use crate::{BenchError, context::RunContext};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A suspended or partitioned node counts as down after this long without an answer.
const HEALTH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long after its scheduled time an action may begin, and how long after `downtime_s` it may
/// end. The second covers a planned shutdown and a start.
const MAX_START_DELAY_S: f64 = 10.0;
const MAX_RECOVERY_S: f64 = 90.0;

/// Waits until the node at `url` has been unhealthy and is healthy again. Returns the time at
/// which it first did not answer at all, which approximates the exit of a stopping process.
pub(crate) async fn observe_interruption(
    context: &RunContext,
    http_client: &reqwest::Client,
    url: &str,
    downtime_s: f64,
) -> Result<f64, BenchError> {
    let clock = &context.clock;
    let mut deadline_s = clock.get_time() + MAX_START_DELAY_S;
    let (mut has_started, mut exit_time_s) = (false, None);
    loop {
        let time_s = clock.get_time();
        let response =
            http_client.get(format!("{url}/health")).timeout(HEALTH_TIMEOUT).send().await;
        if response.is_err() {
            exit_time_s.get_or_insert(time_s);
        }
        let is_healthy = response.is_ok_and(|response| response.status().is_success());
        if has_started && is_healthy {
            return Ok(exit_time_s.unwrap_or(time_s));
        }
        if !has_started && !is_healthy {
            (has_started, deadline_s) = (true, time_s + downtime_s + MAX_RECOVERY_S);
        }
        if time_s > deadline_s {
            let expected_state = if has_started { "healthy again" } else { "unhealthy" };
            return Err(BenchError::NotObserved { url: url.to_owned(), expected_state });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
