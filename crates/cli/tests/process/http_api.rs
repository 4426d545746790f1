//! Every HTTP call, and the errors that depend on a database's state.

use pagestore_local_cluster::{Role, Signal};
use pagestore_types::ErrorCode;
use serde_json::{Value, json};

use crate::stall_probe::StallProbe;
use crate::support::{
    Api, PAGE_SIZE, TestCluster, create_counter_page, create_increment, encode_base64, wait_until,
};

const COMMIT: &str = "POST /v1/databases/a/commits";

#[tokio::test]
async fn create_is_idempotent_and_delete_frees_the_name() {
    let cluster = TestCluster::start(2).await;
    let created = cluster.call("PUT /v1/databases/a", Value::Null).await;
    let expected_fields = json!({
        "name": "a", "state": "active", "generation": 1, "page_size": 8192, "page_count": 0,
        "durable_lsn": 0, "oldest_lsn": 0, "retention_s": null, "retention_version": 0,
    });
    for (field, expected) in expected_fields.as_object().unwrap() {
        assert_eq!(created.get(field), Some(expected), "{field}");
    }
    assert!(created["server"].as_str().unwrap().starts_with("server-"));
    assert_eq!(cluster.call("PUT /v1/databases/a", json!({"page_size": 8192})).await, created);
    assert_eq!(cluster.get("/v1/databases/a").await, created);
    for other_settings in [json!({"page_size": 512}), json!({"retention_s": 5})] {
        cluster
            .send("PUT /v1/databases/a", &other_settings)
            .await
            .expect_error(ErrorCode::AlreadyExists);
    }

    cluster.call("DELETE /v1/databases/a", Value::Null).await;
    cluster
        .send("GET /v1/databases/a", &Value::Null)
        .await
        .expect_error(ErrorCode::DatabaseNotFound);
    assert_ne!(cluster.call("PUT /v1/databases/a", json!({})).await["id"], created["id"]);
}

/// Returns a valid request for every call on the database `a`, ending with its deletion.
pub fn list_database_calls(epoch: u64) -> Vec<(&'static str, Value)> {
    vec![
        ("PUT /v1/databases/a?", json!({"page_size": PAGE_SIZE})),
        ("GET /v1/databases/a?", Value::Null),
        ("POST /v1/databases/a/writers?", json!({"token": "1"})),
        ("POST /v1/databases/a/commits?", create_increment(epoch, 1)),
        (format!("POST /v1/databases/a/streamed-commits?epoch={epoch}&previous_lsn=0&lsn=1&page_count=1&").leak(), json!([create_increment(epoch, 1)["records"][0], {"record_count": 1}])),
        ("GET /v1/databases/a/pages/0?lsn=1&", Value::Null),
        ("GET /v1/databases/a/version?lsn=1&", Value::Null),
        ("GET /v1/databases/a/diagnostics?", Value::Null),
        ("PATCH /v1/databases/a?", json!({"retention_s": 3600})),
        ("POST /v1/databases/a/tokens?", json!({"access": "read", "ttl_s": 60})),
        ("DELETE /v1/databases/a/tokens?", Value::Null),
        ("POST /v1/databases/a/move?", json!({"server": "server-0"})),
        ("POST /v1/databases/a/flush?", Value::Null),
        ("POST /v1/databases/a/compact?", Value::Null),
        ("POST /v1/databases/a/evict?", Value::Null),
        ("DELETE /v1/databases/a?", Value::Null),
    ]
}

#[tokio::test]
async fn id_parameter_guards_every_call_on_a_recreated_database() {
    let cluster = TestCluster::start(1).await;
    let old_database = cluster.create_database("a", "server-0").await;
    cluster.call("DELETE /v1/databases/a", Value::Null).await;
    let new_database = cluster.create_database("a", "server-0").await;
    let [old_id, new_id] =
        [&old_database, &new_database].map(|database| database["id"].as_str().unwrap());
    for (request_line, body) in list_database_calls(cluster.get_writer_epoch("a").await) {
        for wrong_id in [old_id, "malformed"] {
            let reply = cluster.send(&format!("{request_line}id={wrong_id}"), &body).await;
            reply.expect_error(ErrorCode::DatabaseNotFound);
        }
        cluster
            .send_with_retries(&format!("{request_line}id={new_id}"), &body)
            .await
            .into_success();
    }
    let reply = cluster.send(&format!("PUT /v1/databases/a?id={new_id}"), &Value::Null).await;
    reply.expect_error(ErrorCode::DatabaseNotFound);
    assert_eq!(cluster.get("/v1/databases").await, json!({"databases": [], "next_cursor": null}));
}

#[tokio::test]
async fn all_record_types_read_back_at_every_lsn_through_maintenance_and_a_move() {
    let cluster = TestCluster::start(2).await;
    cluster.create_database("a", "server-0").await;
    let image: Vec<u8> = (0..PAGE_SIZE).map(|index| index as u8).collect();
    let records = [
        json!({"op": "image", "page": 1, "data": encode_base64(&image)}),
        json!({"op": "write", "page": 1, "offset": 8, "data": encode_base64(&[0; 8])}),
        json!({"op": "add", "page": 1, "offset": 8, "value": -2}),
        json!({"op": "add", "page": 1, "offset": 8, "value": u64::MAX}),
        json!({"op": "copy", "page": 1, "source": 4, "destination": 100, "length": 12}),
    ];
    let epoch = cluster.get_writer_epoch("a").await;
    let mut versions = vec![image; records.len()];
    for (page, value) in versions[1..].iter_mut().zip([0_i64, -2, -3, -3]) {
        page[8..16].copy_from_slice(&value.to_le_bytes());
    }
    versions[4].copy_within(4..16, 100);
    for (index, record) in records.iter().enumerate() {
        let (previous_lsn, lsn) = (index * 10, index * 10 + 10);
        let commit = json!({
            "epoch": epoch, "previous_lsn": previous_lsn, "lsn": lsn, "page_count": 2, "records": [record],
        });
        assert_eq!(cluster.call(COMMIT, commit).await, json!({"durable_lsn": lsn}));
    }

    let destination = json!({"server": "server-1"});
    for (action, body) in [
        ("writers", json!({})),
        ("flush", Value::Null),
        ("compact", Value::Null),
        ("evict", Value::Null),
        ("move", destination),
    ] {
        cluster.call(&format!("POST /v1/databases/a/{action}"), body).await;
        for (lsn, expected) in (10..).step_by(10).zip(&versions) {
            assert_eq!(&cluster.read_page("a", 1, lsn).await, expected, "LSN {lsn} after {action}");
        }
        assert_eq!(cluster.read_page("a", 1, 19).await, versions[0]);
        assert_eq!(cluster.read_page("a", 0, 50).await, [0; PAGE_SIZE]);
    }
    let database = cluster.get("/v1/databases/a").await;
    assert_eq!((&database["server"], &database["generation"]), (&json!("server-1"), &json!(2)));
    let latest_page = cluster.send("GET /v1/databases/a/pages/1", &Value::Null).await;
    assert_eq!(latest_page.into_success(), versions[4]);
    for query in ["2?lsn=50", "0?lsn=0", "0?lsn=9"] {
        let reply = cluster.send(&format!("GET /v1/databases/a/pages/{query}"), &Value::Null).await;
        reply.expect_error(ErrorCode::PageOutOfRange);
    }
}

#[tokio::test]
async fn retried_commit_applies_nothing_and_other_commits_conflict() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    for lsn in 1..=3 {
        cluster.increment_counter("a", lsn).await;
    }
    cluster.call("POST /v1/databases/a/flush", Value::Null).await;
    let epoch = cluster.get_writer_epoch("a").await;
    for lsn in [3, 1] {
        assert_eq!(
            cluster.call(COMMIT, create_increment(epoch, lsn)).await,
            json!({"durable_lsn": 3})
        );
    }
    for (previous_lsn, lsn) in [(0, 2), (2, 4), (4, 5), (3, 3), (3, 2)] {
        let commit = json!({"epoch": epoch, "previous_lsn": previous_lsn, "lsn": lsn, "page_count": 1, "records": []});
        cluster.send(COMMIT, &commit).await.expect_error(ErrorCode::LsnConflict);
    }
    cluster.increment_counter("a", 4).await;
    cluster.assert_counter("a", 4).await;

    for _ in 0..2 {
        let writer = cluster.call("POST /v1/databases/a/writers", json!({"token": 2})).await;
        assert_eq!(writer, json!({"epoch": epoch + 1, "durable_lsn": 4}));
    }
    let error = cluster
        .send(COMMIT, &create_increment(epoch, 5))
        .await
        .expect_error(ErrorCode::WriterFenced);
    assert_eq!(error["final_lsn"], 4);
    assert_eq!(cluster.call("POST /v1/databases/a/writers", Value::Null).await["epoch"], epoch + 2);
}

#[tokio::test]
async fn read_waits_for_its_lsn_until_the_timeout() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    for timeout_ms in [0, 50] {
        let request_line = format!("GET /v1/databases/a/pages/0?lsn=1&timeout_ms={timeout_ms}");
        cluster.send(&request_line, &Value::Null).await.expect_error(ErrorCode::LsnNotDurable);
    }
    let waiting_read =
        cluster.send("GET /v1/databases/a/pages/0?lsn=2&timeout_ms=60000", &Value::Null);
    let (reply, ()) = tokio::join!(waiting_read, async {
        cluster.increment_counter("a", 1).await;
        cluster.increment_counter("a", 2).await;
    });
    assert_eq!(reply.into_success()[0], 2);
}

#[tokio::test]
async fn version_is_found_by_lsn_or_time_until_it_expires() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    for lsn in 1..=3 {
        cluster.increment_counter("a", lsn).await;
    }
    let version = cluster.get("/v1/databases/a/version?lsn=2").await;
    assert_eq!((&version["lsn"], &version["page_count"]), (&json!(2), &json!(1)));
    let time = version["time"].as_str().unwrap();
    for time in [time.to_owned(), time.replace('Z', "+00:00"), time.replace('Z', "%2B00:00")] {
        assert_eq!(cluster.get(&format!("/v1/databases/a/version?time={time}")).await, version);
    }

    assert_eq!(
        cluster.call("PATCH /v1/databases/a", json!({"retention_s": 1})).await["retention_s"],
        1
    );
    assert_eq!(
        cluster.call("PATCH /v1/databases/a", json!({"is_pinned": true})).await["retention_s"],
        1
    );
    wait_until("garbage collection raises oldest_lsn", async || {
        cluster.call("POST /v1/databases/a/compact", Value::Null).await;
        (cluster.get("/v1/databases/a").await["oldest_lsn"] == 3).then_some(())
    })
    .await;
    for path in ["pages/0?lsn=2", "version?lsn=2"] {
        let reply = cluster.send(&format!("GET /v1/databases/a/{path}"), &Value::Null).await;
        reply.expect_error(ErrorCode::LsnExpired);
    }
    cluster.assert_counter("a", 3).await;
    let database = cluster.call("PATCH /v1/databases/a", json!({"retention_s": null})).await;
    assert_eq!((&database["retention_s"], &database["oldest_lsn"]), (&Value::Null, &json!(3)));
}

#[tokio::test]
async fn listing_is_paged_and_drain_empties_a_server() {
    let cluster = TestCluster::start(2).await;
    for name in ["c", "a", "b"] {
        cluster.create_database(name, "server-0").await;
        cluster.increment_counter(name, 1).await;
    }
    let list_field = |list: &Value, field: &str| -> Value {
        list.as_array().unwrap().iter().map(|entry| entry[field].clone()).collect()
    };
    let first_page = cluster.get("/v1/databases?limit=2").await;
    assert_eq!(list_field(&first_page["databases"], "name"), json!(["a", "b"]));
    let cursor = first_page["next_cursor"].as_str().unwrap();
    let last_page = cluster.get(&format!("/v1/databases?limit=2&cursor={cursor}")).await;
    assert_eq!(list_field(&last_page["databases"], "name"), json!(["c"]));
    assert_eq!(last_page["next_cursor"], Value::Null);

    cluster.call("POST /v1/servers/server-0/drain", Value::Null).await;
    let servers = &cluster.get("/v1/servers").await["servers"];
    assert_eq!(list_field(servers, "id"), json!(["server-0", "server-1"]));
    assert_eq!(list_field(servers, "state"), json!(["drained", "active"]));
    assert_eq!(list_field(servers, "database_count"), json!([0, 3]));
    cluster.assert_counter("b", 1).await;
    assert_eq!(
        cluster.call("POST /v1/servers/server-0/activate", Value::Null).await["state"],
        "active"
    );
}

#[tokio::test]
async fn object_store_outage_is_a_retryable_error_and_loses_nothing() {
    let cluster = TestCluster::start(1).await;
    let id = cluster.create_database("a", "server-0").await["id"].take();
    cluster.increment_counter("a", 1).await;
    let object_server = cluster.processes.get_node(Role::ObjectServer, 0);
    let mut lsn = 1;
    // The controller resolves names only for the 2 s of its lease, which a stalled machine can miss.
    wait_until("both requests have arrived within the controller's lease", async || {
        lsn += 1;
        let stall_probe = StallProbe::start(&std::env::temp_dir());
        let commit = create_increment(cluster.get_writer_epoch("a").await, lsn);
        object_server.send_signal(Signal::STOP).unwrap();
        let (reply, (page, text)) = tokio::join!(cluster.send(COMMIT, &commit), async {
            let page = cluster.send("GET /v1/databases/a/pages/0?lsn=1", &Value::Null).await;
            let mut command =
                cluster.create_command(&format!("db show a --id {}", id.as_str().unwrap()));
            (page, String::from_utf8(command.output().await.unwrap().stdout).unwrap())
        });
        reply.expect_error(ErrorCode::Unavailable);
        object_server.send_signal(Signal::CONT).unwrap();
        cluster.increment_counter("a", lsn).await;
        cluster.assert_counter("a", lsn).await;
        let is_explained =
            text.contains(&format!("commits through LSN {lsn} wait for the object store"));
        let has_stalled = !stall_probe.measure_stall_time().is_zero();
        if has_stalled && (page.status != 200 || !is_explained) {
            return None;
        }
        assert_eq!(page.into_success(), create_counter_page(1));
        assert!(is_explained, "{text}");
        Some(())
    })
    .await;
}

#[tokio::test]
async fn corrupt_layer_object_is_an_error_and_never_a_page() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.call("POST /v1/databases/a/flush", Value::Null).await;
    cluster.corrupt_layer_object().await;
    cluster.processes.get_server(0).start().await.unwrap();
    let reply = cluster.send_with_retries("GET /v1/databases/a/pages/0?lsn=1", &Value::Null).await;
    reply.expect_error(ErrorCode::DataCorrupt);
}

#[tokio::test]
async fn every_node_serves_health_and_metrics_without_a_token() {
    let cluster = TestCluster::start(1).await;
    for node in cluster.processes.get_nodes() {
        let api = Api::new(&node.get_url(), "");
        api.send("GET /health", &Value::Null).await.into_success();
        let metrics = api.send("GET /metrics", &Value::Null).await.into_success();
        assert!(
            String::from_utf8(metrics).unwrap().contains("# TYPE pagestore_"),
            "{}",
            node.get_id()
        );
    }
    let document = cluster.with_token("").get("/openapi.json").await;
    let operation = &document["paths"]["/v1/databases/{name}/commits"]["post"];
    assert!(operation["requestBody"].is_object() && operation["responses"]["default"].is_object());
}

#[tokio::test]
async fn writer_of_a_deleted_database_is_fenced_in_its_successor() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    let former_epoch = cluster.get_writer_epoch("a").await;
    cluster.run_command("db delete a").await;
    cluster.create_database("a", "server-0").await;
    let former_commit = create_increment(former_epoch, 1);
    cluster.send(COMMIT, &former_commit).await.expect_error(ErrorCode::WriterFenced);
    cluster.increment_counter("a", 1).await;
    cluster.send(COMMIT, &former_commit).await.expect_error(ErrorCode::WriterFenced);
    assert!(cluster.get_writer_epoch("a").await < 1 << 53);
}
