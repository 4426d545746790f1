//! The faults that the object server injects into S3 requests.

use std::{
    str::FromStr,
    thread,
    time::{Duration, Instant},
};

use clap::ValueEnum;
use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{OperationKind, s3::Operation};

const MAX_LATENCY_MS: f64 = 60_000.0;
/// The 99th percentile of the standard normal distribution.
const STANDARD_NORMAL_P99: f64 = 2.326_347_874;

/// The complete fault configuration. The default injects nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// A delay between the execution of every request and its response.
    pub latency_ms: f64,
    /// Makes that delay log-normal, with this p99 and the median `latency_ms`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub latency_p99_ms: Option<f64>,
    /// New requests wait until the outage ends or their connection reaches the idle timeout.
    pub outage: bool,
    /// The duration of [`FaultAction::Stall`].
    pub stall_ms: u64,
    /// The first rule that matches a request and is drawn applies to it.
    pub rules: Vec<FaultRule>,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            latency_ms: 0.0,
            latency_p99_ms: None,
            outage: false,
            stall_ms: 10_000,
            rules: Vec::new(),
        }
    }
}

impl Faults {
    fn draw_latency_ms(&self, random: &mut impl Rng) -> f64 {
        let Some(p99_ms) = self.latency_p99_ms else { return self.latency_ms };
        let exponent = random.sample::<f64, _>(StandardNormal) / STANDARD_NORMAL_P99;
        (self.latency_ms * (p99_ms / self.latency_ms).powf(exponent)).min(MAX_LATENCY_MS)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultAction {
    /// Status 403 without effect.
    AccessDenied,
    /// Status 409 without effect. Only conditional PUTs match.
    Conflict,
    /// Status 500 without effect.
    InternalError,
    /// Status 503 without effect.
    SlowDown,
    /// The request is executed, and the connection is closed without a response.
    LostResponse,
    /// The request is executed after `stall_ms`, even if its client has disconnected.
    Stall,
    /// The request is executed, and the connection is closed within the response body.
    TruncatedBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultRule {
    pub action: FaultAction,
    pub probability: f64,
    /// Restricts the rule to one kind of request.
    #[serde(default)]
    pub operation: Option<OperationKind>,
    /// Restricts the rule to requests with a `bucket/key` that contains this text.
    #[serde(default)]
    pub key_substring: String,
}

impl FaultRule {
    /// Returns a rule that matches all requests.
    pub fn new(action: FaultAction, probability: f64) -> Self {
        Self { action, probability, operation: None, key_substring: String::new() }
    }

    fn matches_operation(&self, operation: &Operation) -> bool {
        self.operation.is_none_or(|kind| kind == operation.get_kind())
            && (self.action != FaultAction::Conflict || operation.is_conditional_put())
            && operation.get_keys().iter().any(|key| key.contains(&self.key_substring))
    }
}

impl FromStr for FaultRule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (action, probability) = text.split_once('=').ok_or("expected ACTION=PROBABILITY")?;
        let probability = probability
            .parse()
            .map_err(|_| format!("probability {probability:?} is not a number"))?;
        Ok(Self::new(FaultAction::from_str(action, false)?, probability))
    }
}

/// The faults that were drawn for one request.
pub(crate) struct FaultPlan {
    pub action: Option<FaultAction>,
    pub latency: Duration,
    pub stall: Duration,
}

impl FaultPlan {
    /// Blocks the thread for `latency`. Tokio's timers have a resolution of 1 ms, and a sleeping
    /// thread wakes up late, so the end of the delay is a busy wait.
    pub fn apply_latency(&self) {
        const BUSY_WAIT_DURATION: Duration = Duration::from_micros(120);

        let deadline = Instant::now() + self.latency;
        thread::sleep(self.latency.saturating_sub(BUSY_WAIT_DURATION));
        while Instant::now() < deadline {
            std::hint::spin_loop();
        }
    }
}

#[derive(Default)]
pub(crate) struct FaultInjector(watch::Sender<Faults>);

impl FaultInjector {
    pub fn get_faults(&self) -> Faults {
        self.0.borrow().clone()
    }

    pub fn set_faults(&self, faults: Faults) -> Result<(), String> {
        if !(0.0..=MAX_LATENCY_MS).contains(&faults.latency_ms) {
            return Err(format!("latency {} ms must be 0 to {MAX_LATENCY_MS}", faults.latency_ms));
        }
        if let Some(p99_ms) = faults.latency_p99_ms
            && !(faults.latency_ms > 0.0 && (faults.latency_ms..=MAX_LATENCY_MS).contains(&p99_ms))
        {
            return Err(format!(
                "latency p99 {p99_ms} ms must be at most {MAX_LATENCY_MS} and at least the median, \
                 {} ms, which must be positive",
                faults.latency_ms
            ));
        }
        if let Some(rule) = faults.rules.iter().find(|it| !(0.0..=1.0).contains(&it.probability)) {
            return Err(format!("fault probability {} must be 0 to 1", rule.probability));
        }
        self.0.send_replace(faults);
        Ok(())
    }

    pub async fn wait_until_available(&self) {
        // The sender is a field of `self`, so the channel cannot close.
        let _ = self.0.subscribe().wait_for(|faults| !faults.outage).await;
    }

    pub fn plan_request(&self, operation: &Operation) -> FaultPlan {
        let faults = self.0.borrow();
        let rule = (faults.rules.iter())
            .find(|rule| rule.matches_operation(operation) && rand::random_bool(rule.probability));
        FaultPlan {
            action: rule.map(|rule| rule.action),
            latency: Duration::from_secs_f64(faults.draw_latency_ms(&mut rand::rng()) / 1000.0),
            stall: Duration::from_millis(faults.stall_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn log_normal_latency_has_the_configured_median_and_p99() {
        let faults = Faults { latency_ms: 30.0, latency_p99_ms: Some(150.0), ..Faults::default() };
        let mut random = SmallRng::seed_from_u64(1);
        let mut values = Vec::from_iter((0..100_000).map(|_| faults.draw_latency_ms(&mut random)));
        values.sort_by(f64::total_cmp);
        assert!((29.5..30.5).contains(&values[50_000]), "{}", values[50_000]);
        assert!((145.0..155.0).contains(&values[99_000]), "{}", values[99_000]);
    }
}
