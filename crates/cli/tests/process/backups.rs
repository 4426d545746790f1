//! Backups of one cluster, and their restore into the same or another one.

use std::{fs, path::Path};

use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_local_cluster::Role;
use pagestore_types::ErrorCode;
use serde_json::{Value, json};
use tokio::process::Command;

use crate::{
    formats::{list_relative_files, read_object, select_fixture_directory, write_file},
    support::{TestCluster, expect_failure, wait_until},
};

const BACKUP_BUCKET: &str = "pagestore-backup";
/// Has the backup bucket of each release that has backups, with one file per key.
const FIXTURES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backup-fixtures");

async fn start_cluster() -> TestCluster {
    TestCluster::start_with(2, |config| config.has_backup_bucket = true).await
}

fn get_store_url(cluster: &TestCluster) -> String {
    cluster.processes.get_node(Role::ObjectServer, 0).get_url()
}

fn open_bucket(cluster: &TestCluster, name: &str) -> Bucket {
    let secrets = cluster.processes.get_secrets();
    let config = BucketConfig::new(
        get_store_url(cluster),
        &secrets.access_key_id,
        &secrets.secret_access_key,
    );
    Bucket::connect(&BucketConfig { s3_bucket: name.into(), ..config }).unwrap()
}

async fn list_layer_keys(bucket: &Bucket, database: &Value) -> Vec<String> {
    let keys = bucket.list("").await.unwrap().into_iter().map(|object| object.key);
    let id = database["id"].as_str().unwrap_or_default();
    keys.filter(|key| key.contains(id) && (key.ends_with(".delta") || key.ends_with(".image")))
        .collect()
}

/// Returns a command for `cluster` that uses the backup bucket of `backup_owner`.
pub fn create_backup_command(
    cluster: &TestCluster,
    backup_owner: &TestCluster,
    arguments: &str,
) -> Command {
    let mut command = cluster.create_command(&format!("backup {arguments}"));
    command.args(["--s3-endpoints", &get_store_url(cluster)]);
    command.args(["--backup-s3-endpoint", &get_store_url(backup_owner)]);
    for (prefix, owner) in [("PAGESTORE_S3", cluster), ("PAGESTORE_BACKUP_S3", backup_owner)] {
        let secrets = owner.processes.get_secrets();
        command.env(format!("{prefix}_ACCESS_KEY_ID"), &secrets.access_key_id);
        command.env(format!("{prefix}_SECRET_ACCESS_KEY"), &secrets.secret_access_key);
    }
    command
}

/// Returns the report, after checking that exactly `expected_failures` have failed.
async fn run_backup_command(mut command: Command, expected_failures: &[&str]) -> Value {
    let output = command.arg("--json").output().await.unwrap();
    let report: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let failures = report["failures"].as_array().into_iter().flatten();
    let names: Vec<_> = failures.map(|failure| failure["name"].as_str().unwrap()).collect();
    assert_eq!(names, expected_failures, "{report}");
    assert_eq!(output.status.success(), names.is_empty());
    report
}

async fn create_counter(cluster: &TestCluster, name: &str, last_lsn: u64) -> Value {
    let database = cluster.create_database(name, "server-0").await;
    for lsn in 1..=last_lsn {
        cluster.increment_counter(name, lsn).await;
    }
    database
}

#[tokio::test]
async fn incremental_backup_restores_a_cluster_with_its_branches() {
    let (source, target) = tokio::join!(start_cluster(), start_cluster());
    let run_on_source = async |arguments| {
        run_backup_command(create_backup_command(&source, &source, arguments), &[]).await
    };
    let original = create_counter(&source, "a", 3).await;
    source.run_command("db create empty --protected --retention 1h").await;
    source.run_command("db branch a early --lsn 2").await;
    let first = run_on_source("create").await;
    source.increment_counter("a", 4).await;
    let second = source.call("POST /v1/backups", Value::Null).await;
    assert_eq!(second["reused_bytes"], first["transferred_bytes"]);
    assert_eq!(
        (&first["databases"][0]["lsn"], &second["databases"][0]["lsn"]),
        (&json!(3), &json!(4))
    );
    source.increment_counter("a", 5).await;
    assert_eq!(run_on_source("delete --keep 1").await["deleted_ids"], json!([first["id"]]));
    assert_eq!(run_on_source("verify").await["databases"], second["databases"]);

    let restore = async || {
        run_backup_command(create_backup_command(&target, &source, "restore latest"), &[]).await
    };
    let report = restore().await;
    assert_eq!(report["transferred_bytes"], second["stored_bytes"]);
    let repetition = restore().await;
    assert_eq!(
        (&repetition["databases"], &repetition["transferred_bytes"]),
        (&report["databases"], &json!(0))
    );
    assert_eq!(
        target.run_json_command("db list --all").await["databases"].as_array().unwrap().len(),
        3
    );
    let restored = target.get("/v1/databases/a").await;
    assert!(restored["id"] != original["id"] && restored["durable_lsn"] == 4);
    let empty = target.get("/v1/databases/empty").await;
    assert!(empty["is_protected"] == true && empty["retention_s"] == 3600);
    for lsn in 1..=4 {
        target.assert_counter("a", lsn).await;
    }

    target.run_command("db delete a --purge").await;
    assert_eq!(
        target.call("POST /v1/databases/early/writers", Value::Null).await["durable_lsn"],
        2
    );
    target.increment_counter("early", 3).await;
    target.assert_counter("early", 3).await;
    target.run_command("db delete early --purge").await;
    let bucket = open_bucket(&target, "pagestore");
    wait_until("the shared layers are deleted", async || {
        list_layer_keys(&bucket, &Value::Null).await.is_empty().then_some(())
    })
    .await;
    let backup_id = second["id"].as_str().unwrap();
    source.call(&format!("DELETE /v1/backups/{backup_id}"), Value::Null).await;
    assert_eq!(open_bucket(&source, BACKUP_BUCKET).list("backups/").await.unwrap(), []);
}

#[tokio::test]
async fn restore_replaces_no_database_and_accepts_no_old_token() {
    let cluster = start_cluster().await;
    create_counter(&cluster, "a", 1).await;
    let tenant = cluster.with_token(cluster.run_command("db token a").await.trim());
    cluster.call("POST /v1/backups", Value::Null).await;
    cluster.increment_counter("a", 2).await;
    run_backup_command(create_backup_command(&cluster, &cluster, "restore latest"), &["a"]).await;
    cluster.assert_counter("a", 2).await;

    cluster
        .call("POST /v1/backups/latest/restore", json!({"database": "a", "new_name": "b"}))
        .await;
    assert_eq!(cluster.get("/v1/databases/b").await["durable_lsn"], 1);
    cluster.run_command("db delete a --purge").await;
    cluster.call("POST /v1/backups/latest/restore", Value::Null).await;
    cluster.assert_counter("a", 1).await;
    cluster.assert_counter("b", 1).await;
    tenant
        .send("GET /v1/databases/a", &Value::Null)
        .await
        .expect_error(ErrorCode::PermissionDenied);

    for (arguments, expected_text) in [
        ("restore latest --database c", "has no database c"),
        ("verify 20200101T000000Z-0", "does not exist"),
        ("verify ../x", "neither a backup id"),
        ("delete --keep 0", "--keep"),
        ("create --backup-s3-bucket pagestore", "belongs to a cluster"),
    ] {
        expect_failure(&mut create_backup_command(&cluster, &cluster, arguments), expected_text)
            .await;
    }
}

#[tokio::test]
async fn damaged_layer_fails_only_its_database_and_a_later_backup_replaces_it() {
    let cluster = start_cluster().await;
    let run_command = async |arguments, expected_failures: &[&str]| {
        run_backup_command(create_backup_command(&cluster, &cluster, arguments), expected_failures)
            .await
    };
    let mut databases = Vec::new();
    for name in ["corrupt", "intact", "lost"] {
        databases.push(create_counter(&cluster, name, 1).await);
    }
    run_command("create", &[]).await;
    let damage_layers = async |bucket_name| {
        let bucket = open_bucket(&cluster, bucket_name);
        let key = list_layer_keys(&bucket, &databases[0]).await.remove(0);
        let mut content = bucket.get(&key).await.unwrap().unwrap().content.to_vec();
        content[0] ^= 1;
        bucket.put(&key, content).await.unwrap();
        bucket.delete(&list_layer_keys(&bucket, &databases[2]).await).await.unwrap();
    };
    damage_layers(BACKUP_BUCKET).await;
    run_command("verify", &["corrupt", "lost"]).await;
    run_command("restore latest --database corrupt --new-name copy", &["copy"]).await;
    cluster
        .send("GET /v1/databases/copy", &Value::Null)
        .await
        .expect_error(ErrorCode::DatabaseNotFound);
    run_command("create", &[]).await;
    run_command("verify", &[]).await;
    let full = run_command("create --full", &[]).await;

    damage_layers("pagestore").await;
    assert_eq!(run_command("create --full", &["corrupt", "lost"]).await["state"], "partial");
    run_command("delete --keep 1", &[]).await;
    assert_eq!(run_command("verify", &[]).await["id"], full["id"]);
}

#[tokio::test]
async fn restore_of_one_database_resumes_the_failed_restore_of_its_family() {
    let cluster = start_cluster().await;
    cluster.create_database("a", "server-0").await;
    // The layers have equal sizes, so only their names tell them apart.
    for lsn in 1..=3 {
        cluster.increment_counter("a", lsn).await;
        cluster.call("POST /v1/databases/a/flush", Value::Null).await;
    }
    cluster.run_command("db branch a b --lsn 1").await;
    cluster.call("POST /v1/backups", Value::Null).await;
    let bucket = open_bucket(&cluster, BACKUP_BUCKET);
    for key in list_layer_keys(&bucket, &Value::Null).await {
        cluster.run_command("db delete a --purge").await;
        let content = bucket.get(&key).await.unwrap().unwrap().content;
        bucket.delete(std::slice::from_ref(&key)).await.unwrap();
        let restore = |arguments| create_backup_command(&cluster, &cluster, arguments);
        run_backup_command(restore("restore latest"), &["a", "b"]).await;
        bucket.put(&key, content).await.unwrap();
        run_backup_command(restore("restore latest --database a"), &[]).await;
        for lsn in 1..=3 {
            cluster.assert_counter("a", lsn).await;
        }
    }
}

#[tokio::test]
async fn restore_refuses_swapped_endpoints() {
    let cluster = TestCluster::start_with(1, |config| {
        config.has_backup_bucket = true;
        config.object_servers.resize_with(3, Default::default);
    })
    .await;
    create_counter(&cluster, "a", 1).await;
    cluster.call("POST /v1/backups", Value::Null).await;
    let urls =
        [0, 2, 1].map(|index| cluster.processes.get_node(Role::ObjectServer, index).get_url());
    let mut command =
        create_backup_command(&cluster, &cluster, "restore latest --database a --new-name b");
    command.args(["--s3-endpoints", &urls[1..].join(",")]);
    expect_failure(&mut command, "differ from those the cluster was created with").await;
    assert_eq!(cluster.run_json_command("db list --all").await["databases"][1], Value::Null);
}

/// Writes a backup and an incremental one, of a database, its branch and an empty database.
async fn write_backup_fixture(directory: &Path) {
    let cluster = start_cluster().await;
    create_counter(&cluster, "parent", 3).await;
    for command in [
        "db update parent --retention 100years --max-size 1GiB",
        "db create empty --protected",
        "db branch parent branch --lsn 2",
        "db compact parent",
    ] {
        cluster.run_command(command).await;
    }
    cluster.call("POST /v1/backups", Value::Null).await;
    cluster.call("POST /v1/databases/branch/writers", Value::Null).await;
    cluster.increment_counter("branch", 3).await;
    cluster.increment_counter("parent", 4).await;
    cluster.call("POST /v1/backups", Value::Null).await;
    let bucket = open_bucket(&cluster, BACKUP_BUCKET);
    for object in bucket.list("").await.unwrap() {
        write_file(&directory.join(&object.key), &read_object(&bucket, &object.key).await);
    }
}

async fn verify_backup_fixture(directory: &Path) {
    let cluster = start_cluster().await;
    let bucket = open_bucket(&cluster, BACKUP_BUCKET);
    for (key, path) in list_relative_files(directory) {
        bucket.put(&key, fs::read(path).unwrap()).await.unwrap();
    }
    for arguments in ["verify", "delete --keep 1", "verify", "restore latest"] {
        run_backup_command(create_backup_command(&cluster, &cluster, arguments), &[]).await;
    }
    for (name, lsns) in [("parent", 1..=4), ("branch", 2..=3)] {
        assert_eq!(cluster.get(&format!("/v1/databases/{name}")).await["durable_lsn"], *lsns.end());
        for lsn in lsns {
            cluster.assert_counter(name, lsn).await;
        }
    }
    let parent = cluster.get("/v1/databases/parent").await;
    assert_eq!(parent["retention_s"], 3_155_760_000_u64);
    assert_eq!(parent["max_size_bytes"], 1 << 30);
    assert_eq!(cluster.get("/v1/databases/empty").await["is_protected"], true);
}

#[tokio::test]
async fn every_committed_backup_fixture_is_restored() {
    let entries: Vec<_> = fs::read_dir(FIXTURES_DIRECTORY).unwrap().collect();
    assert!(!entries.is_empty());
    for entry in entries {
        verify_backup_fixture(&entry.unwrap().path()).await;
    }
}

/// With `SAVE_FIXTURE=NAME`, the fixture is kept in `tests/backup-fixtures/NAME`.
#[tokio::test]
async fn backup_fixture_written_by_this_build_is_restored() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = select_fixture_directory(FIXTURES_DIRECTORY, temporary_directory.path());
    write_backup_fixture(&directory).await;
    verify_backup_fixture(&directory).await;
}
