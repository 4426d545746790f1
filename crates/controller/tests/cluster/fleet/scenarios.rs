//! The correlated faults. Every one must also pass `Report::assert_recovered`.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, InterceptionHandle, RequestFilter};
use pagestore_protocol::control::{ClusterInfo, ServerState};
use tokio::{task::JoinSet, time::sleep};

use super::{
    simulation::{
        FleetSize, Simulation, ZONE_COUNT, get_database_name, read_setting, run_scenario,
    },
    traffic::{delete_database, needs_retry},
};
use crate::harness::*;

const FAULT_DURATION: Duration = Duration::from_secs(40);
/// A commit and a read take two requests to the store at most.
const MAX_UNPAUSED_DURATION: Duration = Duration::from_millis(150);
/// Below the sum of the controller's fleet-wide limits for the moves that it plans.
const MAX_PLANNED_MOVE_COUNT: usize = 8192;

fn fail_log_requests(simulation: &Simulation) -> InterceptionHandle {
    simulation
        .cluster
        .store
        .intercept_requests(RequestFilter::for_keys("logs/"), Interception::Fail)
}

fn partition_from_controller(simulation: &Simulation, indexes: &[usize], host: &str) {
    for &index in indexes {
        simulation.cluster.network.partition_hosts(get_server_id(index).as_str(), host);
    }
}

/// Cuts servers off from every other host and from the store for `duration`.
async fn isolate_servers(simulation: &Simulation, indexes: &[usize], duration: Duration) {
    let cluster = &simulation.cluster;
    for &index in indexes {
        cluster.network.isolate_host(get_server_id(index).as_str());
        cluster.set_store_disconnected(index, true);
    }
    sleep(duration).await;
    cluster.network.heal_all();
    indexes.iter().for_each(|&index| cluster.set_store_disconnected(index, false));
}

#[test]
fn a_fault_of_the_log_storage_moves_nothing_to_an_idle_server() {
    run_scenario(async {
        let mut simulation = Simulation::start_default().await;
        // Otherwise the new server would get its share of the databases, and would not be idle.
        simulation.cluster.client.set_rebalance_paused(true).await.unwrap();
        simulation.start_server(simulation.size.server_count);
        sleep(Duration::from_secs(5)).await;
        let fault = fail_log_requests(&simulation);
        sleep(FAULT_DURATION).await;
        fault.release();
        simulation.finish(|_| false).await.assert_no_intervention();
    });
}

#[test]
fn servers_that_restart_during_a_fault_of_the_log_storage_outlast_it() {
    run_scenario(async {
        let mut simulation = Simulation::start_default().await;
        let fault = fail_log_requests(&simulation);
        sleep(FAULT_DURATION / 2).await;
        for index in simulation.iter_servers() {
            simulation.cluster.kill_server(index).await;
            simulation.start_server(index);
        }
        sleep(FAULT_DURATION / 2).await;
        fault.release();
        simulation.finish(|_| false).await.assert_no_intervention();
    });
}

#[test]
fn the_loss_of_all_servers_but_one_causes_bounded_work() {
    run_scenario(async {
        let mut simulation = Simulation::start_default().await;
        let size = simulation.size;
        for index in 1..size.server_count {
            simulation.cluster.kill_server(index).await;
        }
        // No attach finishes until the servers are back.
        let filter = RequestFilter::for_keys("/manifest");
        let fault = simulation.cluster.store.intercept_requests(filter, Interception::Stall);
        sleep(FAULT_DURATION).await;
        simulation.power_off_controller(CONTROLLER);
        simulation.start_controller(CONTROLLER).await;
        simulation.wait_for_leader(CONTROLLER).await;
        (1..size.server_count).for_each(|index| simulation.start_server(index));
        fault.release();
        let report = simulation.finish(|index| index > 0).await;
        assert!(
            report.peaks.operation_count <= size.active_count.min(MAX_PLANNED_MOVE_COUNT),
            "{report:#?}"
        );
        assert!(report.move_count <= 2 * size.active_count, "{report:#?}");
    });
}

#[test]
fn a_partition_of_the_leader_from_the_other_zones_pauses_no_database() {
    run_scenario(async {
        let simulation = Simulation::start_default().await;
        let (own_zone, other_zones): (Vec<_>, Vec<_>) =
            simulation.iter_servers().partition(|index| index % ZONE_COUNT == 0);
        partition_from_controller(&simulation, &other_zones, CONTROLLER);
        partition_from_controller(&simulation, &own_zone, STANDBY);
        assert_partition_is_harmless(simulation).await;
    });
}

#[test]
fn a_partition_of_the_leader_from_a_third_of_the_servers_pauses_no_database() {
    run_scenario(async {
        let simulation = Simulation::start_default().await;
        let indexes: Vec<_> = (0..simulation.size.server_count / 3).collect();
        partition_from_controller(&simulation, &indexes, CONTROLLER);
        assert_partition_is_harmless(simulation).await;
    });
}

async fn assert_partition_is_harmless(simulation: Simulation) {
    sleep(FAULT_DURATION).await;
    simulation.cluster.network.heal_all();
    let report = simulation.finish(|_| false).await;
    report.assert_no_intervention();
    assert!(report.max_pause <= MAX_UNPAUSED_DURATION, "{report:#?}");
}

#[test]
fn after_a_power_loss_the_first_servers_get_only_the_databases_with_traffic() {
    run_scenario(async {
        let mut simulation = Simulation::start_default().await;
        let size = simulation.size;
        for index in simulation.iter_servers() {
            simulation.power_off_server(index).await;
        }
        for host in [CONTROLLER, STANDBY] {
            simulation.power_off_controller(host);
            simulation.start_controller(host).await;
        }
        let early_count = (size.server_count * 12).div_ceil(100);
        (0..early_count).for_each(|index| simulation.start_server(index));
        sleep(Duration::from_secs(60)).await;
        (early_count..size.server_count).for_each(|index| simulation.start_server(index));
        let report = simulation.finish(|_| true).await;
        assert!(report.move_count <= 2 * size.active_count, "{report:#?}");
        assert!(report.max_pause <= Duration::from_secs(20), "{report:#?}");
    });
}

#[test]
fn databases_with_traffic_serve_within_8_seconds_of_losing_a_zone_with_the_leader() {
    run_scenario(async {
        let mut simulation = Simulation::start_default().await;
        let size = simulation.size;
        let indexes: Vec<_> = simulation.iter_servers().step_by(ZONE_COUNT).collect();
        simulation.power_off_controller(CONTROLLER);
        for &index in &indexes {
            simulation.power_off_server(index).await;
        }
        simulation.wait_for_leader(STANDBY).await;
        sleep(Duration::from_secs(55)).await;
        let counts = simulation.cluster.list_database_counts().await;
        let mean_count = size.database_count / (size.server_count - indexes.len());
        assert!(indexes.iter().all(|&index| counts[index] == 0), "{counts:?}");
        assert!(counts.iter().all(|&count| count <= mean_count * 11 / 10), "{counts:?}");

        simulation.start_controller(CONTROLLER).await;
        indexes.iter().for_each(|&index| simulation.start_server(index));
        let report = simulation.finish(|index| indexes.contains(&index)).await;
        assert!(report.max_pause <= Duration::from_secs(8), "{report:#?}");
        assert!(report.unaffected_commit_p99 <= 2 * report.baseline_commit_p99, "{report:#?}");
        assert!(
            report.move_count <= 2 * (indexes.len() * size.get_count_per_server() + 1),
            "{report:#?}"
        );
    });
}

#[test]
fn a_flapping_machine_gets_its_databases_back_with_a_growing_delay() {
    run_scenario(async {
        let simulation = Simulation::start_default().await;
        let indexes: Vec<_> = simulation.iter_servers().step_by(9).collect();
        let database_count = indexes.len() * simulation.size.get_count_per_server();
        for _ in 0..10 {
            sleep(Duration::from_secs(6)).await;
            isolate_servers(&simulation, &indexes, Duration::from_millis(2500)).await;
        }
        let report = simulation.finish(|index| indexes.contains(&index)).await;
        assert!(report.failover_count >= 5 * indexes.len(), "{report:#?}");
        // Each database has to leave once and return once.
        assert!(report.move_count <= 2 * 2 * database_count, "{report:#?}");
    });
}

#[test]
fn a_machine_that_is_partitioned_for_2_seconds_in_every_5_causes_few_moves() {
    run_scenario(async {
        let simulation = Simulation::start_default().await;
        let indexes: Vec<_> = simulation.iter_servers().step_by(9).collect();
        let database_count = indexes.len() * simulation.size.get_count_per_server();
        for _ in 0..10 {
            sleep(Duration::from_secs(3)).await;
            isolate_servers(&simulation, &indexes, Duration::from_secs(2)).await;
        }
        let report = simulation.finish(|index| indexes.contains(&index)).await;
        assert!(report.move_count <= 2 * 2 * database_count, "{report:#?}");
    });
}

#[test]
fn drains_during_mass_deletion_fill_the_new_servers() {
    run_scenario(async {
        let mut simulation = Simulation::start_default().await;
        let FleetSize { server_count, database_count, .. } = simulation.size;
        let (drained_count, new_count) = (3, (server_count / 10).max(4));
        (server_count..server_count + new_count).for_each(|index| simulation.start_server(index));
        sleep(Duration::from_secs(2)).await;

        let mut deletions = JoinSet::new();
        let deleted_indexes: Vec<_> = (database_count * 3 / 4..database_count).collect();
        for indexes in deleted_indexes.chunks(1000) {
            let client = create_client(&simulation.cluster.network, ADMIN_TOKEN);
            for &index in indexes {
                let client = client.clone();
                deletions.spawn(async move {
                    delete_database(&client, &get_database_name(index)).await
                });
            }
        }
        let client = &simulation.cluster.client;
        let drain_server =
            async |index| while needs_retry(client.drain_server(get_server_id(index)).await) {};
        futures::join!(join_all((0..drained_count).map(drain_server)), deletions.join_all());

        let mean_count = database_count * 3 / 4 / (server_count - drained_count + new_count);
        let has_expected_layout = |info: &ClusterInfo| {
            info.servers.iter().all(|server| match parse_server_index(&server.id) {
                index if index < drained_count => server.state == ServerState::Drained,
                _ => server.database_count.abs_diff(mean_count) <= mean_count / 20 + 1,
            })
        };
        let report =
            simulation.finish_with_layout(|index| index < drained_count, has_expected_layout).await;
        assert!(report.max_pause <= Duration::from_secs(1), "{report:#?}");
        // Each new server needs the mean count. Some databases move before their deletion is requested.
        assert!(report.move_count <= new_count * mean_count * 3 / 2, "{report:#?}");
    });
}

/// Applies one fault to a zone, a machine or a random subset of the servers, and repairs it.
/// Returns the size of that subset.
async fn inject_random_fault(simulation: &mut Simulation) -> usize {
    let environment = simulation.environment.clone();
    let generate_below = |limit: usize| environment.generate_u64() as usize % limit;
    let (group_count, group_index) = ([2, ZONE_COUNT, 9][generate_below(3)], generate_below(2));
    let is_inverted = generate_below(4) == 0;
    let is_selected = |index: &usize| (index % group_count == group_index) != is_inverted;
    let indexes: Vec<_> = simulation.iter_servers().filter(is_selected).collect();
    let duration = Duration::from_millis(500 + generate_below(15_000) as u64);
    let controller = [CONTROLLER, STANDBY][generate_below(2)];
    let loses_controller = generate_below(2) == 0;
    if loses_controller {
        simulation.power_off_controller(controller);
    }
    match generate_below(7) {
        0 => isolate_servers(simulation, &indexes, duration).await,
        1 => {
            partition_from_controller(simulation, &indexes, CONTROLLER);
            partition_from_controller(simulation, &indexes, STANDBY);
            sleep(duration).await;
            simulation.cluster.network.heal_all();
        }
        2 => {
            let filter =
                RequestFilter::for_keys(["logs/", "databases/", "catalog/", ""][generate_below(4)]);
            let interception = [Interception::Fail, Interception::Stall][generate_below(2)];
            let _fault = simulation.cluster.store.intercept_requests(filter, interception);
            sleep(duration).await;
        }
        kind => {
            if kind == 3 {
                join_all(indexes.iter().map(|&index| simulation.cluster.terminate_server(index)))
                    .await;
            }
            for &index in &indexes {
                match kind {
                    3 => {}
                    4 => simulation.cluster.kill_server(index).await,
                    _ => simulation.power_off_server(index).await,
                }
            }
            sleep(duration).await;
            indexes.iter().for_each(|&index| simulation.start_server(index));
        }
    }
    if loses_controller {
        simulation.start_controller(controller).await;
    }
    indexes.len()
}

#[test]
fn hundreds_of_servers_converge_after_random_correlated_faults() {
    run_scenario(async {
        let size = FleetSize::from_environment(200, 4000);
        let mut simulation = Simulation::start(size, read_setting("SEED", 0) as u64).await;
        let mut affected_server_count = 0;
        for _ in 0..4 {
            // The next fault starts while the fleet is still recovering.
            sleep(Duration::from_millis(simulation.environment.generate_u64() % 6000)).await;
            affected_server_count += inject_random_fault(&mut simulation).await;
        }
        let report = simulation.finish(|_| true).await;
        assert!(report.peaks.operation_count <= MAX_PLANNED_MOVE_COUNT, "{report:#?}");
        // Each database of an affected server may have to leave and return.
        let necessary_move_count = 2 * affected_server_count * size.get_count_per_server();
        assert!(report.move_count <= 2 * necessary_move_count, "{report:#?}");
    });
}
