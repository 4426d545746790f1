//! Whether a resource is short, and who uses it.

use std::time::Duration;

use pagestore_types::DatabaseId;

use crate::WorkClass;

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
    /// The databases with the largest sum of held and requested amounts, largest first.
    pub heaviest_databases: Vec<(DatabaseId, u64)>,
}
