//! Limits, their cluster defaults, and usage.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_client::{
    Database, DatabaseUsage, ErrorCode, LimitsUpdate, Lsn, Operation, RecordBatch,
    RecordBatchBuilder,
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// Returns records of just over 512 bytes each.
fn create_images(record_count: usize) -> Vec<RecordBatch> {
    let mut records = RecordBatchBuilder::default();
    (0..record_count).for_each(|_| records.push(0, Operation::Image { data: &[7; 512] }));
    records.finish()
}

async fn resize_database(database: &Database, page_count: u64) -> Result<(), String> {
    let writer = database.open_writer().await.unwrap();
    let acknowledgement = writer.submit(writer.get_durable_lsn().next(), page_count, vec![]);
    acknowledgement.unwrap().await.map(drop).map_err(|error| error.to_string())
}

async fn get_first_usage(cluster: &Cluster) -> DatabaseUsage {
    cluster.client.list_all_usage().await.unwrap()[0].usage.unwrap()
}

#[tokio::test(start_paused = true)]
async fn size_limit_refuses_only_growth_and_survives_a_failover() {
    let mut cluster = Cluster::start(2).await;
    let database = cluster.create_counter("a", 0).await.database;
    resize_database(&database, 10).await.unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(4 * 512)), ..Default::default() };
    database.update_limits(update).await.unwrap();
    cluster.kill_server(0).await;
    for (page_count, is_allowed) in
        [(11, false), (10, true), (6, true), (2, true), (4, true), (5, false)]
    {
        let expected = format!(
            "too_large: page_count {page_count} at page_size 512 exceeds the database's limit \
             max_size_bytes 2048"
        );
        assert_eq!(
            resize_database(&database, page_count).await.err(),
            Some(expected).filter(|_| !is_allowed)
        );
    }
    let writer = database.open_writer().await.unwrap();
    let stream =
        writer.commit_stream(Lsn(100), 5, || futures::stream::iter([Ok(create_images(1))]));
    assert_eq!(get_error_code(stream.await), Some(ErrorCode::TooLarge));
    database.update_limits(LimitsUpdate { max_size_bytes: Some(None), ..update }).await.unwrap();
    resize_database(&database, 5).await.unwrap();
}

/// Commits `page_count` pages with an allowance. Returns the code of a refused allowance.
async fn grow_database(database: &Database, page_count: u64) -> Option<ErrorCode> {
    let lsn = database.get_status().await.unwrap().durable_lsn;
    let code = get_error_code(database.allow_growth(lsn, page_count).await);
    assert_eq!(resize_database(database, page_count).await.is_ok(), code.is_none());
    code
}

#[tokio::test(start_paused = true)]
async fn an_allowance_admits_one_commit_and_its_bound_survives_a_failover() {
    let mut cluster = Cluster::start(2).await;
    let database = cluster.create_counter("a", 0).await.database;
    resize_database(&database, 10).await.unwrap();
    let set_limit = async |page_count: u64| {
        let max_size_bytes = Some(Some(page_count * 512));
        database.update_limits(LimitsUpdate { max_size_bytes, ..Default::default() }).await.unwrap()
    };
    set_limit(4).await;
    assert_eq!(grow_database(&database, 41).await, Some(ErrorCode::TooLarge));
    assert_eq!(
        get_error_code(database.allow_growth(Lsn(99), 15).await),
        Some(ErrorCode::LsnConflict)
    );
    database.allow_growth(database.get_status().await.unwrap().durable_lsn, 15).await.unwrap();
    cluster.kill_server(0).await;
    for (page_count, is_allowed) in [(14, false), (15, true), (14, true), (15, false)] {
        assert_eq!(resize_database(&database, page_count).await.is_ok(), is_allowed);
    }
    assert_eq!(grow_database(&database, 40).await, None);
    assert_eq!(grow_database(&database, 41).await, Some(ErrorCode::TooLarge));

    // The bound falls with the size, down to four times the limit.
    resize_database(&database, 1).await.unwrap();
    assert_eq!(grow_database(&database, 16).await, None);
    assert_eq!(grow_database(&database, 17).await, Some(ErrorCode::TooLarge));

    // A new limit starts a new bound, even if it is the former one.
    set_limit(8).await;
    set_limit(4).await;
    assert_eq!(grow_database(&database, 64).await, None);

    let writer = database.open_writer().await.unwrap();
    writer.submit(Lsn(100), 8, vec![]).unwrap().await.unwrap();
    database.allow_growth(Lsn(100), 9).await.unwrap();
    let read_records = || futures::stream::iter([Ok(create_images(1))]);
    writer.commit_stream(Lsn(101), 9, read_records).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rate_limits_hold_a_database_to_its_rates_and_delay_no_other() {
    let cluster = Cluster::start(1).await;
    let (database, mut other) =
        (cluster.create_counter("a", 0).await.database, cluster.create_counter("b", 0).await);
    let update = LimitsUpdate {
        max_reads_per_s: Some(Some(100)),
        max_ingest_bytes_per_s: Some(Some(51_200)),
        ..Default::default()
    };
    database.update_limits(update).await.unwrap();
    let (start_time, retrying_handle) = (Instant::now(), database.with_retry_budget(false));
    let read_pages = async {
        for _ in 0..60 {
            retrying_handle.read_pages(&[0; 10], Lsn(1)).await.unwrap();
        }
        start_time.elapsed()
    };
    let commit_images = async {
        let writer = database.open_writer().await.unwrap();
        (2..62).for_each(|lsn| drop(writer.submit(Lsn(lsn), 1, create_images(10)).unwrap()));
        other.verify().await;
        assert!(start_time.elapsed() < Duration::from_millis(200));
        writer.wait_until_durable(Lsn(61)).await.unwrap();
        start_time.elapsed()
    };
    // The first of the six seconds of work passes as a burst.
    for duration in <[_; 2]>::from(tokio::join!(biased; read_pages, commit_images)) {
        assert!((4800..5200).contains(&duration.as_millis()), "{duration:?}");
    }
    let reads = futures::future::join_all((0..200).map(|_| database.read_page(0, Lsn(1)))).await;
    let refusal = reads.into_iter().find_map(Result::err).unwrap();
    assert_eq!(
        refusal.to_string(),
        "throttled: the database has reached its limit max_reads_per_s 100"
    );
    assert!(refusal.retry_after_ms.is_some());
    sleep(Duration::from_secs(1)).await;
    assert_eq!(database.describe().await.unwrap().server_shortages, []);
}

#[tokio::test(start_paused = true)]
async fn default_limits_apply_to_all_databases_and_default_retention_to_new_ones() {
    let cluster = Cluster::start(1).await;
    let call = async |method, uri, body| cluster.call_http_api(CONTROLLER, method, uri, body).await;
    let database = cluster.create_counter("old", 0).await.database;
    call("PATCH", "/v1/cluster/defaults", r#"{"retention_s": 60}"#).await;
    let defaults = call("PATCH", "/v1/cluster/defaults", r#"{"max_size_bytes": 1024}"#).await;
    assert_eq!([&defaults["retention_s"], &defaults["max_size_bytes"]], [60, 1024]);
    sleep(Duration::from_secs(2)).await;
    assert!(resize_database(&database, 3).await.is_err());
    for (method, uri, body, expected) in [
        ("GET", "/v1/databases/old", "", json!([null, 1024])),
        ("PATCH", "/v1/databases/old", r#"{"max_size_bytes": 4096}"#, json!([null, 4096])),
        ("PATCH", "/v1/databases/old", r#"{"max_reads_per_s": 5}"#, json!([null, 4096])),
        ("PATCH", "/v1/databases/old", r#"{"max_size_bytes": null}"#, json!([null, 1024])),
        ("PUT", "/v1/databases/new", "{}", json!([60, 1024])),
        ("PUT", "/v1/databases/short", r#"{"retention_s": 5}"#, json!([5, 1024])),
        ("PUT", "/v1/databases/unlimited", r#"{"retention_s": null}"#, json!([null, 1024])),
    ] {
        let details = call(method, uri, body).await;
        assert_eq!(
            json!([details["retention_s"], details["max_size_bytes"]]),
            expected,
            "{details}"
        );
    }
    for uri in ["/v1/cluster/defaults", "/v1/databases/old"] {
        let reply = call("PATCH", uri, r#"{"max_reads_per_s": 0}"#).await;
        assert_eq!(reply["error"]["message"], "max_reads_per_s 0 must be at least 1");
    }
}

#[tokio::test(start_paused = true)]
async fn usage_is_exact_across_a_move_and_loses_a_bounded_amount_in_a_crash() {
    let mut cluster = Cluster::start(2).await;
    let database = cluster.create_counter("a", 0).await.database;
    let initial_bytes = get_first_usage(&cluster).await.ingested_bytes;
    let ingested_bytes = initial_bytes + create_images(10)[0].0.len() as u64;
    let writer = database.open_writer().await.unwrap();
    writer.submit(Lsn(2), 1, create_images(10)).unwrap().await.unwrap();
    database.read_pages(&[0; 7], Lsn(2)).await.unwrap();
    cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
    database.evict().await.unwrap();
    database.read_pages(&[0; 3], Lsn(2)).await.unwrap();
    let usage = get_first_usage(&cluster).await;
    let stored_bytes = database.describe().await.unwrap().stored_bytes;
    assert_eq!(usage, DatabaseUsage { stored_bytes, read_count: 10, ingested_bytes });

    database.read_pages(&vec![0; 10_000], Lsn(2)).await.unwrap();
    sleep(Duration::from_secs(302)).await;
    database.read_pages(&[0; 5], Lsn(2)).await.unwrap();
    cluster.kill_server(1).await;
    let expected = DatabaseUsage { read_count: 10_010, ..usage };
    assert_eq!(get_first_usage(&cluster).await, expected);
    database.get_status().await.unwrap();
    assert_eq!(get_first_usage(&cluster).await, expected);
}

#[tokio::test(start_paused = true)]
async fn usage_listing_is_paged_and_attaches_nothing() {
    let cluster = Cluster::start(2).await;
    let mut manifests = Vec::new();
    for name in ["a", "b", "c"] {
        let info = cluster.client.create_database(parse_name(name), Default::default()).await;
        manifests.push(cluster.get_manifest(info.unwrap().id).await);
    }
    let first_page = cluster.call_http_api(CONTROLLER, "GET", "/v1/usage?limit=2", "").await;
    assert_eq!(first_page["next_cursor"], "b");
    let last_page = cluster.call_http_api(CONTROLLER, "GET", "/v1/usage?cursor=b", "").await;
    let expected = json!([{
        "id": manifests[2].database_id, "name": "c", "stored_bytes": 0, "read_count": 0,
        "ingested_bytes": 0, "error": null,
    }]);
    assert_eq!((&last_page["databases"], &last_page["next_cursor"]), (&expected, &Value::Null));
    for manifest in manifests {
        assert_eq!(cluster.get_manifest(manifest.database_id).await, manifest);
    }
}

#[tokio::test(start_paused = true)]
async fn a_null_retention_without_is_retention_unlimited_overrides_the_default() {
    let cluster = Cluster::start(1).await;
    let call = async |method, uri, body| cluster.call_http_api(CONTROLLER, method, uri, body).await;
    call("PATCH", "/v1/cluster/defaults", r#"{"retention_s": 60}"#).await;
    call("PUT", "/v1/databases/existing", "").await;
    for (name, options, expected_retention_s) in [
        ("first", r#"{"retention_s": null}"#, None),
        ("existing", r#"{"retention_s": null}"#, Some(60)),
        ("second", r#"{"retention_s": null, "is_retention_unlimited": false}"#, Some(60)),
        ("third", "{}", Some(60)),
    ] {
        let options = serde_json::from_str(options).unwrap();
        let id = cluster.client.create_database(parse_name(name), options).await.unwrap().id;
        assert_eq!(
            cluster.get_manifest(id).await.settings.retention_s,
            expected_retention_s,
            "{name}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn lowered_rate_limit_applies_only_to_later_work() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("a", 0).await.database.with_retry_budget(false);
    let create_update = |factor: u64| LimitsUpdate {
        max_reads_per_s: Some(Some(10 * factor)),
        max_ingest_bytes_per_s: Some(Some(5120 * factor)),
        ..Default::default()
    };
    let writer = database.open_writer().await.unwrap();
    database.update_limits(create_update(12)).await.unwrap();
    database.read_pages(&[0; 120], Lsn(1)).await.unwrap();
    writer.submit(Lsn(2), 1, create_images(120)).unwrap().await.unwrap();
    database.update_limits(create_update(1)).await.unwrap();

    let start_time = Instant::now();
    database.read_page(0, Lsn(1)).await.unwrap();
    writer.submit(Lsn(3), 1, create_images(1)).unwrap().await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_excess_over_both_rates_survives_moves_and_a_release() {
    let cluster = Cluster::start(2).await;
    let database = cluster.create_counter("a", 0).await.database.with_retry_budget(false);
    let update = LimitsUpdate {
        max_reads_per_s: Some(Some(10)),
        max_ingest_bytes_per_s: Some(Some(5120)),
        ..Default::default()
    };
    database.update_limits(update).await.unwrap();
    let (writer, start_time) = (database.open_writer().await.unwrap(), Instant::now());
    database.read_pages(&[0; 120], Lsn(1)).await.unwrap();
    writer.submit(Lsn(2), 1, create_images(120)).unwrap().await.unwrap();
    for index in [1, 0, 1] {
        cluster.client.move_database(database.get_id(), get_server_id(index)).await.unwrap();
    }
    database.detach().await.unwrap();
    sleep(Duration::from_secs(3)).await;
    let read_page = async {
        database.read_page(0, Lsn(1)).await.unwrap();
        start_time.elapsed()
    };
    let commit_image = async {
        writer.submit(Lsn(3), 1, create_images(1)).unwrap().await.unwrap();
        start_time.elapsed()
    };
    // Each request has used up 12 s of its limit, of which the burst covers one. Each release rounds down.
    for duration in <[_; 2]>::from(tokio::join!(read_page, commit_image)) {
        assert!((10.0..13.0).contains(&duration.as_secs_f64()), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_write_does_not_restore_a_withdrawn_default_limit() {
    for has_outage in [false, true] {
        let cluster = Cluster::start(1).await;
        let set_default_limit = async |byte_count: u64| {
            let body = format!(r#"{{"max_size_bytes": {byte_count}}}"#);
            cluster.call_http_api(CONTROLLER, "PATCH", "/v1/cluster/defaults", &body).await;
            tokio::time::sleep(std::time::Duration::from_secs(120)).await;
        };
        set_default_limit(1 << 30).await;
        let key = pagestore_node::DEFAULT_LIMITS_KEY;
        let filter = RequestFilter::new(RequestKind::Put, key).with_max_match_count(1);
        let delay = cluster.store.intercept_requests(filter, Interception::StallThenApply);
        let filter = RequestFilter::new(RequestKind::Put, key);
        let outage =
            has_outage.then(|| cluster.store.intercept_requests(filter, Interception::Fail));
        set_default_limit(1 << 20).await;
        set_default_limit(1 << 30).await;
        drop(outage);
        set_default_limit(1 << 30).await;
        assert_eq!(delay.get_match_count(), 1);
        delay.release();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let record = cluster.store.get_object(key).unwrap();
        let record: serde_json::Value = serde_json::from_slice(&record).unwrap();
        assert_eq!(record["max_size_bytes"], 1 << 30, "{has_outage}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_excess_over_both_rates_survives_crashes() {
    let mut cluster = Cluster::start(3).await;
    let database = cluster.create_counter("a", 0).await.database.with_retry_budget(false);
    let update = LimitsUpdate {
        max_reads_per_s: Some(Some(5)),
        max_ingest_bytes_per_s: Some(Some(2560)),
        ..Default::default()
    };
    database.update_limits(update).await.unwrap();
    let (writer, start_time) = (database.open_writer().await.unwrap(), Instant::now());
    database.read_pages(&[0; 120], Lsn(1)).await.unwrap();
    writer.submit(Lsn(2), 1, create_images(120)).unwrap().await.unwrap();
    sleep(Duration::from_millis(1100)).await;
    for _ in 0..2 {
        let manifest = cluster.get_manifest(database.get_id()).await;
        cluster
            .kill_server(parse_server_index(&manifest.owner.ownership.get_server().unwrap().id))
            .await;
        database.get_status().await.unwrap();
    }
    let read_page = async {
        database.read_page(0, Lsn(1)).await.unwrap();
        start_time.elapsed()
    };
    let commit_image = async {
        writer.submit(Lsn(3), 1, create_images(1)).unwrap().await.unwrap();
        start_time.elapsed()
    };
    // Each request has used up 24 s of its limit, of which the burst covers one.
    for duration in <[_; 2]>::from(tokio::join!(read_page, commit_image)) {
        assert!((22.0..25.0).contains(&duration.as_secs_f64()), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_crash_does_not_restore_an_excess_that_a_higher_limit_has_paid_for() {
    let mut cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("a", 0).await;
    for (limit, page_count) in [(1, 120), (12, 1)] {
        let update = LimitsUpdate { max_reads_per_s: Some(Some(limit)), ..Default::default() };
        counter.database.update_limits(update).await.unwrap();
        sleep(Duration::from_secs(11)).await;
        counter.database.read_pages(&vec![0; page_count], Lsn(1)).await.unwrap();
        sleep(Duration::from_secs(2)).await;
    }
    cluster.kill_server(0).await;
    counter.database.get_status().await.unwrap();
    let start_time = Instant::now();
    counter.check_value().await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
}
