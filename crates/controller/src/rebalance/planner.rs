//! Chooses the moves that even out load.
//!
//! Each resource is divided by its cluster mean. The imbalance is the sum of the squares of these
//! ratios over all servers and resources. Every planned move lowers it by a fixed margin and no
//! move changes the means, so under steady load the moves cannot form a cycle.

use std::{array, collections::BTreeMap};

use pagestore_protocol::control::LoadRates;
use pagestore_types::{DatabaseId, ServerId};

/// Databases leave a server only while some resource is this far above the mean.
const OVERLOAD_RATIO: f64 = 1.2;
/// A saturated server refuses or delays work, so its demand exceeds its measured load by an unknown
/// amount. This fraction of the load is added.
const SATURATION_SURCHARGE: f64 = 1.0;
const MIN_IMBALANCE_REDUCTION: f64 = 0.002;
/// Lower means count as these values, so that a lightly loaded cluster is left alone.
const MIN_MEAN_READS_PER_S: f64 = 1000.0;
const MIN_MEAN_INGESTED_BYTES_PER_S: f64 = 5e6;
const MIN_MEAN_DISK_FRACTION: f64 = 0.5;

const RESOURCE_COUNT: usize = 3;

/// Reads per second, ingested bytes per second and stored bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load([f64; RESOURCE_COUNT]);

impl From<LoadRates> for Load {
    fn from(rates: LoadRates) -> Self {
        Self(
            [rates.reads_per_s, rates.ingested_bytes_per_s, rates.stored_bytes]
                .map(|rate| rate as f64),
        )
    }
}

impl Load {
    pub fn add_scaled(&mut self, other: Self, factor: f64) {
        self.0 = array::from_fn(|index| self.0[index] + other.0[index] * factor);
    }

    fn divide(self, scale: Self) -> [f64; RESOURCE_COUNT] {
        array::from_fn(|index| self.0[index] / scale.0[index])
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ServerModel {
    pub load: Load,
    pub local_disk_limit_bytes: u64,
    pub is_saturated: bool,
    /// The databases that may move.
    pub databases: BTreeMap<DatabaseId, Load>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PlannedMove {
    pub database_id: DatabaseId,
    pub source: ServerId,
    pub destination: ServerId,
}

pub(crate) fn plan_moves(
    mut servers: BTreeMap<ServerId, ServerModel>,
    max_move_count: usize,
) -> Vec<PlannedMove> {
    for server in servers.values_mut().filter(|server| server.is_saturated) {
        // Without the exception, a database that saturates any server would move to each in turn.
        let get_load_except_largest = |index: usize| {
            let largest = server.databases.values().map(|load| load.0[index]).fold(0.0, f64::max);
            (server.load.0[index] - largest).max(0.0)
        };
        server.load.add_scaled(Load(array::from_fn(get_load_except_largest)), SATURATION_SURCHARGE);
    }
    let scale = compute_scale(&servers);
    let plan_next_move = || {
        let (planned, load) = find_best_move(&servers, scale)?;
        let source = servers.get_mut(&planned.source)?;
        source.databases.remove(&planned.database_id);
        source.load.add_scaled(load, -1.0);
        servers.get_mut(&planned.destination)?.load.add_scaled(load, 1.0);
        Some(planned)
    };
    std::iter::from_fn(plan_next_move).take(max_move_count).collect()
}

fn compute_scale(servers: &BTreeMap<ServerId, ServerModel>) -> Load {
    let weight = 1.0 / servers.len() as f64;
    let mut mean = Load::default();
    let mut min_stored_bytes = 1.0;
    for server in servers.values() {
        mean.add_scaled(server.load, weight);
        min_stored_bytes += server.local_disk_limit_bytes as f64 * MIN_MEAN_DISK_FRACTION * weight;
    }
    let minimum = [MIN_MEAN_READS_PER_S, MIN_MEAN_INGESTED_BYTES_PER_S, min_stored_bytes];
    Load(array::from_fn(|index| mean.0[index].max(minimum[index])))
}

fn find_best_move(
    servers: &BTreeMap<ServerId, ServerModel>,
    scale: Load,
) -> Option<(PlannedMove, Load)> {
    let mut best_move = None;
    let mut best_reduction = MIN_IMBALANCE_REDUCTION;
    for (source_id, source) in servers {
        let source_ratios = source.load.divide(scale);
        if source_ratios.iter().all(|&ratio| ratio <= OVERLOAD_RATIO) {
            continue;
        }
        for (destination_id, destination) in servers.iter().filter(|(_, it)| !it.is_saturated) {
            let destination_ratios = destination.load.divide(scale);
            for (&database_id, &load) in &source.databases {
                // s² + d² - (s - m)² - (d + m)² = 2m(s - d - m), for each resource.
                let reduction: f64 = (load.divide(scale).into_iter().enumerate())
                    .map(|(index, moved)| {
                        2.0 * moved * (source_ratios[index] - destination_ratios[index] - moved)
                    })
                    .sum();
                if reduction > best_reduction {
                    best_reduction = reduction;
                    best_move = Some((database_id, source_id, destination_id, load));
                }
            }
        }
    }
    best_move.map(|(database_id, source, destination, load)| {
        (
            PlannedMove { database_id, source: source.clone(), destination: destination.clone() },
            load,
        )
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Each database is `(server index, load)`.
    fn build_model(
        server_count: usize,
        databases: &[(usize, Load)],
    ) -> BTreeMap<ServerId, ServerModel> {
        let mut servers = vec![ServerModel::default(); server_count];
        for (id, &(server_index, load)) in databases.iter().enumerate() {
            servers[server_index].load.add_scaled(load, 1.0);
            servers[server_index].databases.insert(DatabaseId(id as u128), load);
        }
        (0..).map(|index: usize| index.to_string().parse().unwrap()).zip(servers).collect()
    }

    #[test]
    fn each_resource_causes_moves() {
        for load in [[20e3, 0.0, 0.0], [0.0, 40e6, 0.0], [0.0, 0.0, 1e11]] {
            let moves = plan_moves(build_model(2, &[(0, Load(load)); 4]), 10);
            assert_eq!(moves.len(), 2, "{load:?}");
        }
    }

    #[test]
    fn light_or_indivisible_load_causes_no_move() {
        assert_eq!(plan_moves(build_model(2, &[(0, Load([100.0, 1e5, 0.0])); 8]), 10), []);
        assert_eq!(plan_moves(build_model(2, &[(0, Load([1e5, 0.0, 0.0]))]), 10), []);
    }

    #[test]
    fn a_saturated_server_sheds_load_and_gets_none() {
        let count_moves = |database_counts: [usize; 2]| {
            let load = Load([5e3, 0.0, 0.0]);
            let databases =
                [0, 1].map(|index| vec![(index, load); database_counts[index]]).concat();
            let mut servers = build_model(2, &databases);
            servers.values_mut().next().unwrap().is_saturated = true;
            plan_moves(servers, 10).len()
        };
        assert_eq!([[8, 8], [1, 0], [0, 8]].map(count_moves), [2, 0, 0]);
    }

    proptest! {
        #[test]
        fn steady_load_reaches_a_fixed_point(
            loads in prop::collection::vec((0..4usize, 0.0..5e4, 0.0..4e7), 1..40),
        ) {
            let mut databases: Vec<_> = loads
                .into_iter()
                .map(|(server_index, reads, bytes)| (server_index, Load([reads, bytes, 0.0])))
                .collect();
            for _ in 0..databases.len() {
                for planned in plan_moves(build_model(5, &databases), 4) {
                    databases[planned.database_id.0 as usize].0 =
                        planned.destination.as_str().parse().unwrap();
                }
            }
            prop_assert_eq!(plan_moves(build_model(5, &databases), 4), []);
        }
    }
}
