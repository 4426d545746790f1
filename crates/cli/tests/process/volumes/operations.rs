//! The operations on databases also work on volumes.

use std::{fs, time::Duration};

use pagestore_client::{Client, ClientConfig, DatabaseName, Lsn};
use rustix::process::Signal;
use tokio::time::sleep;

use super::support::{ComputeNode, get_durable_lsn, start_cluster};
use crate::{
    backups::create_backup_command,
    support::{TestCluster, expect_failure, expect_success},
};

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn past_versions_branches_rewinds_and_backups_have_the_earlier_files() {
    let cluster = start_cluster().await;
    let (mut writer, node) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    node.run_script("data", "echo first > mount/file; seq 1000000 > mount/numbers").await;
    let lsn = get_durable_lsn(&cluster, "data").await;
    expect_success(&mut create_backup_command(&cluster, &cluster, "create")).await;
    node.run_script("data", "echo second > mount/file; rm mount/numbers").await;

    writer.mount_volume("data").await;
    let script = "seq 1000000 | cmp - mount/numbers; cat mount/file; echo changed > mount/file";
    for _ in 0..2 {
        assert_eq!(node.run_script(&format!("data --lsn {lsn}"), script).await, "first\n");
    }
    cluster.run_command(&format!("db branch data branch --lsn {lsn}")).await;
    assert_eq!(node.run_script("branch", script).await, "first\n");
    assert_eq!(node.run_script("branch", script).await, "changed\n");
    assert_eq!(fs::read_to_string(writer.mount_point.join("file")).unwrap(), "second\n");

    cluster.run_command(&format!("db rewind data --lsn {lsn}")).await;
    assert_eq!(writer.wait_for_exit().await, Some(1));
    assert_eq!(node.run_script("data", script).await, "first\n");

    let usage = cluster.run_json_command("db usage").await;
    assert!(usage["databases"][1]["ingested_bytes"].as_u64().unwrap() > 6_000_000, "{usage}");
    cluster.run_command("db delete data --yes").await;
    expect_success(&mut create_backup_command(&cluster, &cluster, "restore latest")).await;
    assert_eq!(node.run_script("data", script).await, "first\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn database_token_mounts_the_volume_and_is_renewed_from_its_file() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let read_token = cluster.run_command("db token data").await;
    let mut command = node.create_command("data --lsn 1", "touch mount/file");
    expect_success(command.env("PAGESTORE_TOKEN", read_token.trim())).await;
    let mut command = node.create_command("data", "true");
    expect_failure(command.env("PAGESTORE_TOKEN", read_token.trim()), "permission_denied").await;

    let token_path = node.directory.path().join("token");
    fs::write(&token_path, cluster.run_command("db token data --write").await).unwrap();
    node.mount_volume("data --token-file token").await;
    cluster.run_command("db revoke-tokens data").await;
    node.wait_for_output("unauthenticated").await;
    let token = cluster.run_command("db token data --write").await;
    fs::write(&token_path, &token).unwrap();
    fs::write(node.mount_point.join("file"), "renewed").unwrap();
    assert_eq!(node.stop_process(Signal::TERM).await, Some(128 + libc::SIGTERM));

    let mut command = node.create_command("data", "cat mount/file; sleep infinity");
    command.env("PAGESTORE_TOKEN", token.trim());
    node.spawn_process(command);
    node.wait_for_output("renewed").await;
    cluster.run_command("db revoke-tokens data").await;
    assert_eq!(node.wait_for_exit().await, Some(1));
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn deleting_the_volume_stops_the_command() {
    let cluster = start_cluster().await;
    let mut nodes = [ComputeNode::new(&cluster), ComputeNode::new(&cluster)];
    nodes[0].mount_volume("data").await;
    nodes[1].mount_volume("data --lsn 1").await;
    cluster.run_command("db delete data --yes").await;
    for node in &mut nodes {
        assert_eq!(node.wait_for_exit().await, Some(1));
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn command_waits_while_its_token_file_has_a_token_without_the_necessary_rights() {
    let cluster = start_cluster().await;
    cluster.run_command("db create other").await;
    let mut node = ComputeNode::new(&cluster);
    for arguments in ["data", "other --write"] {
        node.mount_volume(&format!("data {}", node.create_token_option("data").await)).await;
        node.cut_off_instance("data").await;
        let token = cluster.run_command(&format!("db token {arguments}")).await;
        fs::write(node.directory.path().join("token"), token).unwrap();
        let path = node.mount_point.join("file");
        let write = tokio::task::spawn_blocking(move || fs::write(path, arguments));
        node.wait_for_output("permission_denied").await;
        node.create_token_option("data").await;
        write.await.unwrap().unwrap();
        assert_eq!(node.stop_process(Signal::TERM).await, Some(128 + libc::SIGTERM));
        assert_eq!(node.run_script("data", "cat mount/file").await, arguments);
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn commits_fit_the_limit_of_the_server_or_the_start_is_refused() {
    let cluster = TestCluster::start_with(2, |config| {
        for (server, limit) in config.servers.iter_mut().zip(["1MiB", "512KiB"]) {
            server.extra_arguments.push(format!("--max-commit-size={limit}"));
        }
    });
    let cluster = cluster.await;
    cluster.run_command("volume create data --server server-0").await;
    let node = ComputeNode::new(&cluster);
    let script =
        "head -c 5M /dev/urandom > file; echo a b c d | xargs -P 4 -n 1 sh -c 'cp file mount/$0'";
    node.run_script("data", script).await;
    node.run_script("data", "for path in mount/a mount/b mount/c mount/d; do cmp file $path; done")
        .await;
    cluster.run_command("db move data server-1").await;
    let epoch = cluster.get_writer_epoch("data").await;
    expect_failure(&mut node.create_command("data", "true"), "a volume needs 1048576").await;
    assert_eq!(cluster.get_writer_epoch("data").await, epoch);
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn running_command_survives_a_lower_commit_limit() {
    let cluster = TestCluster::start_with(3, |config| {
        for (server, limit) in config.servers[1..].iter_mut().zip(["1MiB", "64KiB"]) {
            server.extra_arguments.push(format!("--max-commit-size={limit}"));
        }
    });
    let cluster = cluster.await;
    cluster.run_command("volume create data --server server-0").await;
    let mut node = ComputeNode::new(&cluster);
    let script = "head -c 5M /dev/urandom > file; echo started
        for round in first second; do
            until test -e $round; do sleep 0.05; done
            seq 6 | xargs -P 6 -I INDEX cp file mount/$round-INDEX; sync mount; echo $round is stored
        done";
    node.spawn_process(node.create_command("data", script));
    node.wait_for_output("started").await;
    cluster.run_command("db move data server-1").await;
    fs::write(node.directory.path().join("first"), "").unwrap();
    node.wait_for_output("first is stored").await;
    cluster.run_command("db move data server-2").await;
    fs::write(node.directory.path().join("second"), "").unwrap();
    node.wait_for_output("the volume waits until max_commit_size").await;
    cluster.run_command("db move data server-0").await;
    assert_eq!(node.wait_for_exit().await, Some(0));
    let script = "for path in mount/*; do cmp file $path; done; ls mount | wc -l";
    assert_eq!(node.run_script("data", script).await, "12\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn start_waits_for_the_reservation_of_a_rewind() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let client = Client::new(ClientConfig::new(&cluster.url, cluster.token.as_str())).unwrap();
    let database = client.open_database("data".parse::<DatabaseName>().unwrap()).await.unwrap();
    let reserve_commit =
        |duration_s| database.reserve_commit(1, Lsn(1), Duration::from_secs(duration_s));
    let outcome = reserve_commit(60).await.unwrap();
    assert!(outcome.is_granted);
    node.spawn_process(node.create_command("data", "true"));
    sleep(Duration::from_secs(2)).await;
    assert_eq!(database.get_status().await.unwrap().writer_epoch, outcome.writer_epoch);
    reserve_commit(0).await.unwrap();
    assert_eq!(node.wait_for_exit().await, Some(0));
}
