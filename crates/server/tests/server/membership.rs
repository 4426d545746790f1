use std::time::Duration;

use axum::Router;
use pagestore_bucket::MemoryStore;
use pagestore_commit_log::LogRecovery;
use pagestore_controller::{Controller, ControllerConfig};
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_protocol::{
    CommitRequest, Request, Response,
    control::{
        ControllerRequest, CreateOptions, DatabaseInfo, ReservationReply, ReservationRequest,
        ServerInfo, ServerRequest, ServerState,
    },
};
use pagestore_simulated_node::SimulatedNode;
use pagestore_store_identity::create_cluster;
use pagestore_types::{DatabaseId, ErrorCode, Lsn};
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use crate::support::*;

async fn append_commit(client: &mut TestClient, id: DatabaseId, lsn: u64) {
    let response = client.call(create_open_writer(id)).await;
    let Ok(Response::WriterOpened(writer)) = response else { panic!("{response:?}") };
    let request = CommitRequest { epoch: writer.epoch, ..create_commit_request(id, lsn, 1) };
    assert_eq!(client.call(Request::Commit(request)).await, create_acknowledgement(lsn));
}

struct Cluster {
    network: SimulatedNetwork,
    store: MemoryStore,
}

impl Cluster {
    fn new() -> Self {
        Self { network: SimulatedNetwork::new(0), store: MemoryStore::new() }
    }

    async fn start_controller(&self) -> Controller {
        let node = SimulatedNode::with_host(&self.network, &self.store, "controller");
        create_cluster(&self.store.connect(), &node.environment).await.unwrap();
        let config = ControllerConfig::new("controller:1");
        let controller = node.start_controller(config, |_| Router::new()).await.unwrap();
        controller.wait_until_active().await;
        controller
    }

    /// Starts a server whose first controller address has no listener.
    async fn start_server(&self, id: &str) -> TestServer {
        let environment = Environment::simulated(&self.network, id);
        TestServer::start_in(environment, &format!("{id}:1"), self.store.clone(), |settings| {
            settings.controller_addresses = ["controller:2", "controller:1"].map(Into::into).into();
        })
        .await
    }

    async fn call_controller<T: DeserializeOwned>(&self, request: ControllerRequest) -> T {
        let environment = Environment::simulated(&self.network, "client");
        let stream = environment.network.connect("controller:1").await.unwrap();
        let mut client = TestClient::connect(stream, ADMIN_TOKEN).await.unwrap();
        client.call(Request::Controller(Box::new(request))).await.unwrap().decode_json().unwrap()
    }

    async fn create_database(&self, node: &TestServer) -> DatabaseId {
        let server = Some(node.server.get_address().id.clone());
        let options = CreateOptions { server, ..CreateOptions::default() };
        let request = ControllerRequest::CreateDatabase { name: "a".parse().unwrap(), options };
        let id = self.call_controller::<DatabaseInfo>(request).await.id;
        let mut client = node.connect().await;
        append_commit(&mut client, id, 1).await;
        id
    }
}

async fn wait_until_healthy(node: &TestServer) {
    while !node.get_http("/health").await.starts_with("HTTP/1.1 200") {
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn server_registers_reports_load_and_serves_without_a_controller() {
    let cluster = Cluster::new();
    let node = cluster.start_server("server-0").await;
    assert!(node.get_http("/health").await.starts_with("HTTP/1.1 503"));
    let controller = cluster.start_controller().await;
    wait_until_healthy(&node).await;
    let id = cluster.create_database(&node).await;
    let mut client = node.connect().await;
    for _ in 0..30 {
        client.call(create_read(id, 1, [0])).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    let servers: Vec<ServerInfo> = cluster.call_controller(ControllerRequest::ListServers).await;
    assert_eq!(servers[0].load.attached_database_count, 1);
    assert!((8..=11).contains(&servers[0].load.total.reads_per_s), "{:?}", servers[0].load);

    drop(controller);
    sleep(Duration::from_secs(60)).await;
    append_commit(&mut client, id, 2).await;
    assert!(node.get_http("/health").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test(start_paused = true)]
async fn shutdown_moves_databases_to_another_server() {
    let cluster = Cluster::new();
    let _controller = cluster.start_controller().await;
    let (first, second) =
        (cluster.start_server("server-0").await, cluster.start_server("server-1").await);
    wait_until_healthy(&first).await;
    wait_until_healthy(&second).await;
    let id = cluster.create_database(&first).await;
    first.server.shut_down().await;
    assert!(second.server.get_engine().get_attachment(id).is_some());
    assert_pages(second.connect().await.call(create_read(id, 1, [0])).await, 1, [0]);
}

#[tokio::test(start_paused = true)]
async fn idle_server_learns_from_a_heartbeat_that_it_is_fenced() {
    let cluster = Cluster::new();
    let _controller = cluster.start_controller().await;
    let mut nodes = Vec::new();
    for id in ["server-0", "server-1", "server-2"] {
        nodes.push(cluster.start_server(id).await);
        wait_until_healthy(nodes.last().unwrap()).await;
    }
    cluster.create_database(&nodes[0]).await;
    sleep(Duration::from_secs(30)).await;
    cluster.store.set_disconnected("server-0", true);
    cluster.network.partition_hosts("server-0", "controller");
    assert!(timeout(Duration::from_secs(30), nodes[0].server.wait_until_fenced()).await.is_err());
    cluster.network.heal_all();
    timeout(Duration::from_secs(10), nodes[0].server.wait_until_fenced()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn idle_server_learns_from_the_store_that_it_is_fenced() {
    let cluster = Cluster::new();
    let _controller = cluster.start_controller().await;
    let mut nodes = Vec::new();
    for id in ["server-0", "server-1", "server-2"] {
        nodes.push(cluster.start_server(id).await);
        wait_until_healthy(nodes.last().unwrap()).await;
    }
    cluster.create_database(&nodes[0]).await;
    sleep(Duration::from_secs(30)).await;
    cluster.network.partition_hosts("server-0", "controller");
    let wait_for_failover = async {
        let list_servers =
            || cluster.call_controller::<Vec<ServerInfo>>(ControllerRequest::ListServers);
        while list_servers().await[0].state != ServerState::Down {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(30), wait_for_failover).await.unwrap();
    timeout(Duration::from_secs(10), nodes[0].server.wait_until_fenced()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn former_owner_refuses_a_reservation() {
    let cluster = Cluster::new();
    let controller = cluster.start_controller().await;
    let (node, id, mut client) = start_owner(&cluster).await;
    let holder_id = 1;
    let request = ReservationRequest {
        holder_id,
        previous_lsn: Lsn(1),
        duration_ms: 1000,
        transaction: None,
    };
    let create_request = || create_control(id, ServerRequest::ReserveCommit(request));
    let reply = client.call(create_request()).await.unwrap();
    assert!(reply.decode_json::<ReservationReply>().unwrap().outcome.is_granted);

    // The server has not noticed the seal when it gets the request.
    drop(controller);
    let environment = Environment::simulated(&cluster.network, "successor");
    let recovery = LogRecovery::new(cluster.store.connect(), environment);
    recovery.seal(recovery.list_logs().await.unwrap()[0]).await.unwrap();
    assert!(client.call(create_request()).await.unwrap_err().is_retryable());
    node.server.wait_until_fenced().await;
}

/// Returns a server that the controller has accepted, with a database and a client of it.
async fn start_owner(cluster: &Cluster) -> (TestServer, DatabaseId, TestClient) {
    let node = cluster.start_server("server-0").await;
    wait_until_healthy(&node).await;
    let (id, client) = (cluster.create_database(&node).await, node.connect().await);
    (node, id, client)
}

#[tokio::test(start_paused = true)]
async fn server_refuses_reads_only_while_nobody_has_confirmed_it_for_30_seconds() {
    for (reaches_store, reaches_controller) in [(false, false), (true, false), (false, true)] {
        let cluster = Cluster::new();
        let controller = cluster.start_controller().await;
        let (_node, id, mut client) = start_owner(&cluster).await;
        let _controller = reaches_controller.then_some(controller);
        cluster.store.set_disconnected("server-0", !reaches_store);
        for elapsed_s in 0..100 {
            let outcome = client.call(create_read(id, 1, [0])).await;
            match elapsed_s {
                30..=31 => {}
                32.. if !reaches_store && !reaches_controller => {
                    assert_error(outcome, ErrorCode::Unavailable, "confirmed");
                }
                _ => assert_pages(outcome, 1, [0]),
            }
            sleep(Duration::from_secs(1)).await;
        }
        cluster.store.set_disconnected("server-0", false);
        sleep(Duration::from_secs(10)).await;
        assert_pages(client.call(create_read(id, 1, [0])).await, 1, [0]);
    }
}

/// During a suspension of the machine, only the wall clock advances.
#[tokio::test(start_paused = true)]
async fn server_answers_after_a_suspension_of_its_machine_only_once_it_is_confirmed() {
    let cluster = Cluster::new();
    let controller = cluster.start_controller().await;
    let (_node, id, mut client) = start_owner(&cluster).await;
    drop(controller);
    sleep(Duration::from_secs(1)).await;
    cluster.store.set_disconnected("server-0", true);
    cluster.network.shift_wall_clock("server-0", 60_000);
    let request_id = client.send(create_read(id, 1, [0])).await;
    let outcome = timeout(Duration::from_secs(20), client.receive(request_id)).await;
    assert!(!matches!(outcome, Ok(Ok(_))), "the server has returned a page");

    cluster.store.set_disconnected("server-0", false);
    sleep(Duration::from_secs(10)).await;
    assert_pages(client.call(create_read(id, 1, [0])).await, 1, [0]);
    // A clock that is set forward costs a healthy server one check of its log.
    cluster.network.shift_wall_clock("server-0", 3_600_000);
    for _ in 0..20 {
        let read = timeout(Duration::from_secs(1), client.call(create_read(id, 1, [0])));
        assert_pages(read.await.unwrap(), 1, [0]);
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn server_that_restarts_without_a_controller_enforces_the_default_limits() {
    for is_down_during_change in [false, true] {
        check_default_limits_after_restart(is_down_during_change).await;
    }
}

async fn check_default_limits_after_restart(is_down_during_change: bool) {
    let cluster = Cluster::new();
    let start_server = || {
        let environment = Environment::simulated(&cluster.network, "server-0");
        TestServer::start_in(environment, "server-0:1", cluster.store.clone(), |settings| {
            settings.controller_addresses = vec!["controller:1".into()];
            settings.store_location = Some("bucket".into());
        })
    };
    let (controller, node) = (cluster.start_controller().await, start_server().await);
    wait_until_healthy(&node).await;
    let id = cluster.create_database(&node).await;
    let set_default_limit = async |max_size_bytes: u64| {
        let update = serde_json::json!({"limits": {"max_size_bytes": max_size_bytes}});
        let update = serde_json::from_value(update).unwrap();
        let request = ControllerRequest::UpdateDefaults { update };
        cluster.call_controller::<serde::de::IgnoredAny>(request).await;
    };
    set_default_limit(1 << 30).await;
    sleep(Duration::from_secs(5)).await;
    let mut running_node = Some(node);
    if let Some(node) = running_node.take_if(|_| is_down_during_change) {
        node.server.shut_down().await;
    }
    set_default_limit(1 << 20).await;
    if let Some(node) = running_node {
        // The controller's sweep keeps the record.
        sleep(Duration::from_secs(600)).await;
        drop(controller);
        node.server.shut_down().await;
    } else {
        drop(controller);
    }
    sleep(Duration::from_secs(1)).await;

    let node = start_server().await;
    let status = node.connect().await.call(Request::GetStatus { database_id: id }).await.unwrap();
    let status: pagestore_types::DatabaseStatus = status.decode_json().unwrap();
    assert_eq!(status.limits.max_size_bytes, Some(1 << 20), "{is_down_during_change}");
}

#[tokio::test(start_paused = true)]
async fn queued_reads_end_with_the_confirmation_of_their_server() {
    let cluster = Cluster::new();
    let controller = cluster.start_controller().await;
    let (_node, id, mut client) = start_owner(&cluster).await;
    drop(controller);
    cluster.store.set_disconnected("server-0", true);
    let request_ids = client.send_batch((0..20).map(|_| create_read(id, 1, [0; 128]))).await;
    sleep(Duration::from_secs(35)).await;
    let mut served_count = 0;
    for request_id in request_ids {
        match client.receive(request_id).await {
            Ok(_) => served_count += 1,
            outcome => assert_error(outcome, ErrorCode::Unavailable, "confirmed"),
        }
    }
    assert!(served_count <= 2, "{served_count} reads were served");
}

#[tokio::test(start_paused = true)]
async fn wait_for_changes_is_refused_if_the_lease_expires_meanwhile() {
    let cluster = Cluster::new();
    let controller = cluster.start_controller().await;
    let (_node, id, mut client) = start_owner(&cluster).await;
    drop(controller);
    cluster.store.set_disconnected("server-0", true);
    let create_request = |timeout_ms| {
        let request = serde_json::json!({
            "type": "read_changes", "after_lsn": 1, "after_epoch": null, "timeout_ms": timeout_ms, "may_lag": true,
        });
        create_control(id, serde_json::from_value(request).unwrap())
    };
    client.call(create_request(10_000)).await.unwrap();
    assert_error(client.call(create_request(60_000)).await, ErrorCode::Unavailable, "confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_hold_outlasts_an_outage_in_which_the_server_loses_its_lease() {
    for is_renewed_in_outage in [true, false] {
        let cluster = Cluster::new();
        let controller = cluster.start_controller().await;
        let (_node, id, mut client) = start_owner(&cluster).await;
        let create_hold = |duration_s| {
            create_control(id, ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn(1), duration_s })
        };
        client.call(create_hold(60)).await.unwrap();
        append_commit(&mut client, id, 2).await;
        for request in [ServerRequest::Flush, ServerRequest::SetRetention { retention_s: Some(1) }]
        {
            client.call(create_control(id, request)).await.unwrap();
        }
        drop(controller);
        cluster.store.set_disconnected("server-0", true);
        sleep(Duration::from_secs(40)).await;
        if is_renewed_in_outage {
            client.send(create_hold(600)).await;
        }
        sleep(Duration::from_secs(60)).await;
        cluster.store.set_disconnected("server-0", false);
        // The other renewal has not reached the server, and its client repeats it.
        sleep(Duration::from_secs(if is_renewed_in_outage { 60 } else { 8 })).await;
        client.call(create_hold(600)).await.unwrap();
    }
}
