//! Expiry and erasure of history with default settings, wrong clocks and late uploads.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_platform::{ClockReading, ClockSource, MemoryDisk};
use pagestore_reference as reference;
use pagestore_storage::StorageConfig;
use pagestore_types::{ErrorCode, Lsn, VersionQuery, envelope::FormatLevel};
use tokio::time::{Instant, sleep, timeout};

use crate::support::{
    Cluster, Database, Server, create_manual_config, start_cluster, wait_for_background_work,
};

const SECRET: &[u8] = b"a deleted row";

fn create_default_config() -> StorageConfig {
    StorageConfig::new(1 << 30, 1 << 30)
}

/// Makes the clock of `server` wrong, while the controller's and the store's stay right.
fn shift_clock(server: &Server, offset_s: i64) {
    let time = server.environment.get_wall_time();
    let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty: Duration::ZERO };
    server.environment.record_clock_reading(ClockSource::Controller, reading);
    server.environment.record_clock_reading(ClockSource::ObjectStore, reading);
    server.environment.failpoints.shift_clock(offset_s * 1000);
}

async fn write_data(database: &mut Database, page: u64, data: &[u8]) {
    let operation = reference::Operation::Write { offset: 100, data: data.to_vec() };
    let (lsn, records) =
        (database.history.get_last_lsn() + 1, vec![reference::Record { page, operation }]);
    database.commit(reference::Commit { lsn, page_count: 2, records }).await;
}

#[tokio::test(start_paused = true)]
async fn overwritten_data_is_erased_whether_or_not_commits_continue() {
    for (retention_s, is_idle, limit_s) in [(5, true, 380), (5, false, 380), (3600, false, 12_720)]
    {
        let (cluster, _server, _, mut database) = start_cluster(create_default_config()).await;
        database.attachment.retention.set_retention(Some(retention_s)).await.unwrap();
        write_data(&mut database, 1, SECRET).await;
        write_data(&mut database, 1, &[0; SECRET.len()]).await;
        let is_secret_stored = || {
            let keys = cluster.store.list_keys("");
            let mut objects = keys.iter().filter_map(|key| cluster.store.get_object(key));
            objects.any(|content| content.windows(SECRET.len()).any(|window| window == SECRET))
        };
        assert!(is_secret_stored());
        for _ in 0..limit_s / 20 {
            sleep(Duration::from_secs(20)).await;
            if !is_idle {
                write_data(&mut database, 0, b"another row").await;
            }
        }
        assert!(!is_secret_stored(), "retention_s {retention_s}, is_idle {is_idle}");
        database.verify(&[0, 1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_ahead_misdates_no_commit_and_expires_nothing() {
    let (cluster, a, b, mut database) = start_cluster(create_default_config()).await;
    database.attachment.retention.set_retention(Some(300)).await.unwrap();
    database.create_deltas(2).await;
    shift_clock(&a, 600);
    database.commit_additions(4).await;
    wait_for_background_work().await;
    cluster.fail_over(&mut database, &a, &b).await;
    database.commit_additions(4).await;
    let now = VersionQuery::Time(b.environment.get_wall_time());
    assert_eq!(database.attachment.versions.find_version(now).await.unwrap().lsn, Lsn(4));
    assert_eq!(database.attachment.versions.get_status().await.unwrap().oldest_lsn, Lsn(0));
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_behind_shortens_no_retention_or_hold() {
    let (_cluster, a, b, mut database) = start_cluster(create_default_config()).await;
    shift_clock(&a, -600);
    database.attachment.retention.set_retention(Some(100)).await.unwrap();
    database.create_deltas(3).await;
    database
        .attachment
        .retention
        .hold_version(1, Lsn(2), Duration::from_secs(300), None)
        .await
        .unwrap();
    database.move_between(&a, &b).await;
    for oldest_lsn in [0, 2] {
        wait_for_background_work().await;
        assert_eq!(
            database.attachment.versions.get_status().await.unwrap().oldest_lsn,
            Lsn(oldest_lsn)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_holds_of_a_token_end_with_it_and_leave_room_for_the_admin() {
    let (_cluster, server, _, mut database) = start_cluster(create_default_config()).await;
    database.create_deltas(2).await;
    let (attachment, day) = (&database.attachment, Duration::from_secs(24 * 3600));
    let token = Some(pagestore_storage::TokenValidity {
        generation: Some(0),
        signing_key_id: None,
        expiration_time: server.environment.get_wall_time().saturating_add(Duration::from_secs(3)),
    });
    for hold_id in 0..64 {
        attachment.retention.hold_version(hold_id, Lsn(1), day, token).await.unwrap();
    }
    let outcome = attachment.retention.hold_version(64, Lsn(1), day, token).await;
    assert_eq!(outcome.unwrap_err().code, ErrorCode::Throttled);
    attachment.retention.hold_version(64, Lsn(2), day, None).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    attachment.retention.expire_versions(Lsn(2)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_lands_long_after_a_failover_is_reclaimed() {
    let (cluster, a, b, mut database) = start_cluster(create_default_config()).await;
    database.commit_additions(4).await;
    let upload = cluster.intercept(&a, RequestKind::Put, "/layers/", Interception::StallThenApply);
    let _flush = database.start_flush();
    sleep(Duration::from_secs(1)).await;
    cluster.store.set_disconnected(&a.client_name, true);
    cluster.fail_over(&mut database, &a, &b).await;
    sleep(Duration::from_secs(600)).await;
    let listed_keys = cluster.list_layer_keys(&database);
    drop(upload);
    sleep(Duration::from_millis(100)).await;
    assert_ne!(cluster.list_layer_keys(&database), listed_keys);
    sleep(Duration::from_secs(3600)).await;
    assert_eq!(cluster.list_layer_keys(&database), listed_keys);
}

#[tokio::test(start_paused = true)]
async fn a_late_duplicate_of_the_final_flush_is_reclaimed() {
    let (cluster, a, b, mut database) = start_cluster(create_default_config()).await;
    database.create_deltas(1).await;
    database.commit_additions(4).await;
    let filter = RequestFilter::new(RequestKind::Put, "/layers/").with_max_match_count(1);
    let upload = cluster.store.intercept_requests(filter, Interception::StallThenApply);
    a.start_release(&database, &b).await.unwrap().unwrap();
    database.attach(&b).await;
    database.start_compaction().await.unwrap().unwrap();
    wait_for_background_work().await;
    let listed_keys = cluster.list_layer_keys(&database);
    drop(upload);
    sleep(Duration::from_millis(100)).await;
    assert_ne!(cluster.list_layer_keys(&database), listed_keys);
    sleep(Duration::from_secs(600)).await;
    assert_eq!(cluster.list_layer_keys(&database), listed_keys);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_two_seconds_ahead_misdates_a_commit_by_at_most_one() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    // Both remote clocks are right. A reading of the store has its round trip plus the 2 s of
    // `DATE_UNCERTAINTY`; the in-memory store sends no `Date`.
    for (source, uncertainty_ms) in [(ClockSource::Controller, 1), (ClockSource::ObjectStore, 2010)]
    {
        let (time, uncertainty) =
            (b.environment.get_wall_time(), Duration::from_millis(uncertainty_ms));
        let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty };
        a.environment.record_clock_reading(source, reading);
    }
    a.environment.failpoints.shift_clock(2000);
    database.commit_additions(1).await;
    let max_time = b.environment.get_wall_time().saturating_add(Duration::from_secs(1));
    let version =
        database.attachment.versions.find_version(VersionQuery::Lsn(Lsn(1))).await.unwrap();
    assert!(version.time <= max_time, "the commit is misdated by more than a second");
}

#[tokio::test(start_paused = true)]
async fn a_hold_protects_its_version_from_its_arrival_in_an_outage() {
    for ending in ["retry", "release", "expiration"] {
        let (cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
        database.attachment.retention.set_retention(Some(4)).await.unwrap();
        database.create_deltas(2).await;
        let attachment = &database.attachment;
        let hold = |duration_s| {
            attachment.retention.hold_version(1, Lsn(1), Duration::from_secs(duration_s), None)
        };
        let compute_oldest_lsn = async || {
            attachment.maintenance.compact().await.unwrap();
            attachment.versions.get_status().await.unwrap().oldest_lsn.0
        };
        cluster.store.set_disconnected(&server.client_name, true);
        assert!(!matches!(timeout(Duration::from_secs(1), hold(60)).await, Ok(Ok(()))));
        sleep(Duration::from_secs(7)).await;
        cluster.store.set_disconnected(&server.client_name, false);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(compute_oldest_lsn().await, 1);
        match ending {
            "retry" => hold(120).await.unwrap(),
            "release" => hold(0).await.unwrap(),
            _ => {}
        }
        sleep(Duration::from_secs(if ending == "release" { 0 } else { 60 })).await;
        assert_eq!(compute_oldest_lsn().await, if ending == "retry" { 1 } else { 2 }, "{ending}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_attach_that_overlaps_the_finalization_does_not_lower_the_retention_version() {
    let mut cluster = Cluster::new(create_manual_config());
    cluster.format_level = FormatLevel::MIN_WRITABLE;
    let server = cluster.start_server("a", MemoryDisk::new()).await;
    let mut database = cluster.create_database(&server).await;
    let (sender, receiver) = std::sync::mpsc::channel();
    let report_version = move |_, version| {
        sender.send(version).unwrap();
        Ok(())
    };
    database.attachment.retention.set_retention_if(None, report_version.clone()).await.unwrap();
    server.start_release(&database, &server).await.unwrap().unwrap();
    let pause = server.pause_at("attach.before_manifest", &database);
    tokio::join!(database.attach(&server), async {
        pause.wait_until_reached().await;
        server.bucket.raise_format_level(FormatLevel::LATEST);
        pause.release();
    });
    database.attachment.retention.set_retention_if(None, report_version).await.unwrap();
    let versions = Vec::from_iter(receiver.try_iter());
    assert!(versions[0] < versions[1], "{versions:?}");
}

#[tokio::test(start_paused = true)]
async fn the_status_has_the_new_oldest_lsn_once_a_read_is_refused() {
    let (_cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    let (pause, attachment) =
        (a.pause_at("manifest.after_publish", &database), &database.attachment);
    let check_status = async {
        pause.wait_until_reached().await;
        let refusal = attachment.view.read_page(0, Lsn(1)).await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::LsnExpired);
        assert_eq!(attachment.versions.get_status().await.unwrap().oldest_lsn, Lsn(2));
        pause.release();
    };
    tokio::join!(attachment.retention.expire_versions(Lsn(2)), check_status).0.unwrap();
}
