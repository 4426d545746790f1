use std::time::Duration;

use pagestore_protocol::control::{
    EnsembleRequest, LogServerHeartbeat, LogServerLoad, LogServerState,
};
use pagestore_types::{DiskId, EnsembleMembers, ErrorCode, Incarnation, LogId, LogMember};
use tokio::time::advance;

use super::registry::Registry;

/// The first letter of `id` is the zone.
fn create_heartbeat(id: &str) -> LogServerHeartbeat {
    let number = u64::from_str_radix(id, 16).unwrap();
    LogServerHeartbeat {
        sentinel_file_time: None,
        member: LogMember {
            id: id.parse().unwrap(),
            address: format!("{id}:1"),
            disk_id: DiskId(number),
            incarnation: Incarnation(number),
        },
        zone: Some(id[..1].parse().unwrap()),
        is_draining: false,
        has_unstored_drain_state: false,
        may_be_member: false,
        has_unerased_segments: false,
        is_stopping: false,
        failure: None,
        headerless_logs: Vec::new(),
        store_failure: None,
        pending_fences: Vec::new(),
        state_version: 0,
        supported_format_level: Default::default(),
        load: LogServerLoad::default(),
    }
}

fn create_registry(ids: &[&str]) -> Registry {
    let mut registry = Registry::default();
    register_servers(&mut registry, ids);
    registry
}

fn register_servers(registry: &mut Registry, ids: &[&str]) {
    for id in ids {
        registry.record_heartbeat(create_heartbeat(id)).unwrap();
    }
}

fn place_log(
    registry: &mut Registry,
    log_number: u64,
    current: &Option<EnsembleMembers>,
    suspected_ids: &[&str],
) -> Option<EnsembleMembers> {
    registry.place_ensemble(EnsembleRequest {
        log_id: LogId(log_number),
        current: current.clone(),
        suspected: suspected_ids.iter().map(|id| create_heartbeat(id).member.incarnation).collect(),
    })
}

fn list_ids(members: &Option<EnsembleMembers>) -> Vec<&str> {
    let mut ids: Vec<_> = members.iter().flatten().map(|member| member.id.as_str()).collect();
    ids.sort_unstable();
    ids
}

#[tokio::test(start_paused = true)]
async fn ensemble_needs_three_zones() {
    let mut registry = create_registry(&["a1", "a2", "b1", "b2"]);
    assert_eq!(place_log(&mut registry, 0, &None, &[]), None);
    register_servers(&mut registry, &["c1"]);
    assert_eq!(list_ids(&place_log(&mut registry, 0, &None, &[])), ["a1", "b1", "c1"]);
}

#[tokio::test(start_paused = true)]
async fn suspected_member_is_replaced_only_from_an_unused_zone() {
    let mut registry = create_registry(&["a1", "a2", "b1", "c1"]);
    let current = place_log(&mut registry, 0, &None, &[]);
    assert_eq!(place_log(&mut registry, 0, &current, &["b1"]), current);
    assert_eq!(registry.describe_replication().degraded_log_count, 1);
    assert_eq!(list_ids(&place_log(&mut registry, 0, &current, &["a1"])), ["a2", "b1", "c1"]);
    assert_eq!(list_ids(&place_log(&mut registry, 0, &current, &["a1", "b1"])), ["a2", "b1", "c1"]);
    assert_eq!(place_log(&mut registry, 0, &current, &["b1", "c1"]), None);
}

#[tokio::test(start_paused = true)]
async fn log_server_that_no_owner_reaches_is_failed_and_one_with_a_single_failure_is_not() {
    let mut registry = Registry::default();
    for second in 0..60 {
        register_servers(&mut registry, &["a1", "b1"]);
        let suspected_ids = match second {
            ..=10 => &["a1", "b1"][..],
            11..30 => &["a1"],
            _ => &[],
        };
        place_log(&mut registry, 0, &None, suspected_ids);
        let servers = registry.describe_replication().log_servers;
        let is_failed = (16..34).contains(&second);
        assert_eq!(servers[0].state == LogServerState::Failed, is_failed, "at {second} s");
        assert_eq!(servers[0].failure.as_ref().is_some_and(|it| it.contains("a1:1")), is_failed);
        assert_eq!(servers[1].state, LogServerState::Active);
        advance(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_member_is_replaced_by_its_new_incarnation() {
    let mut registry = create_registry(&["a1", "b1", "c1"]);
    let current = place_log(&mut registry, 0, &None, &[]);
    let mut restarted = create_heartbeat("b1");
    restarted.member.incarnation = Incarnation(1);
    registry.record_heartbeat(restarted.clone()).unwrap();
    assert!(place_log(&mut registry, 0, &current, &[]).unwrap().contains(&restarted.member));
}

#[tokio::test(start_paused = true)]
async fn missing_heartbeats_change_no_working_ensemble() {
    let mut registry = create_registry(&["a1", "b1", "c1"]);
    let current = place_log(&mut registry, 0, &None, &[]);
    assert_eq!(place_log(&mut Registry::default(), 0, &current, &[]), current);
    advance(Duration::from_secs(60)).await;
    assert_eq!(place_log(&mut registry, 0, &current, &[]), current);
    assert_eq!(place_log(&mut registry, 1, &None, &[]), None);
}

#[tokio::test(start_paused = true)]
async fn logs_spread_over_added_log_servers_and_then_stay() {
    let mut registry = create_registry(&["a1", "b1", "c1"]);
    let mut ensembles = vec![None; 14];
    let mut place_all_logs = |registry: &mut Registry| {
        for (log_number, ensemble) in (0..).zip(&mut ensembles) {
            *ensemble = place_log(registry, log_number, ensemble, &[]);
        }
        ensembles.clone()
    };
    place_all_logs(&mut registry);
    register_servers(&mut registry, &["a2", "b2", "c2"]);
    let rounds: Vec<_> = (0..5).map(|_| place_all_logs(&mut registry)).collect();
    assert_eq!(rounds[3], rounds[4]);
    let servers = registry.describe_replication().log_servers;
    assert_eq!(servers.iter().map(|server| server.log_count).collect::<Vec<_>>(), [7; 6]);
}

#[tokio::test(start_paused = true)]
async fn balancing_avoids_a_recently_suspected_log_server() {
    let mut registry = create_registry(&["a1", "a2", "b1", "c1"]);
    place_log(&mut registry, 0, &None, &["a1"]);
    let current = place_log(&mut registry, 1, &None, &["a1"]);
    assert_eq!(place_log(&mut registry, 1, &current, &[]), current);
}

#[tokio::test(start_paused = true)]
async fn drain_ends_without_ensembles_and_stored_segments() {
    let mut registry = Registry::default();
    advance(Duration::from_secs(60)).await;
    register_servers(&mut registry, &["a1", "b1", "c1"]);
    let current = place_log(&mut registry, 0, &None, &[]);
    let mut heartbeat = LogServerHeartbeat { is_draining: true, ..create_heartbeat("a1") };
    let id = heartbeat.member.id.clone();
    registry.set_draining(&id, true).unwrap();
    for (current, stored_log_count, expected_state) in [
        (&current, 0, LogServerState::Draining),
        (&None, 1, LogServerState::Draining),
        (&None, 0, LogServerState::Drained),
    ] {
        assert_eq!(place_log(&mut registry, 0, current, &[]), None);
        heartbeat.load.stored_log_count = stored_log_count;
        registry.record_heartbeat(heartbeat.clone()).unwrap();
        assert_eq!(registry.describe_server(&id).unwrap().state, expected_state);
    }
    assert!(Registry::default().record_heartbeat(heartbeat).unwrap().is_draining);
}

#[tokio::test(start_paused = true)]
async fn second_log_server_with_the_same_id_is_refused() {
    let mut registry = create_registry(&["a1"]);
    let mut duplicate = create_heartbeat("b1");
    duplicate.member.id = "a1".parse().unwrap();
    assert_eq!(registry.record_heartbeat(duplicate).unwrap_err().code, ErrorCode::AlreadyExists);
}

#[tokio::test(start_paused = true)]
async fn no_log_server_is_added_beside_a_member_of_unknown_zone() {
    let current = place_log(&mut create_registry(&["a1", "b1", "c1"]), 0, &None, &[]);
    let mut registry = Registry::default();
    advance(Duration::from_secs(60)).await;
    register_servers(&mut registry, &["a2", "c1", "c2"]);
    assert_eq!(place_log(&mut registry, 0, &current, &["b1"]), current);
    register_servers(&mut registry, &["b1", "b2"]);
    assert_eq!(list_ids(&place_log(&mut registry, 0, &current, &["b1"])), ["a2", "b2", "c1"]);

    // Balancing would replace b1 or c1 by the idle a2.
    for log_number in 1..4 {
        assert_eq!(place_log(&mut registry, log_number, &current, &[]), current);
    }
    registry.set_draining(&"b1".parse().unwrap(), true).unwrap();
    assert_eq!(list_ids(&place_log(&mut registry, 0, &current, &[])), ["a2", "b2", "c1"]);
}

#[tokio::test(start_paused = true)]
async fn log_server_without_a_zone_is_in_no_ensemble() {
    let mut registry = create_registry(&["a1", "b1", "c1"]);
    let current = place_log(&mut registry, 0, &None, &[]);
    let heartbeat = LogServerHeartbeat { zone: None, ..create_heartbeat("b1") };
    registry.record_heartbeat(heartbeat.clone()).unwrap();
    assert_eq!(place_log(&mut registry, 0, &current, &[]), None);
    assert_eq!(place_log(&mut registry, 1, &None, &[]), None);
    let server = registry.describe_server(&heartbeat.member.id).unwrap();
    assert_eq!(server.state, LogServerState::Failed);
    assert!(server.failure.unwrap().contains("zone"));
}

#[tokio::test(start_paused = true)]
async fn zones_that_differ_only_in_case_are_one_zone() {
    let mut registry = create_registry(&["a1", "A2", "b1"]);
    assert_eq!(place_log(&mut registry, 0, &None, &[]), None);
}

#[tokio::test(start_paused = true)]
async fn member_does_not_get_the_zone_of_another_process_with_its_id() {
    let mut registry = create_registry(&["a1", "b1", "c1"]);
    let current = place_log(&mut registry, 0, &None, &[]);
    advance(Duration::from_secs(60)).await;
    let mut replacement = LogServerHeartbeat { is_stopping: true, ..create_heartbeat("d1") };
    replacement.member.id = "a1".parse().unwrap();
    registry.record_heartbeat(replacement).unwrap();
    register_servers(&mut registry, &["a2", "b1", "c1"]);
    // The first process of a1 may still run, and would form a quorum with a2.
    assert_eq!(list_ids(&place_log(&mut registry, 0, &current, &["b1"])), ["a2", "b1", "c1"]);
}
