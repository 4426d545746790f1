//! A rate limit of a database, whose debt passes from its owner to its followers and to the next owner.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use pagestore_manifest::RateDebt;
use pagestore_scheduler::TokenBucket;
use pagestore_types::ApiError;
use parking_lot::Mutex;

/// A database that was idle may use this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// A client that is told to wait no longer than this notices a raised limit soon.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A rate limit that has been used up.
pub(crate) struct RateExcess {
    limit_name: &'static str,
    limit: u64,
    pub delay: Duration,
}

impl From<RateExcess> for ApiError {
    fn from(RateExcess { limit_name, limit, delay }: RateExcess) -> Self {
        Self::throttled(format!("the database has reached its limit {limit_name} {limit}"))
            .with_retry_after_ms(delay.min(MAX_RETRY_DELAY).as_millis() as u32 + 1)
    }
}

struct LimitState {
    limit: u64,
    bucket: TokenBucket,
    /// Since the last [`RateLimit::take_admitted_cost`] or change of the limit.
    admitted_cost: u64,
}

impl LimitState {
    /// Converts `cost` so that it causes no longer a wait than under `earlier_limit`.
    fn scale_cost(&self, cost: f64, earlier_limit: u64) -> u64 {
        (cost * (self.limit as f64 / earlier_limit as f64).min(1.0)) as u64
    }

    fn compute_debt(&mut self) -> u64 {
        self.bucket.compute_debt(self.limit as f64)
    }
}

/// A limit per second, and how much of it is used.
pub(crate) struct RateLimit {
    name: &'static str,
    /// Whether there is a limit. Without one, a check costs only this load.
    is_set: AtomicBool,
    state: Mutex<Option<LimitState>>,
}

impl RateLimit {
    pub fn new(name: &'static str) -> Self {
        Self { name, is_set: AtomicBool::new(false), state: Mutex::default() }
    }

    pub fn set_limit(&self, limit: Option<u64>) {
        let mut state = self.state.lock();
        if state.as_ref().map(|state| state.limit) != limit {
            let mut bucket = TokenBucket::default();
            if let Some((old_state, limit)) = state.take().zip(limit) {
                bucket = old_state.bucket;
                bucket.change_rate(old_state.limit as f64, limit as f64);
            }
            *state = limit.map(|limit| LimitState { limit, bucket, admitted_cost: 0 });
            self.is_set.store(limit.is_some(), Relaxed);
        }
    }

    /// Returns `None` without a limit.
    #[inline]
    fn update_state<T>(&self, update: impl FnOnce(&mut LimitState) -> T) -> Option<T> {
        self.is_set.load(Relaxed).then(|| self.state.lock().as_mut().map(update))?
    }

    /// Charges `cost`, unless the limit is used up.
    #[inline]
    pub fn try_charge_cost(&self, cost: u64) -> Result<(), RateExcess> {
        let charge_cost = |LimitState { limit, bucket, admitted_cost }: &mut LimitState| {
            if let Some(delay) = bucket.compute_delay(*limit as f64, BURST_DURATION) {
                return Err(RateExcess { limit_name: self.name, limit: *limit, delay });
            }
            bucket.charge_cost(cost);
            *admitted_cost = admitted_cost.saturating_add(cost);
            Ok(())
        };
        self.update_state(charge_cost).unwrap_or(Ok(()))
    }

    /// Charges work that a check has just admitted.
    pub fn charge_cost(&self, cost: u64) {
        self.update_state(|state| state.bucket.charge_cost(cost));
    }

    /// Returns what [`Self::try_charge_cost`] has charged since the last call, if anything.
    pub fn take_admitted_cost(&self) -> Option<RateDebt> {
        let take_cost = |LimitState { limit, admitted_cost, .. }: &mut LimitState| RateDebt {
            limit: *limit,
            cost: std::mem::take(admitted_cost),
        };
        self.update_state(take_cost).filter(|debt| debt.cost > 0)
    }

    /// Charges the result of another replica's [`Self::take_admitted_cost`].
    pub fn add_debt(&self, debt: RateDebt) {
        self.update_state(|state| {
            // The idle time before this call must not pay for it.
            state.compute_debt();
            state.bucket.charge_cost(state.scale_cost(debt.cost as f64, debt.limit));
        });
    }

    /// Returns `None` if the limit has paid for all work so far.
    pub fn export_debt(&self) -> Option<RateDebt> {
        self.update_state(|state| RateDebt { limit: state.limit, cost: state.compute_debt() })
            .filter(|debt| debt.cost > 0)
    }

    /// Raises the debt to that which another replica or attachment has exported `age` ago.
    pub fn import_debt(&self, debt: RateDebt, age: Duration) {
        self.update_state(|state| {
            let cost = debt.cost as f64 - debt.limit as f64 * age.as_secs_f64();
            let cost = state.scale_cost(cost, debt.limit).saturating_sub(state.compute_debt());
            state.bucket.charge_cost(cost);
        });
    }
}
