//! `pagestore cluster recover` with real processes.

use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_local_cluster::Role;
use serde_json::{Value, json};
use tokio::process::Command;

use crate::support::{TestCluster, create_command, expect_failure, expect_success};

const LOG_BUCKET: &str = "commit-logs";

pub(crate) fn create_recovery_command(cluster: &TestCluster, flags: &str) -> Command {
    let url = cluster.processes.get_node(Role::ObjectServer, 0).get_url();
    let secrets = cluster.processes.get_secrets();
    let mut command = create_command(&format!("cluster recover --s3-endpoints {url} {flags}"));
    command.env("PAGESTORE_S3_ACCESS_KEY_ID", &secrets.access_key_id);
    command.env("PAGESTORE_S3_SECRET_ACCESS_KEY", &secrets.secret_access_key);
    command.env("PAGESTORE_ADMIN_TOKEN", &cluster.token);
    command
}

#[tokio::test]
async fn one_command_recovers_everything_flushed_after_the_log_bucket_is_lost() {
    let cluster = TestCluster::start_with(1, |config| {
        config.minio_executable = None;
        config.object_servers[0].extra_arguments.push(format!("--buckets=pagestore,{LOG_BUCKET}"));
        for node in config.servers.iter_mut().chain(&mut config.controllers) {
            node.extra_arguments.push(format!("--s3-log-bucket={LOG_BUCKET}"));
        }
    })
    .await;
    cluster.create_database("orders", "server-0").await;
    cluster.increment_counter("orders", 1).await;
    cluster.run_command("db flush orders").await;
    cluster.increment_counter("orders", 2).await;

    let url = cluster.processes.get_node(Role::ObjectServer, 0).get_url();
    let secrets = cluster.processes.get_secrets();
    let create_recovery = |flags: &str| {
        create_recovery_command(&cluster, &format!("--s3-log-bucket {LOG_BUCKET} {flags}"))
    };
    expect_failure(&mut create_recovery("--dry-run"), "stop all controllers").await;

    let nodes = [cluster.processes.get_node(Role::Controller, 0), cluster.processes.get_server(0)];
    for node in nodes {
        node.kill().await.unwrap();
    }
    let config = BucketConfig::new(&url, &secrets.access_key_id, &secrets.secret_access_key);
    let logs = Bucket::connect(&BucketConfig { s3_bucket: LOG_BUCKET.into(), ..config }).unwrap();
    let keys: Vec<_> = logs.list("").await.unwrap().into_iter().map(|object| object.key).collect();
    logs.delete(&keys).await.unwrap();
    assert!(nodes[0].start().await.is_err());
    assert!(nodes[0].read_log_tail().contains("pagestore cluster recover"));

    let output = expect_success(&mut create_recovery("--dry-run --json")).await;
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let loss = ["outcome", "database_name", "recovered_lsn"].map(|key| &report["findings"][1][key]);
    assert_eq!(json!(loss), json!(["possible_loss", "orders", 1]), "{report}");
    assert_eq!(logs.list("").await.unwrap(), []);

    let output = expect_success(&mut create_recovery("")).await;
    assert!(String::from_utf8_lossy(&output.stdout).contains("orders: commits above LSN 1"));
    for node in nodes {
        node.start().await.unwrap();
    }
    cluster.assert_counter("orders", 1).await;
    cluster.increment_counter("orders", 2).await;
    cluster.assert_counter("orders", 2).await;
}
