//! Plans where and how fast the databases of a failed server are attached.
//!
//! A plan is only a preference. It is not stored, so a new leader makes another one.

use std::{collections::BTreeMap, sync::Arc};

use pagestore_types::{DatabaseId, LogId, ServerId};
use parking_lot::Mutex;

use crate::{
    catalog::{CatalogState, DatabaseRecord, ServerRecord},
    leader::Leader,
    pacer::Pacer,
};

/// A server with more databases than this has all their attaches started within one second.
const MIN_ATTACH_RATE_PER_S: usize = 1600;

struct FailoverPlan {
    destinations: BTreeMap<DatabaseId, ServerId>,
    pacer: Pacer,
}

/// The plans of the servers that are down and still have databases, by the id of their last log.
#[derive(Default)]
pub(crate) struct FailoverPlans(Mutex<BTreeMap<LogId, Arc<FailoverPlan>>>);

impl FailoverPlans {
    pub fn retain_unfinished(&self, state: &CatalogState) {
        let is_unfinished =
            |server: &ServerRecord| server.is_down() && state.hosted.count(&server.id) > 0;
        self.0.lock().retain(|&log_id, _| {
            state.servers.values().any(|server| server.log_id == log_id && is_unfinished(server))
        });
    }
}

/// Assigns `busiest_ids` to `survivors` round-robin. Each one also gets one range of the sorted
/// `other_ids`, whose entries are adjacent in the log and take few requests to read.
fn assign_databases(
    busiest_ids: &[DatabaseId],
    other_ids: &[DatabaseId],
    survivors: &[ServerId],
) -> BTreeMap<DatabaseId, ServerId> {
    let busiest = busiest_ids.iter().zip(survivors.iter().cycle());
    // The ranges start where the round robin ends, so that the counts differ by at most one.
    let next_survivors = survivors.iter().cycle().skip(busiest_ids.len()).take(survivors.len());
    let range_owners = next_survivors.enumerate().flat_map(|(index, survivor)| {
        std::iter::repeat_n(
            survivor,
            other_ids.len().saturating_sub(index).div_ceil(survivors.len()),
        )
    });
    let others = other_ids.iter().zip(range_owners);
    busiest.chain(others).map(|(&id, survivor)| (id, survivor.clone())).collect()
}

impl Leader {
    /// Returns `None` unless the server of `record` is down.
    fn get_failover_plan(
        &self,
        state: &CatalogState,
        record: &DatabaseRecord,
    ) -> Option<Arc<FailoverPlan>> {
        let server = state.servers.get(&record.server).filter(|server| server.is_down())?;
        let mut plans = self.failover_plans.0.lock();
        let plan = plans.entry(server.log_id);
        Some(plan.or_insert_with(|| Arc::new(self.plan_failover(state, &server.id))).clone())
    }

    fn plan_failover(&self, state: &CatalogState, server: &ServerId) -> FailoverPlan {
        let health = self.health.lock();
        let is_survivor = |id: &&ServerId| state.is_schedulable(id) && !health.is_suspect(id);
        let mut survivors: Vec<_> = state.servers.keys().filter(is_survivor).cloned().collect();
        survivors.sort_by_key(|id| (state.incoming.count(id), state.hosted.count(id)));

        let mut other_ids = state.hosted.list(server);
        let mut busiest = health.get_busiest_databases(server).to_vec();
        busiest.retain(|(id, _)| other_ids.binary_search(id).is_ok());
        busiest.sort_by_key(|(_, rates)| std::cmp::Reverse(rates.ingested_bytes_per_s));
        let busiest_ids: Vec<_> = busiest.iter().take(survivors.len()).map(|&(id, _)| id).collect();
        let pacer = Pacer::new(other_ids.len().max(MIN_ATTACH_RATE_PER_S));
        other_ids.retain(|id| !busiest_ids.contains(id));
        FailoverPlan { destinations: assign_databases(&busiest_ids, &other_ids, &survivors), pacer }
    }

    /// Returns the planned destination of a database whose server is down, while it is healthy.
    pub fn find_failover_destination(
        &self,
        state: &CatalogState,
        record: &DatabaseRecord,
    ) -> Option<ServerId> {
        let destination =
            self.get_failover_plan(state, record)?.destinations.get(&record.id)?.clone();
        (!self.health.lock().is_suspect(&destination)).then_some(destination)
    }

    /// The busiest databases do not wait, since they have the most to replay.
    pub async fn wait_for_failover_turn(&self, record: &DatabaseRecord) {
        let plan = self.get_failover_plan(&self.catalog.get_state(), record);
        let is_among_busiest = self.health.lock().is_among_busiest(&record.server, record.id);
        if let Some(plan) = plan.filter(|_| !is_among_busiest) {
            plan.pacer.wait_for_turn().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_destinations(busiest_count: usize, total_count: u128, survivors: &str) -> String {
        let ids: Vec<_> = (0..total_count).map(DatabaseId).collect();
        let survivors: Vec<_> =
            survivors.chars().map(|id| id.to_string().parse().unwrap()).collect();
        let (busiest_ids, other_ids) = ids.split_at(busiest_count);
        assign_databases(busiest_ids, other_ids, &survivors)
            .values()
            .map(ServerId::as_str)
            .collect()
    }

    #[test]
    fn survivors_get_equal_counts_and_one_range_each() {
        assert_eq!(list_destinations(3, 11, "abc"), "abcaaabbbcc");
        assert_eq!(list_destinations(1, 6, "abc"), "abbcca");
        assert_eq!(list_destinations(0, 2, "abc"), "ab");
        assert_eq!(list_destinations(0, 2, ""), "");
    }
}
