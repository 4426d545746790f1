//! A cluster serves only from its own, current object store.

use pagestore_local_cluster::Role;

use crate::support::{TestCluster, expect_failure, wait_until};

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
        std::fs::create_dir_all(object_server.get_data_directory().join("pagestore")).unwrap();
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
