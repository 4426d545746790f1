//! The request rate of one partition of a store, which follows the store's throttling.
//!
//! There is no limit until the store refuses requests. Each *cut* then sets it below the rate that
//! the store has been accepting. It grows again, slowly at first and then faster, until it is lifted.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::{
    RequestPriority,
    queue::{CLASS_COUNT, Limit},
};

/// The rates are in requests, or deleted keys, per second.
const MIN_RATE: f64 = 20.0;
/// A limit above this is lifted.
const MAX_RATE: f64 = 100_000.0;
const CUT_FACTOR: f64 = 0.7;
/// The limit is doubled this long after a cut, and is 16 times as high after twice this time.
const GROWTH_TIME: Duration = Duration::from_secs(3);
/// The time of each doubling while the capacity is unknown: after the first cut, and in an outage.
const FAST_DOUBLING_TIME: Duration = Duration::from_millis(50);
/// The requests of this time may start together, which allows for the resolution of timers.
const BURST_TIME: Duration = Duration::from_millis(10);
const MIN_BURST_COUNT: f64 = 2.0;

/// The time constants of the measured rates, of their peak, and of the usual fraction of refusals.
const RATE_WINDOW: Duration = Duration::from_millis(250);
const PEAK_WINDOW: Duration = Duration::from_secs(4);
const FRACTION_WINDOW: Duration = Duration::from_secs(2);
/// Refusals that continue at a request rate this many times below its peak have another cause than this
/// node's load. A multiple of their fraction is then tolerated.
const MIN_REDUCTION_FACTOR: f64 = 3.0;
const TOLERANCE_FACTOR: f64 = 3.0;
/// Responses at a higher rate count as acceptances with this weight, so that the tolerance decays.
const OTHER_RESPONSE_WEIGHT: f64 = 0.02;
const MAX_TOLERATED_FRACTION: f64 = 0.25;
/// The fraction of refusals that starts no limit.
const UNLIMITED_FRACTION: f64 = 0.05;
/// A cut needs more refusals than this beyond the tolerated fraction, and the first cut twice as many.
const MAX_EXCESS_COUNT: f64 = 1.0;
/// A store can refuse one object for a long time, so a repeated refusal among this many does not count.
const REMEMBERED_REFUSAL_COUNT: usize = 16;

/// Amazon S3 counts each deleted key as a write, so for this long after a cut, one bulk delete has only
/// the keys of [`DELETION_TIME`]. A full one would use up the capacity of the next requests.
const SMALL_DELETION_PERIOD: Duration = Duration::from_secs(60);
const DELETION_TIME: Duration = Duration::from_millis(10);
const MIN_DELETION_KEY_COUNT: usize = 8;

/// An exponentially weighted rate of events.
struct RateMeter {
    window: Duration,
    rate: f64,
    update_time: Instant,
}

impl RateMeter {
    fn new(window: Duration) -> Self {
        Self { window, rate: 0.0, update_time: Instant::now() }
    }

    fn get_rate(&self, now: Instant) -> f64 {
        self.rate * (-(now - self.update_time).div_duration_f64(self.window)).exp()
    }

    fn record_events(&mut self, count: f64, now: Instant) {
        (self.rate, self.update_time) =
            (self.get_rate(now) + count / self.window.as_secs_f64(), now);
    }
}

#[derive(Clone, Copy)]
struct Cut {
    time: Instant,
    rate: f64,
    is_capacity_known: bool,
}

pub(super) struct RateLimit {
    last_cut: Option<Cut>,
    has_acceptance_since_cut: bool,
    tokens: f64,
    token_time: Instant,
    accepted_cost: RateMeter,
    responses: RateMeter,
    /// The decaying maximum of the rate of `responses`.
    peak_responses: RateMeter,
    /// The responses and refusals while that rate is far below its peak.
    reduced_responses: RateMeter,
    reduced_refusals: RateMeter,
    /// The refusals beyond the tolerated fraction, as a cumulative sum that stays above zero.
    excess_count: f64,
    refused_targets: VecDeque<u64>,
}

impl RateLimit {
    pub fn new() -> Self {
        Self {
            last_cut: None,
            has_acceptance_since_cut: false,
            tokens: 0.0,
            token_time: Instant::now(),
            accepted_cost: RateMeter::new(RATE_WINDOW),
            responses: RateMeter::new(RATE_WINDOW),
            peak_responses: RateMeter::new(PEAK_WINDOW),
            reduced_responses: RateMeter::new(FRACTION_WINDOW),
            reduced_refusals: RateMeter::new(FRACTION_WINDOW),
            excess_count: 0.0,
            refused_targets: VecDeque::new(),
        }
    }

    /// Returns `None` while there is no limit.
    pub fn get_rate(&self, now: Instant) -> Option<f64> {
        let Cut { time, rate, is_capacity_known } = self.last_cut?;
        let doubling_count = match is_capacity_known {
            true => (now - time).div_duration_f64(GROWTH_TIME).powi(2),
            false => (now - time).div_duration_f64(FAST_DOUBLING_TIME),
        };
        Some(rate * doubling_count.exp2()).filter(|rate| *rate < MAX_RATE)
    }

    pub fn get_max_deletion_key_count(&self, now: Instant) -> usize {
        if self.last_cut.is_none_or(|cut| now - cut.time >= SMALL_DELETION_PERIOD) {
            return usize::MAX;
        }
        let key_count = self.accepted_cost.get_rate(now) * DELETION_TIME.as_secs_f64();
        MIN_DELETION_KEY_COUNT.max(key_count as usize)
    }

    pub fn record_acceptance(&mut self, cost: u64, now: Instant) {
        self.accepted_cost.record_events(cost as f64, now);
        let weight = if self.record_response(now) { 1.0 } else { OTHER_RESPONSE_WEIGHT };
        self.reduced_responses.record_events(weight, now);
        self.has_acceptance_since_cut = true;
        if self.excess_count > 0.0 {
            self.excess_count = (self.excess_count - self.get_tolerated_fraction(now)).max(0.0);
        }
    }

    /// `target` identifies the object and the range of the request that began at `start_time`.
    pub fn record_refusal(&mut self, target: u64, start_time: Instant, now: Instant) {
        if self.refused_targets.contains(&target) {
            return;
        }
        self.refused_targets.push_front(target);
        self.refused_targets.truncate(REMEMBERED_REFUSAL_COUNT);
        let is_rate_reduced = self.record_response(now);
        // A request from before the last cut says nothing about the present rate.
        if self.last_cut.is_some_and(|cut| start_time < cut.time) {
            return;
        }
        if is_rate_reduced {
            self.reduced_responses.record_events(1.0, now);
            self.reduced_refusals.record_events(1.0, now);
        }
        let (fraction, accepted_rate) =
            (self.get_tolerated_fraction(now), self.accepted_cost.get_rate(now));
        self.excess_count += 1.0 - fraction;
        // The more refusals are tolerated, the more their count varies.
        let variation = (fraction * accepted_rate * RATE_WINDOW.as_secs_f64()).sqrt();
        let limit = self.get_rate(now);
        if self.excess_count
            > MAX_EXCESS_COUNT * if limit.is_some() { 1.0 } else { 2.0 } + variation
        {
            let rate = (CUT_FACTOR * accepted_rate.min(limit.unwrap_or(MAX_RATE))).max(MIN_RATE);
            let is_capacity_known = limit.is_some() && self.has_acceptance_since_cut;
            self.last_cut = Some(Cut { time: now, rate, is_capacity_known });
            (self.excess_count, self.has_acceptance_since_cut) = (0.0, false);
            (self.tokens, self.token_time) = (0.0, now);
        }
    }

    /// Returns whether the request rate is far below its recent peak.
    fn record_response(&mut self, now: Instant) -> bool {
        self.responses.record_events(1.0, now);
        let (rate, peak_rate) = (self.responses.get_rate(now), self.peak_responses.get_rate(now));
        (self.peak_responses.rate, self.peak_responses.update_time) = (rate.max(peak_rate), now);
        rate * MIN_REDUCTION_FACTOR <= peak_rate
    }

    fn get_tolerated_fraction(&self, now: Instant) -> f64 {
        let min_fraction = if self.get_rate(now).is_none() { UNLIMITED_FRACTION } else { 0.0 };
        let response_rate = self.reduced_responses.get_rate(now).max(f64::MIN_POSITIVE);
        let usual_fraction = self.reduced_refusals.get_rate(now) / response_rate;
        (TOLERANCE_FACTOR * usual_fraction).clamp(min_fraction, MAX_TOLERATED_FRACTION)
    }
}

impl Limit for RateLimit {
    const WEIGHTS: [f64; CLASS_COUNT] = RequestPriority::WEIGHTS;

    fn try_take_unit(&mut self, _class: usize, now: Instant) -> bool {
        let Some(rate) = self.get_rate(now) else { return true };
        let max_tokens = MIN_BURST_COUNT.max(rate * BURST_TIME.as_secs_f64());
        self.tokens = max_tokens.min(self.tokens + rate * (now - self.token_time).as_secs_f64());
        self.token_time = now;
        let has_token = self.tokens >= 1.0;
        self.tokens -= f64::from(has_token);
        has_token
    }

    fn get_next_unit_time(&self) -> Option<Instant> {
        let delay_s = (1.0 - self.tokens).max(0.0) / self.get_rate(self.token_time)?;
        // The rounding must not make the timer expire before the token is complete.
        Some(self.token_time + Duration::from_secs_f64(delay_s) + Duration::from_micros(1))
    }
}
