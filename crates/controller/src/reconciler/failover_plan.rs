//! Plans where the databases of failed servers are attached.
//!
//! A survivor reads the index of every log from which it recovers a database, and the entries of
//! adjacent ids share their requests. Each survivor therefore gets a range of ids, of as few failed
//! servers as possible. A plan is only a preference. It is not stored, so a new leader makes another.

use std::ops::RangeInclusive;

use pagestore_types::{DatabaseId, ServerId};

/// More survivors per failed server would each read its whole log for a few databases.
const MAX_SURVIVOR_COUNT_PER_FAILURE: usize = 16;

pub(super) struct FailedServer {
    pub id: ServerId,
    /// In ascending order.
    pub database_ids: Vec<DatabaseId>,
    /// In descending order of ingest.
    pub busiest_ids: Vec<DatabaseId>,
}

/// The databases of `source` in `ids` go to `destination`, unless an earlier assignment has them.
pub(super) struct Assignment {
    pub source: ServerId,
    pub ids: RangeInclusive<DatabaseId>,
    pub destination: ServerId,
}

/// Gives equal shares to the first `survivors`. The ranges of a failed server cover all ids, and
/// its busiest databases, which have the most to replay, go to different survivors.
pub(super) fn plan_failover(failed: &[FailedServer], survivors: &[&ServerId]) -> Vec<Assignment> {
    let total_count: usize = failed.iter().map(|server| server.database_ids.len()).sum();
    let survivor_count =
        survivors.len().min(failed.len() * MAX_SURVIVOR_COUNT_PER_FAILURE).min(total_count);
    let (mut assignments, mut first_index) = (Vec::new(), 0);
    for server in failed.iter().filter(|_| survivor_count > 0) {
        let indexes = first_index..first_index + server.database_ids.len();
        first_index = indexes.end;
        let owners: Vec<_> = indexes.map(|index| index * survivor_count / total_count).collect();
        let shares = owners.chunk_by(usize::eq).map(|share| (survivors[share[0]], share.len()));
        assign_databases(server, shares.collect(), &mut assignments);
    }
    assignments
}

fn assign_databases(
    server: &FailedServer,
    mut shares: Vec<(&ServerId, usize)>,
    assignments: &mut Vec<Assignment>,
) {
    let mut assign_range = |ids, destination: &ServerId| {
        let (source, destination) = (server.id.clone(), destination.clone());
        assignments.push(Assignment { source, ids, destination });
    };
    let mut other_ids = server.database_ids.clone();
    let mut open_shares = shares.iter_mut();
    for id in &server.busiest_ids {
        if let Ok(index) = other_ids.binary_search(id)
            && let Some((destination, count)) = open_shares.next()
        {
            other_ids.remove(index);
            *count -= 1;
            assign_range(*id..=*id, destination);
        }
    }
    let (mut first_id, mut end_index) = (DatabaseId(0), 0);
    for (destination, count) in shares {
        end_index += count;
        match other_ids.get(end_index) {
            Some(_) if count == 0 => {}
            Some(&next_id) => {
                assign_range(first_id..=DatabaseId(next_id.0 - 1), destination);
                first_id = next_id;
            }
            None => return assign_range(first_id..=DatabaseId(u128::MAX), destination),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns, for each failed server, the one-letter destination of each of its databases.
    fn list_destinations(busiest_count: u128, counts: &[u128], survivors: &str) -> Vec<String> {
        let create_server = |(index, &count)| FailedServer {
            id: format!("failed-{index}").parse().unwrap(),
            database_ids: (0..count).map(DatabaseId).collect(),
            busiest_ids: (0..busiest_count).map(DatabaseId).collect(),
        };
        let failed: Vec<_> = counts.iter().enumerate().map(create_server).collect();
        let survivors: Vec<ServerId> =
            survivors.chars().map(|id| id.to_string().parse().unwrap()).collect();
        let plan = plan_failover(&failed, &survivors.iter().collect::<Vec<_>>());
        let describe_server = |server: &FailedServer| {
            let find_assignment =
                |id| plan.iter().find(|it| it.source == server.id && it.ids.contains(id));
            let assignments = server.database_ids.iter().filter_map(find_assignment);
            assignments.map(|assignment| assignment.destination.as_str()).collect()
        };
        failed.iter().map(describe_server).collect()
    }

    #[test]
    fn survivors_get_equal_counts_and_one_range_each() {
        assert_eq!(list_destinations(3, &[11], "abc"), ["abcaaabbbcc"]);
        assert_eq!(list_destinations(1, &[6], "abc"), ["aabbcc"]);
        assert_eq!(list_destinations(2, &[2], "abc"), ["ab"]);
        assert_eq!(list_destinations(0, &[2], ""), [""]);
    }

    #[test]
    fn a_survivor_recovers_from_as_few_failed_servers_as_possible() {
        assert_eq!(list_destinations(0, &[4, 4, 4], "abcd"), ["aaab", "bbcc", "cddd"]);
    }

    #[test]
    fn one_failure_involves_a_bounded_number_of_survivors() {
        let destinations = list_destinations(0, &[100], "abcdefghijklmnopqrstuvwxyz");
        let survivors: BTreeSet<_> = destinations[0].chars().collect();
        assert_eq!(survivors.len(), MAX_SURVIVOR_COUNT_PER_FAILURE);
    }
}
