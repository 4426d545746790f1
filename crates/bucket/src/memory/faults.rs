//! The random and the targeted faults of a [`MemoryStore`](super::MemoryStore).

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use pagestore_platform::WriteFault;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::sync::watch;

use crate::RequestKind;

/// Faults that are drawn at random for each request. The default has none.
#[derive(Clone, Debug)]
pub struct MemoryFaults {
    /// The duration of a request. It takes effect at a random instant within that time.
    pub latency: RangeInclusive<Duration>,
    /// The request fails and has no effect.
    pub error_probability: f64,
    /// The same with an answer like `SlowDown`, at any load.
    pub throttling_probability: f64,
    /// A conditional PUT gets status 409 and has no effect.
    pub conflict_probability: f64,
    /// The request takes effect and the client gets an error.
    pub lost_response_probability: f64,
    /// The client gets an error, and the PUT or DELETE takes effect after `late_write_delay`.
    pub late_write_probability: f64,
    pub late_write_delay: RangeInclusive<Duration>,
}

impl MemoryFaults {
    pub fn with_latency(latency: Duration) -> Self {
        Self { latency: latency..=latency, ..Self::default() }
    }
}

impl Default for MemoryFaults {
    fn default() -> Self {
        Self {
            latency: Duration::ZERO..=Duration::ZERO,
            error_probability: 0.0,
            throttling_probability: 0.0,
            conflict_probability: 0.0,
            lost_response_probability: 0.0,
            late_write_probability: 0.0,
            late_write_delay: Duration::ZERO..=Duration::from_secs(10),
        }
    }
}

/// What happens to an intercepted request. Stalls end when the handle is dropped; meanwhile the
/// client may reach its timeout and send a retry, which is matched like any other request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interception {
    /// Stalls before it takes effect. It has no effect if the client stops waiting.
    Stall,
    /// Stalls, then takes effect even if the client has stopped waiting.
    StallThenApply,
    /// Takes effect, then stalls.
    StallResponse,
    /// Fails and has no effect.
    Fail,
    /// Fails permanently, as with status 403, and has no effect.
    Reject,
    /// A PUT of more bytes than this fails as on a full disk, and has no effect.
    RefuseAbove(u64),
    /// A PUT of more bytes than this fails as with [`Self::Reject`].
    RejectAbove(u64),
    /// A PUT of more bytes than this stalls as with [`Self::Stall`].
    StallAbove(u64),
    /// Takes effect, then fails.
    LoseResponse,
    /// A PUT succeeds, but does not store its content at its key.
    CorruptWrite(WriteFault),
}

/// Selects requests. The default matches all.
#[derive(Clone, Debug, Default)]
pub struct RequestFilter {
    kind: Option<RequestKind>,
    key_substring: String,
    client_name: Option<String>,
    max_match_count: Option<usize>,
    probability: Option<f64>,
    seed: u64,
}

impl RequestFilter {
    /// Matches requests of `kind` with a key that contains `key_substring`.
    pub fn new(kind: RequestKind, key_substring: impl Into<String>) -> Self {
        Self { kind: Some(kind), ..Self::for_keys(key_substring) }
    }

    /// Matches requests of any kind with a key that contains `key_substring`.
    pub fn for_keys(key_substring: impl Into<String>) -> Self {
        Self { key_substring: key_substring.into(), ..Self::default() }
    }

    #[must_use]
    pub fn with_client(self, client_name: impl Into<String>) -> Self {
        Self { client_name: Some(client_name.into()), ..self }
    }

    /// Restricts the filter to its first `max_match_count` matches.
    #[must_use]
    pub fn with_max_match_count(self, max_match_count: usize) -> Self {
        Self { max_match_count: Some(max_match_count), ..self }
    }

    /// Restricts the filter to a random fraction `probability` of its matches, from a fixed seed.
    #[must_use]
    pub fn with_probability(self, probability: f64) -> Self {
        Self { probability: Some(probability), ..self }
    }

    /// Selects other matches for [`Self::with_probability`].
    #[must_use]
    pub fn with_seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }
}

pub(super) struct InterceptionRule {
    filter: RequestFilter,
    pub interception: Interception,
    match_count: watch::Sender<usize>,
    is_released: watch::Sender<bool>,
    random: Mutex<StdRng>,
}

impl InterceptionRule {
    pub fn new(filter: RequestFilter, interception: Interception) -> Self {
        Self {
            random: Mutex::new(StdRng::seed_from_u64(filter.seed)),
            filter,
            interception,
            match_count: <_>::default(),
            is_released: <_>::default(),
        }
    }

    pub fn is_released(&self) -> bool {
        *self.is_released.borrow()
    }

    /// Counts the request and returns true if the rule applies to it.
    pub fn try_match(&self, client_name: &str, kind: RequestKind, keys: &[&str]) -> bool {
        let filter = &self.filter;
        let is_match = !self.is_released()
            && filter.kind.is_none_or(|expected| expected == kind)
            && filter.client_name.as_ref().is_none_or(|expected| expected == client_name)
            && filter.max_match_count.is_none_or(|limit| *self.match_count.borrow() < limit)
            && keys.iter().any(|key| key.contains(&filter.key_substring))
            && filter.probability.is_none_or(|it| self.random.lock().random_bool(it));
        if is_match {
            self.match_count.send_modify(|count| *count += 1);
        }
        is_match
    }

    pub async fn wait_until_released(&self) {
        // The sender is a field of `self`, so the channel cannot close.
        let _ = self.is_released.subscribe().wait_for(|is_released| *is_released).await;
    }
}

/// Ends the interception, and resumes the stalled requests, when it is dropped.
#[must_use = "dropping the handle ends the interception"]
pub struct InterceptionHandle {
    pub(super) rule: Arc<InterceptionRule>,
}

impl InterceptionHandle {
    pub fn get_match_count(&self) -> usize {
        *self.rule.match_count.borrow()
    }

    /// Waits until at least one request has been intercepted.
    pub async fn wait_until_reached(&self) {
        // The sender is owned by `self`, so the channel cannot close.
        let _ = self.rule.match_count.subscribe().wait_for(|count| *count > 0).await;
    }

    pub fn release(self) {}
}

impl Drop for InterceptionHandle {
    fn drop(&mut self) {
        self.rule.is_released.send_replace(true);
    }
}
