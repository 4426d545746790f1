//! Overload of the links costs only the excess: no reaction of a client or the controller multiplies it.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{
    congestion::{
        CongestedFleet, CongestedFleetConfig, Load, PAGE_BYTES, READ_COST_BYTES, StepReport,
    },
    simulation::{ZONE_COUNT, read_setting, run_scenario},
};
use crate::harness::*;

const READ_DEADLINE: Duration = Duration::from_secs(1);
const MAX_NORMAL_P99: Duration = Duration::from_millis(200);
const MAX_RECOVERY_S: u64 = 5;
const MIN_GOODPUT_RATIO: f64 = 0.9;

fn create_read_config() -> CongestedFleetConfig {
    CongestedFleetConfig {
        server_count: 6,
        log_server_count: 0,
        client_count: read_setting("CLIENT_COUNT", 4),
        database_count: read_setting("DATABASE_COUNT", 240),
        owner_count: 6,
        link_bytes_per_s: read_setting("LINK_MB_PER_S", 4) as u64 * 1_000_000,
        max_writer_buffer_bytes: 1 << 20,
    }
}

/// It is what the links would carry if they had no other packets.
fn compute_read_capacity_per_s(config: CongestedFleetConfig) -> f64 {
    config.owner_count as f64 * config.link_bytes_per_s as f64 / READ_COST_BYTES as f64
}

/// No owner has changed, so a lookup, a connect or a follower read gains nothing. Each client needs a few
/// hedges to learn that a server is only slow.
#[track_caller]
fn assert_no_amplification(report: &StepReport, config: CongestedFleetConfig) {
    let max_count = config.database_count as u64 * report.duration.as_secs() / 5;
    let learning_count = (5 * config.client_count * config.owner_count) as u64;
    let hedge_count = report.follower_read_count.saturating_sub(learning_count);
    let counts = [report.lookup_count, report.connect_count, hedge_count];
    assert!(counts.iter().all(|&count| count <= max_count), "{counts:?} exceed {max_count}");
    assert_eq!(report.failover_count, 0);
}

#[track_caller]
fn assert_normal(report: &StepReport) {
    assert!(report.compute_p99() <= MAX_NORMAL_P99, "p99 is {:?}", report.compute_p99());
    assert_eq!((report.refusal_count, report.failover_count), (0, 0));
}

async fn check_read_overload(config: CongestedFleetConfig, loads: &[f64], min_goodput_ratio: f64) {
    let (mut fleet, capacity_per_s) =
        (CongestedFleet::start(config).await, compute_read_capacity_per_s(config));
    let baseline = fleet.run_step(Load::Reads, 0.3 * capacity_per_s, 3).await;
    let mut overloads = Vec::new();
    for load in loads {
        overloads.push(fleet.run_step(Load::Reads, load * capacity_per_s, 8).await);
    }
    let recovery = fleet.run_step(Load::Reads, 0.3 * capacity_per_s, MAX_RECOVERY_S).await;
    let result = fleet.run_step(Load::Reads, 0.3 * capacity_per_s, 3).await;

    assert_normal(&baseline);
    for report in &overloads {
        let ratio = report.compute_goodput_per_s(READ_DEADLINE) / capacity_per_s;
        assert!(ratio >= min_goodput_ratio, "the goodput is {ratio:.2} of the capacity");
        assert_no_amplification(report, config);
    }
    assert_no_amplification(&recovery, config);
    assert_normal(&result);
}

#[test]
fn reads_beyond_the_capacity_of_the_links_cost_only_the_excess() {
    run_scenario(check_read_overload(create_read_config(), &[1.5, 3.0], MIN_GOODPUT_RATIO));
}

#[test]
fn a_sudden_overload_of_one_server_causes_no_failover() {
    let config = CongestedFleetConfig { owner_count: 1, ..create_read_config() };
    run_scenario(check_read_overload(config, &[10.0], 0.8));
}

/// One read of each client already makes a longer queue than any of them aims at.
#[test]
fn an_overload_by_one_client_per_database_costs_only_the_excess() {
    let config = create_read_config();
    let config = CongestedFleetConfig { client_count: config.database_count / 6, ..config };
    run_scenario(check_read_overload(config, &[1.5, 3.0], 0.8));
}

#[test]
fn the_loss_of_a_zone_below_capacity_fails_no_other_server_over() {
    run_scenario(async {
        let config = create_read_config();
        let mut fleet = CongestedFleet::start(config).await;
        let rate_per_s = 0.5 * compute_read_capacity_per_s(config);
        assert_normal(&fleet.run_step(Load::Reads, rate_per_s, 3).await);
        let lost_indexes = Vec::from_iter((2..config.server_count).step_by(ZONE_COUNT));
        for &index in &lost_indexes {
            fleet.cluster.network.isolate_host(get_server_id(index).as_str());
            fleet.cluster.set_store_disconnected(index, true);
        }
        let failover = fleet.run_step(Load::Reads, rate_per_s, 8).await;
        let outage = fleet.run_step(Load::Reads, rate_per_s, 8).await;

        assert_eq!(failover.failover_count, lost_indexes.len() as u64);
        let goodput_per_s = outage.compute_goodput_per_s(READ_DEADLINE);
        assert!(goodput_per_s >= MIN_GOODPUT_RATIO * rate_per_s, "{goodput_per_s} reads/s");
        assert_no_amplification(&outage, config);
    });
}

/// Older clients and the servers' own transfers do not keep a queue short.
#[test]
fn queues_that_delay_the_heartbeats_of_all_servers_cause_no_failover() {
    run_scenario(async {
        let config = CongestedFleetConfig { database_count: 24, ..create_read_config() };
        let mut fleet = CongestedFleet::start(config).await;
        for _ in 0..read_setting("TRANSFER_STEP_COUNT", 4) {
            for server_index in 0..config.server_count {
                for _ in 0..3 + server_index % 3 {
                    fleet.start_bulk_transfer(server_index).await;
                }
            }
            assert_eq!(fleet.run_step(Load::Reads, 50.0, 1).await.failover_count, 0);
        }
        let report = fleet.run_step(Load::Reads, 50.0, 20).await;
        assert!(report.max_queueing_delay > Duration::from_secs(1), "the test needs a long queue");
        assert_eq!(report.failover_count, 0);
    });
}

async fn check_commit_overload(database_count: usize, max_writer_buffer_bytes: usize) {
    const PAGE_COUNT: u64 = 32;
    const COMMIT_BYTES: f64 = PAGE_COUNT as f64 * PAGE_BYTES as f64;
    let config = CongestedFleetConfig {
        server_count: 2,
        log_server_count: 3,
        database_count,
        owner_count: 1,
        link_bytes_per_s: 30_000_000,
        max_writer_buffer_bytes,
        ..create_read_config()
    };
    let mut fleet = CongestedFleet::start(config).await;
    // A commit crosses the link on its way in, to three log servers and to a follower.
    let capacity_per_s = config.link_bytes_per_s as f64 / COMMIT_BYTES / 5.0;
    let load = Load::Commits { page_count: PAGE_COUNT };
    let mut reports = Vec::new();
    for (load_ratio, duration_s) in [(0.3, 3), (1.5, 8), (3.0, 8), (0.3, 15), (0.3, 3)] {
        reports.push(fleet.run_step(load, load_ratio * capacity_per_s, duration_s).await);
    }

    let sent_bytes: u64 = reports.iter().map(|report| report.client_sent_bytes).sum();
    let commit_count: usize = reports.iter().map(|report| report.latencies.len()).sum();
    let ratio = sent_bytes as f64 / (commit_count as f64 * COMMIT_BYTES);
    println!("offered commits were sent {ratio:.2} times");
    // Each writer needs one refusal before it asks for credit.
    assert!(ratio <= 1.35, "the clients have sent {ratio:.2} bytes per accepted byte");
    for report in &reports[1..3] {
        let ratio = report.compute_goodput_per_s(Duration::MAX) / capacity_per_s;
        assert!(ratio >= 0.8, "the goodput is {ratio:.2} of the capacity");
    }
    for report in &reports {
        assert!(report.lookup_count <= 10 * report.duration.as_secs(), "{}", report.lookup_count);
        assert_eq!(report.failover_count, 0);
    }
    assert!(reports[4].compute_p99() < READ_DEADLINE && reports[4].refusal_count == 0);
}

#[test]
fn commits_beyond_the_capacity_of_a_link_are_sent_once() {
    run_scenario(check_commit_overload(60, 400 << 10));
}

#[test]
fn deep_pipelines_beyond_the_capacity_of_a_link_are_sent_once() {
    run_scenario(check_commit_overload(12, 4 << 20));
}

#[test]
fn a_server_that_fails_whenever_it_has_databases_gets_them_back_ever_more_rarely() {
    run_scenario(async {
        let mut cluster = Cluster::start(3).await;
        let mut counters = cluster.create_counters(4, 0).await;
        let (start_time, mut failure_count) = (Instant::now(), 0);
        while start_time.elapsed() < Duration::from_secs(400) {
            if cluster.list_database_counts().await[0] > 0 {
                cluster.kill_server(0).await;
                verify_all(&mut counters).await;
                cluster.start_server(0);
                failure_count += 1;
            }
            sleep(Duration::from_secs(1)).await;
        }
        // The delays are 2, 8, 32, 128 and 512 s.
        assert_eq!(failure_count, 5);
    });
}
