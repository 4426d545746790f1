//! Recovery after the main bucket has returned to an older copy, while the logs have kept the later history.

use pagestore_manifest::get_manifest_key;
use pagestore_recovery::{Finding, Outcome};
use pagestore_store_identity::{WITNESS_RECORD_KEY, WitnessRecord};
use pagestore_types::{DatabaseId, ErrorCode, Lsn, VersionQuery, envelope::StoredFormat};
use tokio::time::{Duration, sleep};

use super::{CLEANUP_DURATION, Objects, Snapshot, copy_objects};
use crate::{branches::add_value, harness::*};

/// Returns a crashed `cluster` that has `older_objects` in place of everything but its logs.
fn restore_main_bucket(cluster: &Cluster, mut older_objects: Objects) -> Snapshot {
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(cluster);
    snapshot.objects.retain(|key, _| key.starts_with("logs/"));
    older_objects.retain(|key, _| !key.starts_with("logs/"));
    snapshot.objects.extend(older_objects);
    snapshot
}

fn list_results(findings: &[Finding]) -> Vec<(Outcome, Option<Lsn>)> {
    findings.iter().map(|finding| (finding.outcome, finding.recovered_lsn)).collect()
}

/// The logs have LSNs 2 to 9 of an abandoned history in a later generation, and the layers have
/// LSNs 2 and 3 of the current one.
async fn create_two_histories() -> (Snapshot, DatabaseId) {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    let older_objects = copy_objects(&cluster.store);
    for index in [1, 0] {
        cluster.client.move_database(counter.id, get_server_id(index)).await.unwrap();
    }
    for _ in 2..=9 {
        add_value(&counter.database, [0], 100, 1).await;
    }
    let mut snapshot = restore_main_bucket(&cluster, older_objects);
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let database = cluster.client.open_database(counter.id).await.unwrap();
    for _ in 2..=3 {
        add_value(&database, [0], 1, 1).await;
    }
    cluster.crash_controller(CONTROLLER);
    for index in [0, 1] {
        cluster.terminate_server(index).await;
    }
    snapshot.capture_state(&cluster);
    (snapshot, counter.id)
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_history_does_not_replace_later_commits() {
    let (intact, id) = create_two_histories().await;
    for is_manifest_lost in [false, true] {
        let mut snapshot = intact.clone();
        snapshot.objects.retain(|key, _| !(is_manifest_lost && *key == get_manifest_key(id)));
        let mut results = list_results(&snapshot.run_recovery(false).await.unwrap());
        results.dedup();
        assert_eq!(results, [(Outcome::PossibleLoss, Some(Lsn(3)))]);
        assert_eq!(snapshot.run_recovery(false).await.unwrap(), []);
        assert_eq!(snapshot.read_version(id).await, Ok(3));
    }
}

#[tokio::test(start_paused = true)]
async fn two_histories_without_any_manifest_are_refused() {
    let (mut snapshot, _) = create_two_histories().await;
    snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert_eq!(list_results(&findings), [(Outcome::NotRecovered, None)]);
    assert!(findings[0].detail.contains("different histories"), "{findings:?}");
}

#[tokio::test(start_paused = true)]
async fn an_intact_log_is_cut_at_a_gap_and_keeps_the_commits_of_other_databases() {
    for has_later_commit in [true, false] {
        let cluster = Cluster::start(1).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        counter.database.flush().await.unwrap();
        let mut other = cluster.create_counter("other", 0).await;
        let older_objects = copy_objects(&cluster.store);
        counter.increment().await.unwrap();
        // No log has this commit.
        counter.database.rewind_to_version(VersionQuery::Lsn(Lsn(1))).await.unwrap();
        match has_later_commit {
            true => add_value(&counter.database, [0], 100, 1).await,
            false => drop(counter.database.open_writer().await.unwrap()),
        }
        other.increment().await.unwrap();
        let mut snapshot = restore_main_bucket(&cluster, older_objects);
        let code = snapshot.read_version(counter.id).await.map_err(|error| error.code);
        assert_eq!(code, Err(ErrorCode::DataCorrupt));

        let predicted = snapshot.accept_and_recover(true).await;
        let findings = snapshot.accept_and_recover(false).await;
        assert_eq!(list_results(&findings), [(Outcome::PossibleLoss, Some(Lsn(2)))]);
        assert_eq!(findings, predicted);
        assert!(
            snapshot
                .objects
                .keys()
                .any(|key| key.starts_with("replaced/") && key.contains("/logs/"))
        );
        assert_eq!(snapshot.run_recovery(false).await.unwrap(), []);
        assert_eq!(snapshot.read_version(counter.id).await, Ok(2));
        assert_eq!(snapshot.read_version(other.id).await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn an_unlisted_flush_is_kept_if_the_log_has_a_gap_after_it() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let mut older_objects = copy_objects(&cluster.store);
    counter.database.flush().await.unwrap();
    older_objects.extend(
        copy_objects(&cluster.store).into_iter().filter(|(key, _)| key.ends_with(".delta")),
    );
    counter.increment().await.unwrap();
    counter.database.flush().await.unwrap();
    counter.increment().await.unwrap();
    // A checkpoint drops the flushed commits.
    sleep(Duration::from_secs(11)).await;
    let mut snapshot = restore_main_bucket(&cluster, older_objects);
    let findings = snapshot.accept_and_recover(false).await;
    assert_eq!(list_results(&findings), [(Outcome::PossibleLoss, Some(Lsn(1)))]);
    assert_eq!(snapshot.read_version(counter.id).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn the_entries_of_a_database_that_is_newer_than_the_copy_leave_the_log() {
    const CONTENT: &str = "content of a later database";
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let older_objects = copy_objects(&cluster.store);
    cluster.create_counter("later", 0).await.increment_and_write(CONTENT).await.unwrap();
    let mut snapshot = restore_main_bucket(&cluster, older_objects);
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert_eq!(list_results(&findings), [(Outcome::PossibleLoss, None)]);
    assert_eq!(snapshot.run_recovery(false).await.unwrap(), []);

    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    sleep(CLEANUP_DURATION).await;
    let mut objects = copy_objects(&cluster.store);
    objects.retain(|_, content| content.windows(CONTENT.len()).any(|it| it == CONTENT.as_bytes()));
    assert!(
        !objects.is_empty() && objects.keys().all(|key| key.starts_with("replaced/")),
        "{:?}",
        objects.keys()
    );
}

#[tokio::test(start_paused = true)]
async fn one_recovery_discards_the_entries_of_an_unfinished_creation() {
    for is_log_damaged in [false, true] {
        let cluster = Cluster::start(1).await;
        let counter = cluster.create_counter("orders", 0).await;
        let pause = cluster.pause_at("create.before_manifest", None);
        let copy_store = async {
            sleep(Duration::from_millis(500)).await;
            let objects = copy_objects(&cluster.store);
            drop(pause);
            objects
        };
        let (mut later, older_objects) =
            tokio::join!(cluster.create_counter("later", 0), copy_store);
        // The log drops the first commit, so no manifest can be rebuilt from it.
        later.database.flush().await.unwrap();
        sleep(Duration::from_secs(6)).await;
        later.increment().await.unwrap();
        let mut snapshot = restore_main_bucket(&cluster, older_objects);
        snapshot.objects.retain(|key, _| !(is_log_damaged && key.ends_with("/header")));
        let findings = snapshot.accept_and_recover(false).await;
        let finding = findings.iter().find(|it| it.database_id == Some(later.id)).unwrap();
        assert!(finding.detail.contains("unfinished creation"), "{finding:?}");

        let objects = snapshot.objects.clone();
        assert_eq!(snapshot.accept_and_recover(false).await, []);
        assert!(snapshot.objects.keys().eq(objects.keys()));
        assert!(!objects.keys().any(|key| key.starts_with("unreported-log-damage/")));
        assert_eq!(snapshot.read_version(counter.id).await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_nobody_has_accepted_does_not_cost_the_current_store_a_commit() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let older_objects = copy_objects(&cluster.store);
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    counter.increment().await.unwrap();
    let mut current_objects = copy_objects(&cluster.store);
    let mut snapshot = restore_main_bucket(&cluster, older_objects);
    let result = snapshot.run_recovery(false).await;

    snapshot.objects.retain(|key, _| key.starts_with("logs/"));
    current_objects.retain(|key, _| !key.starts_with("logs/"));
    snapshot.objects.extend(current_objects);
    assert_eq!(snapshot.read_version(counter.id).await, Ok(2));
    assert!(result.unwrap_err().to_string().contains("--accept-store"));
}

#[tokio::test(start_paused = true)]
async fn a_salvage_on_a_copy_that_nobody_has_accepted_does_not_cost_the_current_store_a_commit() {
    for is_in_copy in [false, true] {
        let cluster = Cluster::start(1).await;
        cluster.create_counter("damaged", 0).await;
        sleep(Duration::from_secs(6)).await;
        let mut damaged_keys = cluster.store.list_keys("logs/");
        damaged_keys.retain(|key| key.ends_with(".pack"));
        assert_eq!(damaged_keys.len(), 1);
        let mut older_objects = copy_objects(&cluster.store);
        let mut counter = cluster.create_counter("orders", 0).await;
        if is_in_copy {
            older_objects = copy_objects(&cluster.store);
        }
        counter.database.flush().await.unwrap();
        counter.increment().await.unwrap();
        sleep(Duration::from_secs(6)).await;
        let mut current_objects = copy_objects(&cluster.store);
        let mut snapshot = restore_main_bucket(&cluster, older_objects);
        snapshot.objects.remove(&damaged_keys[0]).unwrap();
        let result = snapshot.run_recovery(false).await;

        snapshot.objects.retain(|key, _| key.starts_with("logs/"));
        current_objects.retain(|key, _| !key.starts_with("logs/"));
        snapshot.objects.extend(current_objects);
        snapshot.run_recovery(false).await.unwrap();
        assert_eq!(snapshot.read_version(counter.id).await, Ok(2), "is_in_copy: {is_in_copy}");
        assert!(result.unwrap_err().to_string().contains("--accept-store"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_log_header_does_not_explain_the_gap_of_an_older_manifest() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let older_objects = copy_objects(&cluster.store);
    counter.database.flush().await.unwrap();
    sleep(Duration::from_secs(6)).await;
    counter.increment().await.unwrap();
    let mut snapshot = restore_main_bucket(&cluster, older_objects);
    snapshot.objects.retain(|key, _| !key.ends_with("/header"));
    let error = snapshot.run_recovery(false).await.expect_err("LSN 2 is discarded");
    assert!(error.to_string().contains("--accept-store"));
}

#[tokio::test(start_paused = true)]
async fn lost_log_objects_do_not_explain_the_gap_of_an_older_manifest() {
    let cases = [[".segment", ".copy"].as_slice(), &[".checkpoint"], &[".checkpoint", ".pack"]];
    for lost_suffixes in cases {
        let cluster = Cluster::start(1).await;
        let mut other = cluster.create_counter("other", 0).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let older_objects = copy_objects(&cluster.store);
        counter.increment().await.unwrap();
        counter.database.flush().await.unwrap();
        sleep(Duration::from_secs(6)).await;
        other.increment().await.unwrap();
        let mut lost_keys = cluster.store.list_keys("logs/");
        lost_keys.retain(|key| lost_suffixes.iter().any(|suffix| key.ends_with(suffix)));
        counter.increment().await.unwrap();
        let mut current_objects = copy_objects(&cluster.store);
        let mut snapshot = restore_main_bucket(&cluster, older_objects);
        snapshot.objects.retain(|key, _| !lost_keys.contains(key));
        let error = snapshot.run_recovery(false).await.expect_err("LSN 3 is discarded");
        assert!(error.to_string().contains("--accept-store"), "{error}");

        snapshot.objects.retain(|key, _| key.starts_with("logs/"));
        current_objects.retain(|key, _| !key.starts_with("logs/"));
        snapshot.objects.extend(current_objects);
        snapshot.run_recovery(false).await.unwrap();
        assert_eq!(snapshot.read_version(counter.id).await, Ok(3), "{lost_suffixes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_beside_the_current_main_bucket_needs_no_acceptance_at_any_time_of_the_crash() {
    for delay_ms in (0..6000).step_by(450) {
        let cluster = Cluster::start(1).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        counter.database.flush().await.unwrap();
        sleep(Duration::from_millis(delay_ms)).await;
        let earlier_keys = cluster.store.list_keys("logs/");
        counter.increment().await.unwrap();
        let mut lost_keys = cluster.store.list_keys("logs/");
        lost_keys.retain(|key| !earlier_keys.contains(key));
        counter.increment().await.unwrap();
        let mut snapshot = Snapshot::default();
        snapshot.capture_state(&cluster);
        snapshot.objects.retain(|key, _| !lost_keys.contains(key));
        let findings = snapshot.run_recovery(false).await.unwrap();
        assert_eq!(list_results(&findings), [(Outcome::PossibleLoss, Some(Lsn(1)))], "{delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_write_of_a_controller_does_not_hide_the_age_of_an_older_copy() {
    let cluster = Cluster::start(1).await;
    let read_use_time = async || WitnessRecord::read(&cluster.bucket).await.unwrap().use_time;
    sleep(Duration::from_secs(7)).await;
    let (older_record, older_time) =
        (cluster.store.get_object(WITNESS_RECORD_KEY).unwrap(), read_use_time().await);
    sleep(Duration::from_secs(10)).await;
    cluster.store.set_object(WITNESS_RECORD_KEY, older_record);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(read_use_time().await, older_time);
    // The store keeps accepting this controller's requests, so only that object was older.
    sleep(Duration::from_secs(5)).await;
    assert!(read_use_time().await > older_time);
}

#[tokio::test(start_paused = true)]
async fn damage_explains_no_gap_in_a_store_that_a_running_node_has_vetoed() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let lost_keys = cluster.store.list_keys("logs/");
    counter.increment().await.unwrap();
    let mut record = WitnessRecord::read(&cluster.bucket).await.unwrap();
    let veto = serde_json::json!({"reason": "it lacks a sentinel", "lineage": record.lineage});
    record.veto = Some(serde_json::from_value(veto).unwrap());
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.retain(|key, _| key.ends_with("/header") || !lost_keys.contains(key));
    snapshot.run_recovery(true).await.unwrap();
    snapshot.objects.insert(WITNESS_RECORD_KEY.into(), record.encode());
    let error = snapshot.run_recovery(true).await.unwrap_err();
    assert!(error.to_string().contains("--accept-store"), "{error}");
}
