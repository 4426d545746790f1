//! Create, list, update, move and delete, with a controller crash at every step.

use std::time::Duration;

use pagestore_client::{DeletionMode, DeletionResult};
use pagestore_manifest::get_layer_prefix;
use pagestore_protocol::{
    Access,
    control::{ControllerRequest, CreateOptions, DatabaseSelector, DatabaseState, DatabaseUpdate},
};
use pagestore_types::{ErrorCode, PageSize};
use tokio::time::Instant;

use crate::harness::*;

pub const MOVE_FAILPOINTS: [&str; 4] =
    ["move.before_prefetch", "move.before_release", "move.before_attach", "move.before_catalog"];

pub fn request_move(counter: &Counter, server_index: usize) -> ControllerRequest {
    let server = get_server_id(server_index);
    ControllerRequest::MoveDatabase { database: counter.id.into(), server }
}

#[tokio::test(start_paused = true)]
async fn create_is_idempotent_unless_the_settings_differ() {
    let cluster = Cluster::start(2).await;
    let create = |options| cluster.client.create_database(parse_name("orders"), options);
    let options = CreateOptions { retention_s: Some(60), ..CreateOptions::default() };
    let (first, second) = futures::join!(create(options.clone()), create(options.clone()));
    assert_eq!(first.clone().unwrap(), second.unwrap());
    assert_eq!(create(CreateOptions::default()).await, first);
    for different in [
        CreateOptions { retention_s: Some(61), ..options.clone() },
        CreateOptions { page_size: Some(PageSize::MIN), ..options.clone() },
        CreateOptions { is_protected: true, ..options.clone() },
        CreateOptions { import_key: Some("file".into()), ..options },
    ] {
        assert_eq!(get_error_code(create(different).await), Some(ErrorCode::AlreadyExists));
    }
    let options = CreateOptions { server: Some(get_server_id(9)), ..CreateOptions::default() };
    let result = cluster.client.create_database(parse_name("other"), options).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::InvalidArgument));
}

#[tokio::test(start_paused = true)]
async fn databases_are_spread_evenly_and_listed_in_pages() {
    let cluster = Cluster::start(3).await;
    let names: Vec<_> = (0..9).map(|index| parse_name(&format!("database-{index}"))).collect();
    for name in names.iter().rev() {
        cluster.client.create_database(name.clone(), CreateOptions::default()).await.unwrap();
    }
    assert_eq!(cluster.list_database_counts().await, [3, 3, 3]);
    let mut cursor = None;
    for expected_names in names.chunks(3) {
        let page = cluster.client.list_databases(cursor, Some(3), false).await.unwrap();
        assert!(page.databases.iter().map(|database| &database.name).eq(expected_names));
        cursor = page.next_cursor;
    }
    assert_eq!(cursor, None);
    let result = cluster.client.list_databases(None, Some(0), false).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::InvalidArgument));
}

#[tokio::test(start_paused = true)]
async fn a_recreated_name_has_a_new_id() {
    let cluster = Cluster::start(1).await;
    let old = cluster.create_counter("orders", 0).await;
    cluster.client.purge_database(parse_name("orders")).await.unwrap();
    let mut new = cluster.create_counter("orders", 0).await;
    let stale = DatabaseSelector { name: Some(parse_name("orders")), id: Some(old.id) };
    let result = cluster.client.purge_database(stale).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound));
    new.verify().await;
}

#[tokio::test(start_paused = true)]
async fn an_import_is_invisible_until_it_is_published() {
    let cluster = Cluster::start(1).await;
    let (client, name) = (&cluster.client, parse_name("orders"));
    let options = CreateOptions { import_key: Some("file".into()), ..CreateOptions::default() };
    let created = client.create_database(name.clone(), options.clone()).await.unwrap();
    assert_eq!(created.state, DatabaseState::Importing);
    let lookup = client.get_database(name.clone()).await;
    assert_eq!(get_error_code(lookup), Some(ErrorCode::DatabaseNotFound));
    assert_eq!(client.list_all_databases(false).await.unwrap(), []);
    assert_eq!(client.list_all_databases(true).await.unwrap().len(), 1);
    let plain_create = client.create_database(name.clone(), CreateOptions::default()).await;
    assert_eq!(get_error_code(plain_create), Some(ErrorCode::AlreadyExists));
    assert_eq!(client.create_database(name.clone(), options.clone()).await.unwrap(), created);

    let publish = DatabaseUpdate { publish: true, ..DatabaseUpdate::default() };
    let published = client.update_database(created.id, publish).await.unwrap();
    assert_eq!(published.state, DatabaseState::Active);
    assert_eq!(client.get_database(name.clone()).await.unwrap(), published);
    assert_eq!(client.create_database(name, options).await.unwrap(), published);
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_import_can_be_deleted_by_name() {
    let cluster = Cluster::start(1).await;
    let options = CreateOptions { import_key: Some("file".into()), ..CreateOptions::default() };
    cluster.client.create_database(parse_name("orders"), options).await.unwrap();
    cluster.client.purge_database(parse_name("orders")).await.unwrap();
    assert_eq!(cluster.client.list_all_databases(true).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_purge_is_refused_once_the_bucket_has_versioning() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let (id, denied) = (counter.id, Some(ErrorCode::PermissionDenied));
    let first_id = cluster.create_counter("first", 0).await.id;
    cluster.store.enable_versioning();
    // Only the writes of this purge show the versioning.
    assert_eq!(get_error_code(cluster.client.purge_database(first_id).await), denied);
    assert_eq!(get_error_code(cluster.client.purge_database(id).await), denied);
    counter.verify().await;
    cluster.client.delete_database(id).await.unwrap();
    assert_eq!(get_error_code(cluster.client.purge_database(id).await), denied);
}

#[tokio::test(start_paused = true)]
async fn protection_refuses_a_delete() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let id = counter.id;
    let set_protected = |is_protected| {
        let update = DatabaseUpdate { is_protected: Some(is_protected), ..Default::default() };
        cluster.client.update_database(id, update)
    };
    set_protected(true).await.unwrap();
    let result = cluster.client.purge_database(id).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::PermissionDenied));
    counter.verify().await;
    set_protected(false).await.unwrap();
    cluster.client.purge_database(id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_database_token_finds_only_its_own_database() {
    let cluster = Cluster::start(1).await;
    let own = cluster.create_counter("own", 0).await;
    cluster.create_counter("other", 0).await;
    let issued = cluster.client.issue_token(own.id, Access::Read, Duration::from_secs(60)).await;
    let client = create_client(&cluster.network, issued.unwrap().token.expose());
    assert_eq!(client.get_database(parse_name("own")).await.unwrap().id, own.id);
    let denied = Some(ErrorCode::PermissionDenied);
    assert_eq!(get_error_code(client.get_database(parse_name("other")).await), denied);
    assert_eq!(get_error_code(client.purge_database(own.id).await), denied);
    let result = cluster.client.issue_token(own.id, Access::Read, Duration::MAX).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::InvalidArgument));
}

#[tokio::test(start_paused = true)]
async fn a_lookup_reveals_nothing_of_another_database_during_its_failover() {
    let mut cluster = Cluster::start(3).await;
    let own = cluster.create_counter("own", 0).await;
    let other = cluster.create_counter("other", 1).await;
    let issued = cluster.client.issue_token(own.id, Access::Read, Duration::from_secs(600)).await;
    let client = create_client(&cluster.network, issued.unwrap().token.expose());
    let expected = client.get_database(parse_name("other")).await.unwrap_err();

    let failpoint = cluster.pause_at("move.before_attach", Some(other.id));
    cluster.kill_server(1).await;
    failpoint.wait_until_reached().await;
    for name in ["other", "unused"] {
        assert_eq!(client.get_database(parse_name(name)).await.unwrap_err(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_token_of_a_deleted_database_cannot_tell_which_names_exist() {
    let cluster = Cluster::start(1).await;
    let own = cluster.create_counter("own", 0).await;
    cluster.create_counter("other", 0).await;
    let issued = cluster.client.issue_token(own.id, Access::Read, Duration::from_secs(600)).await;
    let client = create_client(&cluster.network, issued.unwrap().token.expose());
    cluster.client.purge_database(own.id).await.unwrap();
    let expected = client.get_database(parse_name("other")).await.unwrap_err();
    for name in ["unused", "own"] {
        assert_eq!(client.get_database(parse_name(name)).await.unwrap_err(), expected);
    }
    let result = client.get_database(own.id).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound));
}

/// The clock is simulated, so these bounds count sequential round trips.
#[tokio::test(start_paused = true)]
async fn create_move_and_delete_take_few_round_trips() {
    let cluster = Cluster::start(2).await;
    let start_time = Instant::now();
    cluster.client.create_database(parse_name("empty"), CreateOptions::default()).await.unwrap();
    assert!(start_time.elapsed() < 8 * STORE_LATENCY, "{:?}", start_time.elapsed());

    let mut counters = cluster.create_counters(1, 0).await;
    let id = counters[0].id;
    let move_database = async {
        cluster.client.move_database(id, get_server_id(1)).await.unwrap();
    };
    let pause = measure_pause(&mut counters, move_database).await;
    assert!(pause < 20 * STORE_LATENCY, "{pause:?}");
    cluster.assert_served_by(&counters[0], 1).await;

    let start_time = Instant::now();
    cluster.client.purge_database(id).await.unwrap();
    assert!(start_time.elapsed() < 14 * STORE_LATENCY, "{:?}", start_time.elapsed());
    let metrics = cluster.get_controller(CONTROLLER).encode_metrics();
    assert!(metrics.contains(r#"requests_total{kind="delete_database",outcome="ok"} 1"#));
}

#[tokio::test(start_paused = true)]
async fn create_resumes_after_a_crash_at_every_step() {
    for step in ["create.before_manifest", "create.before_catalog"] {
        let mut cluster = Cluster::start(1).await;
        let failpoint = cluster.pause_at(step, None);
        let (name, options) = (parse_name("orders"), CreateOptions::default());
        let request = ControllerRequest::CreateDatabase { name: name.clone(), options };
        cluster.run_until_failpoint(request, &failpoint).await;
        let lookup = cluster.client.get_database(name.clone()).await;
        assert_eq!(get_error_code(lookup), Some(ErrorCode::DatabaseNotFound), "{step}");
        cluster.restart_controller().await;
        cluster.wait_until_settled().await;
        cluster.client.open_database(name).await.unwrap().get_status().await.unwrap();
        let mut keys = cluster.store.list_keys("databases/");
        keys.retain(|key| !key.ends_with(".manifest"));
        assert_eq!(keys.len(), 1, "{step}");
    }
}

#[tokio::test(start_paused = true)]
async fn move_resumes_after_a_crash_at_every_step() {
    for step in MOVE_FAILPOINTS {
        let mut cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        cluster.run_until_failpoint(request_move(&counter, 1), &failpoint).await;
        let operations = cluster.client.get_cluster().await.unwrap().operations;
        assert_eq!(operations[0].destination, Some(get_server_id(1)));
        cluster.crash_controller(CONTROLLER);
        // Owner hints lead the client to the database at every step.
        counter.verify().await;
        cluster.start_controller(CONTROLLER).await;
        cluster.wait_until_settled().await;
        cluster.assert_served_by(&counter, 1).await;
        counter.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn move_resumes_after_a_panic_at_every_step() {
    for step in MOVE_FAILPOINTS {
        let cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.panic_at(step);
        cluster.run_until_failpoint(request_move(&counter, 1), &failpoint).await;
        failpoint.release();
        cluster.wait_until_settled().await;
        cluster.assert_served_by(&counter, 1).await;
        counter.verify().await;
    }
}

/// F26.
#[tokio::test(start_paused = true)]
async fn delete_resumes_after_a_crash_at_every_step() {
    for step in ["delete.before_tombstone", "delete.before_catalog", "delete.before_purge"] {
        let mut cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        counter.database.flush().await.unwrap();
        let failpoint = cluster.pause_at(step, None);
        let request = ControllerRequest::create_deletion(counter.id, Some(DeletionMode::Purge));
        if step == "delete.before_purge" {
            cluster.call_controller::<DeletionResult>(CONTROLLER, request).await.unwrap();
            failpoint.wait_until_reached().await;
        } else {
            cluster.run_until_failpoint(request, &failpoint).await;
        }
        cluster.restart_controller().await;
        cluster.wait_until_settled().await;
        cluster.assert_deleted(counter.id).await;
        assert_eq!(get_error_code(counter.increment().await), Some(ErrorCode::DatabaseNotFound));
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_lands_after_the_first_purge_is_removed_within_a_minute() {
    let cluster = Cluster::start(1).await;
    let counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    let start_time = Instant::now();
    cluster.client.purge_database(counter.id).await.unwrap();
    let prefix = get_layer_prefix(counter.id);
    wait_until(async || cluster.store.list_keys(&prefix).is_empty()).await;
    tokio::time::sleep(Duration::from_secs(30)).await;
    cluster.store.set_object(&format!("{prefix}late.delta"), "content");
    cluster.wait_until_settled().await;
    assert!(start_time.elapsed() < Duration::from_secs(60));
    cluster.assert_deleted(counter.id).await;
}
