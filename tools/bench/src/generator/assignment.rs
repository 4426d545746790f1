//! Assigns each slot to one generator thread, so that threads share nothing on the timed path.

use crate::{arrivals::ArrivalProcess, plan::Plan, workload::Stream};

/// Rough costs in the generator, in seconds. Only their proportions and their magnitude matter.
const OPERATION_COST_S: f64 = 8e-6;
const RECORD_COST_S: f64 = 0.1e-6;
const BYTE_COST_S: f64 = 0.3e-9;
/// An operation that costs more than this delays the other databases of its thread noticeably.
const BULK_OPERATION_COST_S: f64 = 100e-6;
/// The share of a thread that latency-sensitive databases should use when bulk ones need the rest.
const TARGET_UTILIZATION: f64 = 0.25;

/// Returns the slots of each of `thread_count` threads.
///
/// Databases with a stream that saturates its sender (one with `max_in_flight` or with large
/// operations) get threads of their own. Otherwise the generator would cause the interference
/// that an isolation workload tries to measure in the server.
pub(crate) fn assign_slots(plan: &Plan, thread_count: usize) -> Vec<Vec<usize>> {
    let is_bulk_stream = |&stream_index: &usize| {
        let stream = &plan.workload.streams[stream_index];
        stream.max_in_flight.is_some()
            || estimate_operation_cost(plan, stream_index, stream) > BULK_OPERATION_COST_S
    };
    let (bulk_slots, other_slots): (Vec<_>, Vec<_>) = plan
        .list_own_slots()
        .map(|slot_index| (slot_index, estimate_slot_cost(plan, slot_index)))
        .partition(|&(slot_index, _)| plan.list_streams(slot_index).iter().any(is_bulk_stream));
    if thread_count == 1 || bulk_slots.is_empty() || other_slots.is_empty() {
        return balance_slots([bulk_slots, other_slots].concat(), thread_count);
    }
    let other_cores = other_slots.iter().map(|slot| slot.1).sum::<f64>() / plan.workload.duration_s;
    let reserved_count =
        ((other_cores / TARGET_UTILIZATION).ceil() as usize).clamp(1, thread_count / 2);
    let bulk_count = bulk_slots.len().min(thread_count - reserved_count);
    [balance_slots(bulk_slots, bulk_count), balance_slots(other_slots, thread_count - bulk_count)]
        .concat()
}

/// Gives each slot, from the most to the least costly, to the thread with the lowest total cost.
fn balance_slots(mut slots: Vec<(usize, f64)>, thread_count: usize) -> Vec<Vec<usize>> {
    slots.sort_by(|a, b| b.1.total_cmp(&a.1));
    let mut threads = vec![(Vec::new(), 0.0_f64); thread_count];
    for (slot_index, cost_s) in slots {
        let thread = threads.iter_mut().min_by(|a, b| a.1.total_cmp(&b.1));
        let (slot_indexes, total_cost_s) = thread.expect("thread_count is positive");
        slot_indexes.push(slot_index);
        *total_cost_s += cost_s;
    }
    threads.into_iter().map(|(slot_indexes, _)| slot_indexes).collect()
}

fn estimate_slot_cost(plan: &Plan, slot_index: usize) -> f64 {
    let stream_costs = plan.list_streams(slot_index).iter().map(|&stream_index| {
        let count =
            ArrivalProcess::new(plan, stream_index, slot_index).compute_expected_count(plan);
        count * estimate_operation_cost(plan, stream_index, &plan.workload.streams[stream_index])
    });
    // The constant spreads idle databases evenly.
    OPERATION_COST_S + stream_costs.sum::<f64>()
}

fn estimate_operation_cost(plan: &Plan, stream_index: usize, stream: &Stream) -> f64 {
    let shape = plan.streams[stream_index].record_shape.as_ref();
    let item_bytes =
        shape.map_or(plan.workload.page_size.as_usize(), |shape| shape.estimate_batch_bytes(1));
    OPERATION_COST_S
        + stream.get_mean_batch_size() * (RECORD_COST_S + item_bytes as f64 * BYTE_COST_S)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::parse_test_workload;

    #[test]
    fn a_flooded_database_has_its_own_thread() {
        let sections = "[[group]]\nname = 'noisy'\ndatabase_count = 1\npage_count = [1, 1]\n\
            [[stream]]\nname = 's'\ngroup = 'noisy'\noperation = 'read'\nrate_per_s = 1\nmax_in_flight = 9";
        let plan = Plan::new(parse_test_workload(sections).unwrap());
        assert_eq!(assign_slots(&plan, 3), [vec![10], vec![0, 2, 4, 6, 8], vec![1, 3, 5, 7, 9]]);
        assert_eq!(assign_slots(&plan, 1)[0].len(), 11);
    }
}
