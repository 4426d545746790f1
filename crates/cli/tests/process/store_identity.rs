//! A cluster serves only from its own, current object store.

use std::{
    fs, io,
    path::Path,
    process::Command,
    sync::{Arc, Mutex},
};

use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_local_cluster::{ClusterError, Node, ProxyStream, Role, TcpProxy};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tokio::io::AsyncReadExt;

use crate::support::{Api, TestCluster, expect_failure, wait_until};

#[tokio::test]
async fn only_cluster_init_creates_a_cluster() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    let first_result = cluster.run_json_command("cluster init").await;
    assert_eq!(first_result["is_created"], false);
    let nodes @ [controller, server, object_server] =
        [Role::Controller, Role::Server, Role::ObjectServer]
            .map(|role| cluster.processes.get_node(role, 0));
    for node in nodes {
        node.kill().await.unwrap();
        node.erase_disk().unwrap();
    }
    if std::env::var_os("MINIO").is_some() {
        fs::create_dir_all(object_server.get_data_directory().join("pagestore")).unwrap();
    }
    object_server.start().await.unwrap();
    server.spawn_process().unwrap();
    controller.start().await.unwrap();
    wait_until("the server waits for a cluster", async || {
        server.read_log_tail().contains("pagestore cluster init").then_some(())
    })
    .await;
    assert_eq!(cluster.get("/health").await["status"], "uninitialized");
    expect_failure(
        &mut cluster.create_command("db create a --timeout 1s"),
        "pagestore cluster init",
    )
    .await;

    let result = cluster.run_json_command("cluster init").await;
    assert_eq!(result["is_created"], true);
    assert_ne!(result["cluster_id"], first_result["cluster_id"]);
    server.wait_until_healthy().await.unwrap();
    cluster.create_database("a", "server-0").await;
    assert_eq!(cluster.run_json_command("cluster init").await["cluster_id"], result["cluster_id"]);
    cluster.increment_counter("a", 1).await;
}

async fn start_with_log_servers() -> TestCluster {
    let cluster =
        TestCluster::start_with(2, |config| config.log_servers = vec![Default::default(); 3]).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.run_command("db flush a").await;
    cluster
}

fn replace_directory(source: &Path, destination: &Path) {
    drop(fs::remove_dir_all(destination));
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

/// Waits until the sentinel file of `node` covers everything that has been acknowledged.
async fn wait_for_sentinel_file(node: &Node) {
    let read_file = || fs::read(node.get_data_directory().join("store-sentinel-0")).unwrap();
    for _ in 0..3 {
        let content = read_file();
        wait_until("a write of the sentinel file", async || (read_file() != content).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn a_power_loss_needs_no_operator_and_an_older_copy_does() {
    let (cluster, copy) = (start_with_log_servers().await, tempfile::tempdir().unwrap());
    cluster.kill_all_nodes().await;
    replace_directory(cluster.get_object_directory(), copy.path());
    cluster.start_all_nodes().await;
    assert_eq!(cluster.run_json_command("cluster accept-store").await["was_confirmed"], true);
    cluster.increment_counter("a", 2).await;
    wait_for_sentinel_file(cluster.processes.get_server(0)).await;

    cluster.kill_all_nodes().await;
    replace_directory(copy.path(), cluster.get_object_directory());
    let result = cluster.processes.start_stopped_nodes(false).await;
    assert!(matches!(result, Err(ClusterError::UnconfirmedStore(_))), "{result:?}");
    assert_eq!(cluster.get("/health").await["status"], "unconfirmed");
    expect_failure(&mut cluster.create_command("db show a --timeout 1s"), "accept-store").await;
    let output = cluster.run_command("cluster accept-store").await;
    assert!(
        output.contains("Accepted") && output.contains("a controller last used it"),
        "{output}"
    );
    cluster.assert_counter("a", 1).await;
    cluster.increment_counter("a", 2).await;
}

#[tokio::test]
async fn a_late_veto_makes_every_running_node_wait() {
    let (cluster, copy) = (start_with_log_servers().await, tempfile::tempdir().unwrap());
    let late_server = cluster.processes.get_server(1);
    let nodes = cluster.processes.get_nodes();
    cluster.kill_all_nodes().await;
    for node in nodes {
        replace_directory(node.get_data_directory(), &copy.path().join(node.get_id()));
    }
    cluster.start_all_nodes().await;
    wait_for_sentinel_file(late_server).await;
    cluster.kill_all_nodes().await;

    // Everything goes back, and the late server first starts with its old file.
    let path = late_server.get_data_directory().join("store-sentinel-0");
    let newer_file = fs::read(&path).unwrap();
    for node in nodes {
        replace_directory(&copy.path().join(node.get_id()), node.get_data_directory());
    }
    cluster.start_all_nodes().await;
    late_server.kill().await.unwrap();
    fs::write(path, newer_file).unwrap();
    late_server.spawn_process().unwrap();
    for node in nodes.iter().filter(|node| node.get_role() != Role::ObjectServer) {
        let url = format!("{}/health", node.get_url());
        wait_until("the node reports the veto", async || {
            let text = cluster.http_client.get(&url).send().await.ok()?.text().await.ok()?;
            text.contains("server server-1 vetoes").then_some(())
        })
        .await;
    }
    cluster.run_command("cluster accept-store").await;
    cluster.increment_counter("a", 2).await;
}

/// Renames a response header, so that nodes keep sentinels, as they do on a third-party store.
async fn hide_write_sequence(mut stream: ProxyStream<'_>) -> io::Result<()> {
    let (name, mut buffer) = (b"x-pagestore-write-sequence", Vec::with_capacity(1 << 16));
    while !stream.carries_requests && stream.reader.read_buf(&mut buffer).await? > 0 {
        if let Some(offset) = buffer.windows(name.len()).position(|bytes| bytes == name) {
            buffer[offset] = b'y';
        }
        stream.write_bytes(&buffer).await?;
        buffer.clear();
    }
    stream.forward_bytes().await
}

/// A load balancer that checks `/health` sends a standby no heartbeat before its takeover.
#[tokio::test]
async fn a_standby_without_heartbeats_takes_over_after_a_server_has_lost_its_sentinels() {
    let proxies = Arc::new(Mutex::new(Vec::new()));
    let cluster = TestCluster::start_with(2, |config| {
        config.controllers.push(Default::default());
        let proxies = proxies.clone();
        config.link_hook = Some(Arc::new(move |link| {
            let target_address = link.target_address.clone();
            let proxy = match link.target_role {
                Role::ObjectServer => TcpProxy::start_with_forwarder(target_address, |stream| {
                    Box::pin(hide_write_sequence(stream))
                }),
                _ => TcpProxy::start(target_address),
            }?;
            let address = proxy.address.clone();
            proxies.lock().unwrap().push((link, proxy));
            Ok(address)
        }));
    })
    .await;
    let (processes, secrets) = (&cluster.processes, cluster.processes.get_secrets());
    let [controller, standby] = [0, 1].map(|index| processes.get_node(Role::Controller, index));
    let proxies = std::mem::take(&mut *proxies.lock().unwrap());
    let standby_links = proxies.iter().filter(|(link, _)| {
        link.node_id.starts_with("server-") && link.target_address == standby.get_address()
    });
    assert_eq!(standby_links.clone().count(), 2);
    standby.kill().await.unwrap();
    standby_links.clone().for_each(|(_, proxy)| proxy.partition_link(true, true));
    standby.start().await.unwrap();
    let health = cluster.http_client.get(format!("{}/health", standby.get_url())).send().await;
    assert_eq!(health.unwrap().status(), 503);
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;

    let url = processes.get_node(Role::ObjectServer, 0).get_url();
    let config = BucketConfig::new(url, &secrets.access_key_id, &secrets.secret_access_key);
    let (bucket, server) = (Bucket::connect(&config).unwrap(), processes.get_server(1));
    server.kill().await.unwrap();
    let other_ids = bucket.list_directories("sentinels/").await.unwrap();
    server.start().await.unwrap();
    wait_for_sentinel_file(server).await;
    server.kill().await.unwrap();
    let objects = bucket.list("sentinels/").await.unwrap();
    let mut keys = Vec::from_iter(objects.into_iter().map(|object| object.key));
    keys.retain(|key| !other_ids.iter().any(|id| key.contains(id)));
    assert!(!keys.is_empty());
    bucket.delete(&keys).await.unwrap();

    server.spawn_process().unwrap();
    controller.kill().await.unwrap();
    standby.wait_until_healthy().await.unwrap();
    standby_links.for_each(|(_, proxy)| proxy.heal_link(true));
    let api = Api::new(&standby.get_url(), processes.get_admin_token());
    assert_eq!(api.get("/health").await["status"], "ok");
    api.assert_counter("a", 1).await;
    server.wait_until_healthy().await.unwrap();
    processes.wait_until_registered(server).await.unwrap();
}

#[tokio::test]
async fn a_server_without_free_descriptors_renews_its_sentinel_file() {
    let cluster = TestCluster::start(1).await;
    let server = cluster.processes.get_server(0);
    let path = server.get_data_directory().join("store-sentinel-0");
    let wait_for_write = async || {
        let content = fs::read(&path).unwrap_or_default();
        let has_changed = async || fs::read(&path).ok().filter(|it| *it != content);
        wait_until("the sentinel file is written", has_changed).await;
    };
    wait_for_write().await;
    let pid = Pid::from_raw(server.get_pid().unwrap() as i32);
    prlimit(pid, Resource::Nofile, Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) })
        .unwrap();
    for _ in 0..2 {
        wait_for_write().await;
    }
}
