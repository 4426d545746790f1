//! A process uses only a data directory that was created for its role.

use std::fs;

use pagestore_local_cluster::Role;

use crate::support::{EXECUTABLE, TestCluster, create_command, expect_failure, list_files};

#[tokio::test]
async fn directory_with_unrelated_files_is_refused_and_unchanged() {
    // It stands in for the controller and the store, and never answers.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server = format!(
        "server --id a --listen 127.0.0.1:0 --controller {url} --s3-endpoints {url} \
         --s3-access-key-id a --reactor-count 1"
    );
    let object_server = "object-server --listen 127.0.0.1:0 --access-key-id a";
    let attachment = format!("attachments/{}", "a".repeat(32));
    let cases = [
        (&*server, "notes.txt"),
        (&server, &format!("{attachment}/invoice.pdf")),
        (&server, &format!("{attachment}-{}-1/invoice.pdf", "b".repeat(16))),
        (&server, "pagestore-object-server.marker"),
        (object_server, "lock"),
        (object_server, "objects/0000000000000001"),
        ("dev --port 0 --tls", "tls/node-key.pem"),
        ("dev --port 0", "cluster.lock"),
    ];
    for (arguments, file_name) in cases {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(file_name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "content").unwrap();
        let mut command = create_command(arguments);
        for name in ["ADMIN_TOKEN", "SECRET_ACCESS_KEY", "S3_SECRET_ACCESS_KEY"] {
            command.env(format!("PAGESTORE_{name}"), "0123456789abcdef".repeat(3));
        }
        expect_failure(command.arg("--data-dir").arg(directory.path()), "was not created by").await;
        assert_eq!(fs::read_to_string(&path).unwrap(), "content");
        assert_eq!(list_files(directory.path()), [path]);
    }
}

#[tokio::test]
async fn directories_without_a_marker_are_recognized_by_their_layout() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.run_command("db flush a").await;
    for role in [Role::Server, Role::ObjectServer] {
        let node = cluster.processes.get_node(role, 0);
        let marker_path = node.get_data_directory().join(format!("pagestore-{role}.marker"));
        node.kill().await.unwrap();
        fs::remove_file(&marker_path).unwrap();
        node.start().await.unwrap();
        assert!(marker_path.exists());
    }
    cluster.assert_counter("a", 1).await;
}

#[tokio::test]
async fn a_server_does_not_follow_its_store_into_a_new_cluster() {
    let cluster = TestCluster::start(1).await;
    let [controller, server, object_server] = [Role::Controller, Role::Server, Role::ObjectServer]
        .map(|role| cluster.processes.get_node(role, 0));
    for node in [controller, server, object_server] {
        node.kill().await.unwrap();
    }
    object_server.erase_disk().unwrap();
    object_server.start().await.unwrap();
    controller.start().await.unwrap();
    cluster.run_command("cluster init").await;
    assert!(server.start().await.is_err());
    assert!(server.read_log_tail().contains("was last used with cluster"));
    server.erase_disk().unwrap();
    server.start().await.unwrap();
}

#[tokio::test]
async fn a_cache_on_ramfs_that_exceeds_the_memory_is_refused() {
    let probe = std::process::Command::new("unshare").args(["--mount", "true"]).output();
    if !probe.is_ok_and(|output| output.status.success()) {
        return eprintln!("Skipped: this test needs the right to create a mount namespace.");
    }
    // It stands in for the controller and the store, and never answers.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let directory = tempfile::tempdir().unwrap();
    let script = format!(
        "mount -t ramfs ramfs \"$1\" && exec \"$0\" server --id a --listen 127.0.0.1:0 \
         --controller {url} --s3-endpoints {url} --s3-access-key-id a --reactor-count 1 \
         --data-dir \"$1\" --local-disk-limit 100TiB"
    );
    let mut command = tokio::process::Command::new("unshare");
    command.args(["--mount", "sh", "-c", &script, EXECUTABLE]).arg(directory.path());
    command.env("PAGESTORE_S3_SECRET_ACCESS_KEY", "a").env("PAGESTORE_ADMIN_TOKEN", "a".repeat(32));
    expect_failure(command.kill_on_drop(true), "on tmpfs or ramfs").await;
}
