//! Nodes and clients that use another store, a copy of the store, or another process's server id.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::MemoryStore;
use pagestore_client::{Client, ClientConfig, VersionQuery};
use pagestore_log_server::LogServerSettings;
use pagestore_platform::Environment;
use pagestore_protocol::{
    Connection,
    control::{
        ControllerRequest, DatabaseInfo, Heartbeat, HeartbeatReply, LogServerInfo,
        LogServerRequest, ServerRequest, ServerState,
    },
};
use pagestore_types::{ApiError, ErrorCode, LogId, Lsn, ServerAddress};
use tokio::time::sleep;

use crate::{branches::add_value, harness::*};

const COPY_CONTROLLER: &str = "copy-controller";

pub fn copy_store(store: &MemoryStore) -> MemoryStore {
    let copy = MemoryStore::new();
    for key in store.list_keys("") {
        copy.set_object(&key, store.get_object(&key).unwrap());
    }
    copy
}

/// Returns a cluster without servers, on a copy of the store and on the same network.
async fn start_copy(cluster: &Cluster, host: &'static str) -> Cluster {
    let mut copy = Cluster::with_parts(cluster.network.clone(), copy_store(&cluster.store));
    let environment = Environment::simulated(&cluster.network, "client");
    let config =
        ClientConfig { environment, ..ClientConfig::new(&format!("{host}:1"), ADMIN_TOKEN) };
    copy.client = Client::new(config).unwrap();
    copy.store_location = "copy";
    copy.start_controller(host).await;
    copy.get_controller(host).wait_until_active().await;
    copy
}

#[track_caller]
fn assert_names_store_mismatch<T>(result: Result<T, ApiError>) {
    let message = result.err().expect("the request must be refused").message;
    assert!(message.contains("use different object stores"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn a_controller_on_a_copy_of_the_store_leaves_the_original_untouched() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let processes = cluster.list_processes().await;
    let copy = start_copy(&cluster, COPY_CONTROLLER).await;

    let lookup = ControllerRequest::create_lookup(counter.id);
    let route = copy.call_controller::<DatabaseInfo>(COPY_CONTROLLER, lookup).await;
    let created = copy.client.create_database(parse_name("orders"), Default::default()).await;
    let moved = copy.client.move_database(counter.id, get_server_id(1)).await;
    let deleted = copy.client.purge_database(counter.id).await;
    counter.verify().await;
    cluster.assert_served_by(&counter, 0).await;
    assert_eq!(cluster.list_processes().await, processes);
    assert_names_store_mismatch(route);
    assert_names_store_mismatch(created);
    assert!(moved.is_err() && deleted.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_server_refuses_a_client_whose_route_is_from_a_copy() {
    let cluster = Cluster::start(1).await;
    let _copy = start_copy(&cluster, COPY_CONTROLLER).await;
    let (environment, token) =
        (Environment::simulated(&cluster.network, "client"), ADMIN_TOKEN.into());
    let connect_with_route_from = async |host| {
        let controller_id = cluster.connect(host).await.unwrap().get_peer_id();
        Connection::connect_with_process_id(&environment, "server-0:1", &token, controller_id).await
    };
    connect_with_route_from(CONTROLLER).await.unwrap();
    assert_names_store_mismatch(connect_with_route_from(COPY_CONTROLLER).await);
}

/// Starts a server whose location differs from that of every other node.
fn start_located_server(cluster: &mut Cluster, index: usize, host: &str, controller: &str) {
    cluster.start_server_with(index, |options| {
        options.host = host.into();
        options.settings.store_location = Some(format!("store of server {index}"));
        options.settings.controller_addresses = vec![format!("{controller}:1")];
    });
}

#[tokio::test(start_paused = true)]
async fn a_client_refuses_a_server_on_a_copy_that_has_taken_over_an_address() {
    for is_controller_running in [true, false] {
        let mut cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let info = cluster.client.get_database(counter.id).await.unwrap();
        let create_client = || create_client(&cluster.network, ADMIN_TOKEN);
        let mut readers = vec![create_client().reopen_database(&counter.database)];
        readers
            .extend(is_controller_running.then(|| create_client().open_database_from_info(info)));
        let mut copy = start_copy(&cluster, COPY_CONTROLLER).await;
        cluster.terminate_server(0).await;
        start_located_server(&mut copy, 2, "server-0", COPY_CONTROLLER);
        let copied = copy.client.open_database(counter.id).await.unwrap();
        copied.get_status().await.unwrap();
        if !is_controller_running {
            cluster.crash_controller(CONTROLLER);
        }

        assert_eq!(counter.increment().await.is_ok(), is_controller_running);
        assert_eq!(copied.get_status().await.unwrap().durable_lsn, Lsn(1));
        for reader in readers {
            let durable_lsn = reader.get_status().await.ok().map(|status| status.durable_lsn);
            assert_eq!(durable_lsn, is_controller_running.then_some(Lsn(2)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_needs_no_controller_to_recognize_servers_with_other_endpoints() {
    let mut cluster = Cluster::new().start_nodes(0).await;
    (0..2).for_each(|index| {
        start_located_server(&mut cluster, index, get_server_id(index).as_str(), CONTROLLER);
    });
    sleep(Duration::from_secs(1)).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let operator = create_client(&cluster.network, ADMIN_TOKEN);
    operator.move_database(counter.id, get_server_id(1)).await.unwrap();
    cluster.crash_controller(CONTROLLER);
    counter.verify().await;
    cluster.kill_server(1).await;
    start_located_server(&mut cluster, 1, "server-1", CONTROLLER);
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_deletion_without_a_process_id_is_refused() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let (id, connection) = (counter.id, cluster.connect("server-0").await.unwrap());
    let deletion = connection.call_server::<()>(id, ServerRequest::Delete, Duration::from_secs(10));
    assert_eq!(get_error_code(deletion.await), Some(ErrorCode::PermissionDenied));
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_servers_of_its_own_is_an_independent_cluster() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let mut copy = start_copy(&cluster, COPY_CONTROLLER).await;
    counter.verify().await;
    copy.start_server_with(1, |options| {
        options.settings.controller_addresses = vec![format!("{COPY_CONTROLLER}:1")];
    });
    let database = copy.client.open_database(counter.id).await.unwrap();
    assert_eq!(database.get_status().await.unwrap().durable_lsn, Lsn(1));

    // The manifest of the copy now names the original's server, and so does the refusal of its own.
    let successor = Some(counter.database.get_server());
    copy.call_server(1, counter.id, ServerRequest::Release { successor, has_read_period: false })
        .await
        .unwrap();
    assert_eq!(database.get_status().await.unwrap().durable_lsn, Lsn(1));
    copy.client.purge_database(counter.id).await.unwrap();
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_controller_on_a_copy_fences_no_server_that_reaches_it() {
    let mut cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let processes = cluster.list_processes().await;
    let mut copy = start_copy(&cluster, STANDBY).await;
    copy.start_server(1);
    copy.wait_for_state(0, ServerState::Down).await;
    cluster.crash_controller(CONTROLLER);
    sleep(Duration::from_secs(10)).await;
    counter.verify().await;
    cluster.start_controller(CONTROLLER).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn a_server_on_another_store_is_refused_and_serves_nothing() {
    for is_copy in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let store = if is_copy { copy_store(&cluster.store) } else { MemoryStore::new() };
        // One server is new. The other replaces the owner, at the address that the client has.
        cluster.kill_server(0).await;
        for index in [0, 2] {
            cluster.start_server_with(index, |options| options.store = store.clone());
        }
        counter.verify().await;
        cluster.assert_served_by(&counter, 1).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.list_database_counts().await, [0, 1]);
        assert_names_store_mismatch(cluster.call_server(2, counter.id, ServerRequest::Flush).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_without_a_process_id_is_refused_unless_its_log_is_in_the_store() {
    let cluster = Cluster::start(1).await;
    let server = ServerAddress { id: get_server_id(1), address: "server-1:1".into() };
    let request = ControllerRequest::Heartbeat(Heartbeat::new(server, LogId(1)));
    assert_names_store_mismatch(
        cluster.call_controller::<HeartbeatReply>(CONTROLLER, request).await,
    );
    assert_eq!(cluster.list_database_counts().await, [0]);
}

#[tokio::test(start_paused = true)]
async fn lost_process_markers_are_stored_again() {
    let mut cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.store.list_keys("processes/").iter().for_each(|key| cluster.store.remove_object(key));
    cluster.start_server(1);
    wait_until(async || cluster.list_database_counts().await == [1, 0]).await;
    cluster.restart_controller().await;
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_resumed_process_with_the_id_of_its_replacement_gets_no_database() {
    let mut cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.network.set_paused("server-0", true);
    cluster.set_store_disconnected(0, true);
    cluster.start_server_with(1, |options| options.settings.id = get_server_id(0));
    counter.verify().await;
    // The replacement can serve before it is listed as active.
    sleep(Duration::from_secs(2)).await;
    let processes = cluster.list_processes().await;
    cluster.network.set_paused("server-0", false);
    cluster.set_store_disconnected(0, false);

    for has_controller in [true, false] {
        sleep(Duration::from_secs(60)).await;
        assert_eq!(
            cluster.store.list_keys("logs/").iter().filter(|key| key.ends_with("/header")).count(),
            3
        );
        if !has_controller {
            cluster.crash_controller(CONTROLLER);
            cluster.kill_server(0).await;
            cluster.start_server(0);
            sleep(Duration::from_secs(5)).await;
        }
        let result = cluster.call_server(0, counter.id, ServerRequest::Flush).await;
        assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable), "{has_controller}");
        counter.verify().await;
    }
    cluster.start_controller(CONTROLLER).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn a_lookup_through_a_copy_names_the_cause_of_its_timeout() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let copy = start_copy(&cluster, COPY_CONTROLLER).await;
    assert_names_store_mismatch(copy.client.open_database(parse_name("orders")).await);
}

#[tokio::test(start_paused = true)]
async fn a_controller_on_a_copy_cannot_drain_a_log_server_that_reaches_it() {
    let mut cluster = Cluster::start(0).await;
    let _copy = start_copy(&cluster, COPY_CONTROLLER).await;
    let settings = LogServerSettings {
        controller_addresses: [CONTROLLER, COPY_CONTROLLER].map(|host| format!("{host}:1")).into(),
        ..create_log_server_settings("log-server")
    };
    let drain =
        ControllerRequest::LogServer(LogServerRequest::Drain { server: settings.id.clone() });
    let node = cluster.create_node("log-server");
    let _log_server = node.start_log_server(settings, Arc::default()).await.unwrap();
    cluster.crash_controller(CONTROLLER);
    sleep(Duration::from_secs(10)).await;
    cluster.call_controller::<LogServerInfo>(COPY_CONTROLLER, drain.clone()).await.unwrap_err();

    cluster.store.list_keys("processes/").iter().for_each(|key| cluster.store.remove_object(key));
    cluster.start_controller(CONTROLLER).await;
    sleep(Duration::from_secs(20)).await;
    cluster.call_controller::<LogServerInfo>(CONTROLLER, drain).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_route_of_a_former_controller_works_after_its_marker_is_removed() {
    let mut cluster = Cluster::start(0).await;
    let former_id = cluster.connect(CONTROLLER).await.unwrap().get_peer_id();
    for index in 0..3000 {
        cluster.store.set_object(&format!("processes/{}", LogId(index)), "");
    }
    cluster.restart_controller().await;
    wait_until(async || cluster.store.list_keys("processes/").is_empty()).await;
    assert!(cluster.store.get_object("process-list").unwrap().len() < 20_000);

    cluster.start_server(0);
    sleep(Duration::from_secs(1)).await;
    cluster.crash_controller(CONTROLLER);
    let (environment, token) =
        (Environment::simulated(&cluster.network, "client"), ADMIN_TOKEN.into());
    Connection::connect_with_process_id(&environment, "server-0:1", &token, former_id)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_controller_on_an_empty_store_denies_no_database_and_names_the_cause() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let mut empty = Cluster::with_parts(cluster.network.clone(), MemoryStore::new());
    empty.initializes_store = false;
    empty.start_controller(STANDBY).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(empty.store.list_keys(""), [""; 0]);
    let lookup = ControllerRequest::create_lookup(counter.id);
    let error = empty.call_controller::<DatabaseInfo>(STANDBY, lookup).await.unwrap_err();
    assert!(error.is_retryable() && error.message.contains("s3_endpoints"), "{error}");

    let create_client = || {
        let environment = Environment::simulated(&cluster.network, "client");
        let urls = format!("{STANDBY}:1,{CONTROLLER}:1");
        Client::new(ClientConfig { environment, ..ClientConfig::new(&urls, ADMIN_TOKEN) }).unwrap()
    };
    create_client().open_database(parse_name("orders")).await.unwrap();
    assert_eq!(create_client().list_all_databases(false).await.unwrap().len(), 1);
    counter.verify().await;
    create_client().delete_database(parse_name("orders")).await.unwrap();
    assert!(cluster.client.get_database(counter.id).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_change_feed_notices_a_restored_store_and_waits_through_a_new_epoch() {
    let mut cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    let copy = copy_store(&cluster.store);
    add_value(&database, 0..1, 1, 2).await;
    let lsn = database.read_changes(Lsn::ZERO, Duration::ZERO).await.unwrap().lsn;
    let (timeout, start_time) = (Duration::from_secs(5), tokio::time::Instant::now());
    let open_writer = async {
        sleep(timeout / 2).await;
        database.open_writer().await.unwrap()
    };
    let changes = futures::join!(database.read_changes(lsn, timeout), open_writer).0.unwrap();
    assert!(changes.pages == Some(Vec::new()) && start_time.elapsed() >= timeout);

    cluster.kill_server(0).await;
    cluster.crash_controller(CONTROLLER);
    cluster.store.list_keys("").iter().for_each(|key| cluster.store.remove_object(key));
    for key in copy.list_keys("") {
        cluster.store.set_object(&key, copy.get_object(&key).unwrap());
    }
    cluster.start_controller(CONTROLLER).await;
    cluster.start_server(0);
    let restored = cluster.client.open_database(database.get_id()).await.unwrap();
    for _ in 0..3 {
        add_value(&restored, 1..2, 1, 2).await;
    }
    // A rewind reads the changes too, which must not replace the version of the feed.
    database.rewind_to_version(VersionQuery::Lsn(Lsn(3))).await.unwrap();
    assert_eq!(database.read_changes(lsn, Duration::ZERO).await.unwrap().pages, None);
}
