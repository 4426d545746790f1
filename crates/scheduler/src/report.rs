//! Whether a resource is short, and who uses it.

use std::{cmp::Reverse, time::Duration};

use pagestore_types::{DatabaseId, ResourceShortage};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{Consumer, WorkClass};

const REPORTED_DATABASE_COUNT: usize = 5;
/// A queue that is empty for a tenth of the time still absorbs its bursts.
const MIN_SHORTAGE_SATURATION: f64 = 0.9;

const USE_HALF_LIFE: Duration = Duration::from_millis(500);

/// What each database has lately used of a resource that it does not hold between two uses.
#[derive(Default)]
pub(crate) struct RecentUse {
    costs: FxHashMap<DatabaseId, u64>,
    decay_time: Option<Instant>,
}

impl RecentUse {
    pub fn add_cost(&mut self, database_id: DatabaseId, cost: u64) {
        *self.costs.entry(database_id).or_default() += cost;
    }

    /// Returns the costs, and lets them decay for the time since the previous call.
    pub fn list_costs(&mut self) -> Vec<(DatabaseId, u64)> {
        let (costs, now) = (self.costs.clone().into_iter().collect(), Instant::now());
        let elapsed = now - self.decay_time.replace(now).unwrap_or(now);
        let factor = 0.5_f64.powf(elapsed.div_duration_f64(USE_HALF_LIFE));
        self.costs.retain(|_, cost| {
            *cost = (*cost as f64 * factor) as u64;
            *cost > 0
        });
        costs
    }
}

/// The state of one resource. Amounts are in the resource's unit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResourceReport {
    pub name: &'static str,
    pub capacity: u64,
    pub usage_by_class: [(WorkClass, u64); WorkClass::ALL.len()],
    pub waiter_count: usize,
    /// The requests that were refused since the resource was created.
    pub refusal_count: u64,
    /// The total time during which any request was waiting. Its rate is the saturation, from 0 to 1.
    pub saturated_time: Duration,
    /// The databases with the largest sum of held, requested and lately used amounts, largest first.
    pub heaviest_databases: Vec<(DatabaseId, u64)>,
}

impl ResourceReport {
    /// Returns `None` unless the resource was short during the `elapsed` time since `earlier`.
    pub fn find_shortage(&self, earlier: &Self, elapsed: Duration) -> Option<ResourceShortage> {
        let saturation = (self.saturated_time - earlier.saturated_time).div_duration_f64(elapsed);
        let refusal_count = self.refusal_count - earlier.refusal_count;
        (saturation >= MIN_SHORTAGE_SATURATION || refusal_count > 0).then(|| ResourceShortage {
            resource: self.name.to_owned(),
            saturation_percent: (saturation.min(1.0) * 100.0).round() as u8,
            refusals_per_s: (refusal_count as f64 / elapsed.as_secs_f64()).ceil() as u64,
            heaviest_databases: self.heaviest_databases.iter().map(|&(id, _)| id).collect(),
        })
    }

    /// Adds another instance of the same resource.
    pub(crate) fn merge_report(&mut self, other: Self) {
        self.capacity += other.capacity;
        for ((_, usage), (_, other_usage)) in
            self.usage_by_class.iter_mut().zip(other.usage_by_class)
        {
            *usage += other_usage;
        }
        self.waiter_count += other.waiter_count;
        self.refusal_count += other.refusal_count;
        self.saturated_time += other.saturated_time;
        self.add_demands(other.heaviest_databases);
    }

    pub(crate) fn add_demands(&mut self, demands: Vec<(DatabaseId, u64)>) {
        let mut totals: FxHashMap<_, _> = self.heaviest_databases.drain(..).collect();
        for (database_id, demand) in demands {
            *totals.entry(database_id).or_default() += demand;
        }
        totals.remove(&Consumer::SERVER_ID);
        self.heaviest_databases.extend(totals);
        self.heaviest_databases.sort_unstable_by_key(|&(id, demand)| (Reverse(demand), id));
        self.heaviest_databases.truncate(REPORTED_DATABASE_COUNT);
    }
}
